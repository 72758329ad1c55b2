//! The nodes that one sync may contact.

use std::ops::Range;

use superblock_verifier::Candidate;

/// A list, with one candidate for each key. The indexes of [`Endpoint`](superblock_verifier::Endpoint) count the peers, then the monitors,
/// the entries, and the WebSocket entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CandidateList {
    /// In uniformly random order, which is that of the draw.
    pub peers: Vec<Candidate>,
    /// In any order.
    pub monitors: Vec<Candidate>,
    /// In any order.
    pub entries: Vec<Candidate>,
    /// The entries' `ws://` and `wss://` addresses. A key with both kinds of address is in `entries` too.
    pub websocket_entries: Vec<Candidate>,
    /// The list's version, if the caller can fetch a newer one. A sync whose monitors or entry name one then
    /// [ends before its draw](crate::sync::SyncMachine::list_newer_sources).
    pub version: Option<u64>,
    /// Whether `peers` are in random order. They then become entries in that order, so an honest entry is asked for its claim too.
    pub is_shuffled: bool,
}

impl CandidateList {
    /// Returns all candidates, in the order of their indexes.
    pub fn list_nodes(&self) -> impl Iterator<Item = &Candidate> {
        self.peers.iter().chain(&self.monitors).chain(&self.entries).chain(&self.websocket_entries)
    }

    /// Returns the indexes of `entries`.
    pub(crate) fn get_entry_indexes(&self) -> Range<usize> {
        let start = self.peers.len() + self.monitors.len();
        start..start + self.entries.len()
    }

    /// Returns the indexes of `websocket_entries`.
    pub fn get_websocket_indexes(&self) -> Range<usize> {
        let end = self.list_nodes().count();
        end - self.websocket_entries.len()..end
    }
}

impl From<Vec<Candidate>> for CandidateList {
    fn from(peers: Vec<Candidate>) -> Self {
        Self { peers, ..Self::default() }
    }
}
