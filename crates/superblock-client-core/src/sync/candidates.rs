//! The nodes that one sync may contact.

use superblock_verifier::Candidate;

/// A list, with one candidate for each key. The indexes of [`Endpoint`](super::Endpoint) count the peers, then the monitors,
/// and then the entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CandidateList {
    /// In uniformly random order, which is that of the draw.
    pub peers: Vec<Candidate>,
    /// In any order.
    pub monitors: Vec<Candidate>,
    /// In any order.
    pub entries: Vec<Candidate>,
    /// The list's version, if the caller can fetch a newer one. A sync whose monitors or entry name one then
    /// [ends before its draw](super::SyncMachine::list_newer_sources).
    pub version: Option<u64>,
    /// Whether `peers` are in random order. They then become entries in that order, so an honest entry is asked for its claim too.
    pub is_shuffled: bool,
}

impl From<Vec<Candidate>> for CandidateList {
    fn from(peers: Vec<Candidate>) -> Self {
        Self { peers, ..Self::default() }
    }
}
