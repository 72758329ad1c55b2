//! Reconnects late in a sync.
//!
//! A reconnect lets a peer raise a new dispute, and liars that did so one after another would use
//! up the deadline. Late reconnects therefore happen together, and only for peers that the
//! decision needs. A peer's claim stands in the meantime, so waiting sets no chain aside.

use super::{
    SyncMachine,
    connections::compute_backoff,
    fork_search::ForkSearch,
    peer::{Peer, PeerState},
};

impl SyncMachine {
    /// Returns whether the sync is so young that a new dispute overlaps the first ones.
    pub(super) fn reconnects_at_once(&self) -> bool {
        self.clock.now() < self.clock.scale_timeout(self.options.claim_timeout)
    }

    fn has_connected_claimant(&self, tip: usize) -> bool {
        self.peers.iter().any(|peer| peer.is_claimant(tip) && peer.state == PeerState::Connected)
    }

    /// Returns the highest tip with a connected claimant, all tips above it, and its rivals that
    /// still owe it an answer.
    fn list_disputed_tips(&mut self) -> Vec<usize> {
        let ranking = self.rank_live_tips();
        let Some(rank) = ranking.iter().position(|tip| self.has_connected_claimant(*tip)) else {
            return ranking;
        };
        let mut rivals = self.find_rivals(&ranking[rank..]);
        rivals.retain(|rival| {
            !self.find_fork_search(ranking[rank], *rival).is_some_and(ForkSearch::is_complete)
                || !self.screen_rival(ranking[rank], *rival)
        });
        [&ranking[..=rank], &rivals].concat()
    }

    /// Once no connected peer can advance the disputes, reconnects the claimants of each disputed
    /// tip. If that leaves the sync with nothing to wait for, it reconnects all peers.
    pub(super) fn reconnect_required_peers(&mut self) {
        let has_idle_peer = self.peers.iter().any(|peer| peer.state == PeerState::Idle);
        if self.reconnects_at_once() || !has_idle_peer || self.peers.iter().any(Peer::is_awaited) {
            return;
        }
        for tips in [self.list_disputed_tips(), self.rank_live_tips()] {
            let is_busy =
                |peer: &Peer| !peer.pending.is_empty() && tips.iter().any(|tip| peer.is_claimant(*tip));
            if self.peers.iter().any(|peer| peer.is_awaited() || is_busy(peer)) {
                return;
            }
            let unreachable_tips: Vec<_> =
                tips.iter().filter(|tip| !self.has_connected_claimant(**tip)).collect();
            for peer in &mut self.peers {
                if unreachable_tips.iter().any(|tip| peer.is_claimant(**tip)) {
                    peer.state = PeerState::Backoff(self.clock.now() + compute_backoff(peer));
                }
            }
        }
    }
}
