//! The peers that may get a call's queries.

use std::collections::BTreeSet;

use crate::sync::{Endpoint, PeerOutcome, PeerReport, SyncOptions};

/// The peers that may get a call's queries. Their indexes are in the order of the draw.
pub struct QueryPeers<'a> {
    /// The size of a draw, and the supporter quorum.
    pub options: &'a SyncOptions,
    /// The peers that the call's sync has drawn.
    pub reports: &'a [PeerReport],
    /// Those, and the peers with which the draw may continue.
    pub eligible_peers: Vec<usize>,
    /// The peers that failed in earlier calls.
    pub unreliable_peers: BTreeSet<usize>,
    /// A listed entry that has admitted the call. It is asked for proofs before the peers, and its denials prove nothing.
    pub listed_entry: Option<Endpoint>,
}

impl QueryPeers<'_> {
    /// Returns a machine of every drawn peer that may be honest and reachable, whatever tip it claimed.
    ///
    /// Only a peer on the verified tip has every block, so one comes first. Such peers must not fill a sample.
    pub fn list_answering_machines(&self) -> Vec<Endpoint> {
        let mut reports = Vec::from_iter(self.reports.iter().filter(|report| {
            !matches!(report.outcome, PeerOutcome::WrongReply | PeerOutcome::Silent) && !report.is_overruled
        }));
        let has_tip =
            |report: &&PeerReport| matches!(report.outcome, PeerOutcome::Agreed | PeerOutcome::Ahead);
        if let Some(index) = reports.iter().position(has_tip) {
            reports[..=index].rotate_right(1);
        }
        reports.iter().map(|report| Endpoint { peer: report.peer, replica: report.replica }).collect()
    }

    /// Returns whether `peer` is unreliable, unless it has the verified chain and no reliable peer does.
    pub(super) fn is_replaceable(&self, peer: usize) -> bool {
        let is_on_chain = |report: &&PeerReport| {
            matches!(report.outcome, PeerOutcome::Agreed | PeerOutcome::Ahead | PeerOutcome::Behind)
        };
        let sources = Vec::from_iter(self.reports.iter().filter(is_on_chain).map(|report| report.peer));
        self.unreliable_peers.contains(&peer)
            && (!sources.contains(&peer)
                || sources.iter().any(|other| !self.unreliable_peers.contains(other)))
    }

    pub(super) fn list_undrawn_machines(&self) -> impl Iterator<Item = Endpoint> {
        let is_undrawn = |peer: &&usize| self.reports.iter().all(|report| report.peer != **peer);
        self.eligible_peers.iter().filter(is_undrawn).map(|&peer| Endpoint { peer, replica: 0 })
    }

    /// Returns the answers of `asked_count` peers after which the others need not be awaited.
    pub(super) fn compute_quorum(&self, asked_count: usize) -> usize {
        self.options.get_query_quorum().max((3 * asked_count).div_ceil(5))
    }
}
