//! Who must be asked and heard. Counting peers can prevent a decision, but never selects a tip.

use crate::{
    Evidence, HeardClaim, Hearing, MAXIMUM_ASKED_PEERS, PeerIndex, Policy, TipIndex, UndecidedReason,
};

/// The number of peers in a widened sample.
const WIDE_SAMPLE_SIZE: usize = 32;
/// From this many silent peers on, the sample is widened.
const WIDENING_SILENT_COUNT: usize = 3;

/// The peers that count for and against overruling a claim.
pub(crate) struct Support {
    supporter_count: usize,
    sample_size: usize,
}

impl Support {
    /// Returns whether there are enough supporters, and they are three fifths of the sample.
    pub(crate) fn is_sufficient(&self, policy: &Policy) -> bool {
        self.supporter_count >= policy.supporter_count.max(Policy::MINIMUM_SUPPORTER_COUNT)
            && 5 * self.supporter_count >= 3 * self.sample_size
    }
}

impl Evidence {
    pub(crate) fn count_peers(&self, states: &[Hearing]) -> usize {
        self.peers.iter().filter(|peer| states.contains(&peer.hearing)).count()
    }

    /// Returns whether any peer is still awaited.
    pub fn has_open_window(&self) -> bool {
        self.count_peers(&[Hearing::Awaited, Hearing::Overdue]) > 0
    }

    fn limit_to_list(&self, peer_count: usize) -> usize {
        peer_count.min(self.list_size.min(MAXIMUM_ASKED_PEERS).saturating_sub(self.peers.len()))
    }

    /// Returns the number of peers to ask until the whole list, or 32 of it, has been asked.
    pub(crate) fn count_widening_peers(&self, policy: &Policy) -> usize {
        self.limit_to_list(WIDE_SAMPLE_SIZE.max(policy.peer_count).saturating_sub(self.peers.len()))
    }

    /// Returns the number of peers to ask for the draw, as replacements, or because many are silent.
    pub(crate) fn count_missing_peers(&self, policy: &Policy) -> usize {
        let widening_count = self.count_widening_peers(policy);
        if self.count_peers(&[Hearing::Overdue, Hearing::Silent]) >= WIDENING_SILENT_COUNT {
            return widening_count;
        }
        let is_unready = |peer| self.find_standing_claim(peer).is_some_and(|heard| !heard.claim.is_ready);
        let unready_count = self.list_peers().filter(|peer| is_unready(*peer)).count();
        let useful_count = self.count_peers(&[Hearing::Awaited, Hearing::Answered]) - unready_count;
        policy.peer_count.saturating_sub(useful_count).min(widening_count)
    }

    /// Returns the number of peers to ask in place of those that have left the sample.
    pub(crate) fn count_sample_replacements(&self, support: &Support) -> usize {
        self.limit_to_list(WIDE_SAMPLE_SIZE.saturating_sub(support.sample_size))
    }

    /// Checks that more than half of the asked peers have answered.
    pub(crate) fn check_quorum(&self, policy: &Policy) -> Result<(), UndecidedReason> {
        let (completed_count, tried_count) = (self.count_peers(&[Hearing::Answered]), self.peers.len());
        if completed_count >= policy.minimum_peers.unwrap_or(tried_count / 2 + 1) {
            Ok(())
        } else {
            Err(UndecidedReason::TooFewPeers { completed_count, tried_count })
        }
    }

    fn list_peers(&self) -> impl Iterator<Item = PeerIndex> {
        (0..self.peers.len()).map(PeerIndex)
    }

    fn find_standing_claim(&self, peer: PeerIndex) -> Option<&HeardClaim> {
        self.find_heaviest_claim(peer).filter(|_| self.get_wrong_reply(peer).is_none())
    }

    /// Counts the supporters of `winner` against the claims of the `unserved` tips. The sample is the
    /// asked peers, less those that are refuted, and those others that are unready or on a third chain.
    pub(crate) fn count_support(&self, winner: TipIndex, unserved: &[TipIndex]) -> Support {
        let mut support = Support { supporter_count: 0, sample_size: 0 };
        for peer in self.list_peers().filter(|peer| self.get_wrong_reply(*peer).is_none()) {
            let heard = self.find_heaviest_claim(peer);
            let is_supporter = heard.is_some_and(|heard| heard.claim.is_ready && self.is_near(winner, heard));
            let is_at_stake = |heard: &HeardClaim| {
                heard.peer == peer && heard.claim.is_ready && unserved.contains(&heard.tip)
            };
            let is_opposed = heard.is_none() || self.claims.iter().any(is_at_stake);
            support.supporter_count += usize::from(is_supporter);
            support.sample_size += usize::from(is_supporter || is_opposed);
        }
        support
    }

    /// Returns whether the claimed tip or a named ancestor is among the last k blocks of `leader`.
    ///
    /// Until the leader's headers arrive, the statement of all its claimants stands in for them. The
    /// first segment of the proof exposes a false one.
    pub(crate) fn is_near(&self, leader: TipIndex, heard: &HeardClaim) -> bool {
        let tip = self.get_tip(leader);
        let stable_height = self.consensus.get_stable_height(tip.block.height);
        let blocks = [self.get_tip(heard.tip).to_named_block()].into_iter().chain(heard.claim.ancestors);
        blocks.filter(|(height, _)| *height >= stable_height).any(|named| {
            let is_stated = || self.list_claims(leader).all(|own| own.claim.ancestors.contains(&named));
            named == tip.to_named_block() || tip.check_ancestor(named).unwrap_or_else(is_stated)
        })
    }

    /// Returns whether the last k blocks of `leader` continue the chain of `rival`, by the statement of
    /// each of the rival's claimants. The leader's contiguous headers then show its work exactly. A false
    /// statement can only weaken its claimant's own claim.
    pub fn is_settled(&self, leader: TipIndex, rival: TipIndex) -> bool {
        self.get_tip(rival).block.height == 0
            || self.list_claims(rival).all(|heard| self.is_near(leader, heard))
    }
}
