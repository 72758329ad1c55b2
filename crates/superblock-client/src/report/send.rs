//! The result of sending a transaction.

use std::time::Duration;

use serde::{Serialize, Serializer};
use superblock_chain::Hash;
use superblock_wire::{PeerAddress, SendRefusal};

use crate::NetworkFailure;

/// One peer's refusal of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Refusal {
    /// The peer.
    pub peer: PeerAddress,
    /// The reason that it stated.
    pub reason: SendRefusal,
}

/// The result of [`Client::send`](crate::Client::send). It serializes to the object that
/// `superblock send --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "no peer may have accepted the transaction"]
#[non_exhaustive]
pub struct SendReport {
    /// The transaction id.
    pub id: Hash,
    /// The peers that were contacted.
    pub asked_peer_count: usize,
    /// The peers that stated that they have it. Even with 0, it can have reached one.
    pub accepted_peer_count: usize,
    /// The peers that refused it.
    pub refusals: Vec<Refusal>,
    /// Set if no peer answered and the cause is on this device's side.
    pub network_failure: Option<NetworkFailure>,
    /// The bytes sent to and received from all peers, handshakes included.
    pub byte_count: u64,
    /// The duration of the call.
    pub elapsed: Duration,
}

#[derive(Serialize)]
struct RefusalJson<'a> {
    peer: &'a PeerAddress,
    reason: &'static str,
    message: String,
}

#[derive(Serialize)]
struct SendJson<'a> {
    status: &'static str,
    id: Hash,
    accepted_peer_count: usize,
    asked_peer_count: usize,
    refusals: Vec<RefusalJson<'a>>,
    network_failure: Option<&'static str>,
    byte_count: u64,
    elapsed_ms: f64,
}

impl Serialize for SendReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let refusals = self.refusals.iter().map(|Refusal { peer, reason }| RefusalJson {
            peer,
            reason: reason.get_code(),
            message: reason.to_string(),
        });
        let json = SendJson {
            status: if self.accepted_peer_count > 0 { "accepted" } else { "not_accepted" },
            id: self.id,
            accepted_peer_count: self.accepted_peer_count,
            asked_peer_count: self.asked_peer_count,
            refusals: refusals.collect(),
            network_failure: self.network_failure.as_ref().map(NetworkFailure::get_code),
            byte_count: self.byte_count,
            elapsed_ms: self.elapsed.as_micros() as f64 / 1000.0,
        };
        json.serialize(serializer)
    }
}
