//! Evidence that a client receives datagrams at its source address.

use std::{
    hash::{Hash, Hasher},
    net::SocketAddr,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// A cookie is valid for the epoch of its creation and for the next one.
pub const COOKIE_EPOCH: Duration = Duration::from_secs(30);

/// SipHash-2-4 of an address and an epoch under a node's secret, like a DNS cookie (RFC 9018).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cookie([u8; 8]);

impl Cookie {
    pub(super) fn create(secret: &[u8; 16], address: SocketAddr, now: Duration) -> Self {
        let mut hasher = SipHasher24::new_with_key(secret);
        (now.as_secs() / COOKIE_EPOCH.as_secs(), address.ip(), address.port()).hash(&mut hasher);
        Self(hasher.finish().to_be_bytes())
    }

    pub(super) fn is_valid(self, secret: &[u8; 16], address: SocketAddr, now: Duration) -> bool {
        // One comparison of integers takes constant time.
        [now, now.saturating_sub(COOKIE_EPOCH)].into_iter().any(|time| {
            u64::from_be_bytes(Self::create(secret, address, time).0) == u64::from_be_bytes(self.0)
        })
    }
}
