//! Why no peer of a session answered.

use std::{io::ErrorKind, time::Duration};

use superblock_wire::transport::TransportError;

use super::Session;

/// A shorter silence can be a slow link.
const MINIMUM_SILENCE: Duration = Duration::from_secs(2);

/// The likely cause of a call in which no peer answered. It is a hint for the user: nothing proves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum NetworkFailure {
    #[error("no host could be reached: the device seems to be offline")]
    NoNetwork,
    #[error("another host answered in place of the peers: the network may need a sign-in")]
    CaptivePortal,
    #[error("the proxy is not running or opens no connection")]
    ProxyUnreachable,
}

impl NetworkFailure {
    /// Returns the stable, machine-readable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::NoNetwork => "no_network",
            Self::CaptivePortal => "captive_portal",
            Self::ProxyUnreachable => "proxy_unreachable",
        }
    }
}

/// The failed connections of a session.
#[derive(Default)]
pub(super) struct FailureCounts {
    total_count: usize,
    /// The replies that were no Noise message of the peer.
    foreign_reply_count: usize,
    /// Without a proxy, this shows that a host was reached.
    has_refusal: bool,
    /// With a proxy, this is its reply about a peer, so the proxy works.
    has_unreachable_host: bool,
}

impl FailureCounts {
    pub(super) fn record_lookup_failure(&mut self) {
        self.total_count += 1;
    }

    pub(super) fn record_error(&mut self, error: &TransportError) {
        self.total_count += 1;
        match error {
            TransportError::MessageTooLong { .. } | TransportError::Authentication => {
                self.foreign_reply_count += 1
            }
            TransportError::Io(error) => {
                self.has_refusal |= error.kind() == ErrorKind::ConnectionRefused;
                self.has_unreachable_host |= error.kind() == ErrorKind::HostUnreachable;
            }
            _ => {}
        }
    }
}

impl Session {
    /// For a session in which no peer answered within `duration`. Returns `None` if the peers are the
    /// likelier cause.
    pub(crate) fn diagnose_network(&self, duration: Duration) -> Option<NetworkFailure> {
        let FailureCounts { total_count, foreign_reply_count, has_refusal, has_unreachable_host } =
            self.failures;
        let has_connected = self.stream_counter.count_bytes() > 0;
        if 2 * foreign_reply_count > total_count {
            Some(NetworkFailure::CaptivePortal)
        } else if has_connected || (total_count == 0 && duration < MINIMUM_SILENCE) {
            None
        } else if self.environment.socks5_proxy.is_some() {
            (!has_unreachable_host).then_some(NetworkFailure::ProxyUnreachable)
        } else {
            (!has_refusal).then_some(NetworkFailure::NoNetwork)
        }
    }
}
