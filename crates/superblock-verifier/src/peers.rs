//! Who must be heard, and who supports a tip. Counting peers can prevent a decision, but never selects a tip.

use crate::{
    ClaimRecord, Endpoint, Evidence, MAXIMUM_ASKED_PEERS, Peer, PeerIndex, Policy, RequestId, TipIndex,
    UndecidedReason, WIDE_SAMPLE_SIZE, Window,
};

/// From this many silent peers on, the sample is widened.
const WIDENING_SILENT_COUNT: usize = 3;

/// The peers that count for and against a tip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Support {
    /// The peers that are ready and on its chain.
    pub supporter_count: usize,
    /// The supporters, the silent and the skipped peers, and the ready claimants of the tips to overrule.
    pub sample_size: usize,
}

impl Support {
    /// Returns whether there are enough supporters, and they are three fifths of the sample.
    pub fn is_quorum(&self, policy: &Policy) -> bool {
        self.supporter_count >= policy.supporter_count && self.is_minimum_quorum()
    }

    /// Returns whether there are at least 12 supporters, and they are three fifths of the sample.
    pub fn is_minimum_quorum(&self) -> bool {
        self.supporter_count >= Policy::MINIMUM_SUPPORTER_COUNT
            && 5 * self.supporter_count >= 3 * self.sample_size
    }
}

impl Peer {
    /// Returns whether a drawn peer is left out of the sync.
    pub fn is_skipped(&self) -> bool {
        self.candidate.is_remembered && !self.is_asked
    }
}

impl Evidence {
    /// Returns whether UDP applies to `peer`.
    pub fn uses_datagrams(&self, peer: PeerIndex) -> bool {
        self.policy.uses_datagrams && self.peers[peer.0].candidate.signing_key.is_some()
    }

    fn list_unskipped_peers(&self) -> impl Iterator<Item = (PeerIndex, &Peer)> + Clone {
        self.list_drawn_peers().filter(|(_, peer)| !peer.is_skipped())
    }

    /// Returns the claims of `peer`, refuted or not.
    pub fn list_peer_claims(&self, peer: PeerIndex) -> impl Iterator<Item = &ClaimRecord> + Clone {
        let indexes = self.peers.get(peer.0).into_iter().flat_map(|peer| &peer.claim_indexes);
        indexes.map(|index| &self.claims[*index])
    }

    /// Returns the number of peers that no mark has excluded.
    pub fn count_eligible_peers(&self) -> usize {
        self.peers().iter().filter(|peer| !peer.is_excluded).count()
    }

    /// Returns the number of peers that can still be drawn.
    pub fn count_undrawn_peers(&self) -> usize {
        self.count_eligible_peers().min(MAXIMUM_ASKED_PEERS).saturating_sub(self.list_drawn_peers().count())
    }

    /// Returns the number of peers to draw until the whole list, or 32 of it, has been drawn.
    pub fn count_widening_peers(&self) -> usize {
        WIDE_SAMPLE_SIZE
            .max(self.policy.peer_count)
            .saturating_sub(self.list_drawn_peers().count())
            .min(self.count_undrawn_peers())
    }

    /// Returns the number of peers to draw: at first, in place of skipped, silent and unready ones, or because
    /// many are silent. `is_silent` says which of the peers without an answer count as silent.
    pub fn count_missing_peers(&self, is_silent: impl Fn(PeerIndex) -> bool) -> usize {
        let peers = self.list_unskipped_peers();
        let silent_count =
            peers.clone().filter(|(index, peer)| !peer.has_answered() && is_silent(*index)).count();
        if silent_count >= WIDENING_SILENT_COUNT {
            return self.count_widening_peers();
        }
        let is_unready = |(index, peer): &(PeerIndex, &Peer)| {
            peer.has_answered()
                && peer.wrong_reply.is_none()
                && self.list_peer_claims(*index).all(|claim| claim.ready_request.is_none())
        };
        let useful_count = peers.filter(|peer| !is_unready(peer)).count() - silent_count;
        self.policy.peer_count.saturating_sub(useful_count).min(self.count_widening_peers())
    }

    /// Returns whether one supporting claim, relayed or direct, can replace the windows of `peer`. By default, each of
    /// several machines has its own.
    pub fn accepts_any_machine(&self, peer: PeerIndex) -> bool {
        self.has_one_machine(peer) || self.policy.allows_overruling()
    }

    pub(crate) fn has_one_machine(&self, peer: PeerIndex) -> bool {
        self.peers[peer.0].windows.len() == 1 && !self.peers[peer.0].is_unresolved
    }

    /// Returns whether `endpoint` cannot be attempted, because its lookups have failed for as long as a window. Its
    /// window stays open.
    pub fn lacks_address(&self, endpoint: Endpoint) -> bool {
        self.peers[endpoint.peer].addressless_replicas.contains(&endpoint.replica)
    }

    /// Returns whether a claim of `peer` answers for all its machines: it is ready, is on the chain of `winner` or near it, is not behind it, and
    /// [may do so](Self::accepts_any_machine).
    fn has_sufficient_claim(&self, peer: PeerIndex, winner: TipIndex) -> bool {
        // The winner could be a short fork from the tip of a machine that lags. A relay can choose such a machine
        // even if the client knows only one of that peer.
        self.accepts_any_machine(peer)
            && self.list_peer_claims(peer).any(|claim| {
                let [work, winner_work] = [claim.tip, winner].map(|tip| self.get_tip(tip).block.work);
                let is_sibling =
                    || work == winner_work && claim.ready_request.is_some() && self.is_near(winner, claim);
                work >= winner_work && (self.is_support(claim, winner, RequestId::default()) || is_sibling())
            })
    }

    /// Returns whether every drawn machine of a listed, unrefuted peer has answered and is ready.
    pub(crate) fn has_heard_all_machines(&self, winner: TipIndex) -> bool {
        self.list_drawn_peers().all(|(index, peer)| {
            peer.is_delisted
                || peer.wrong_reply.is_some()
                || (peer.ready_replicas.len() == peer.windows.len() && !peer.is_unresolved)
                || self.has_sufficient_claim(index, winner)
        })
    }

    /// Returns the machines whose windows are open, unless a claim of their peer answers for them in support of `winner`.
    /// The monitors' floor replaces the window of a machine that [cannot be attempted](Self::lacks_address).
    pub fn list_awaited_machines(&self, winner: Option<TipIndex>) -> impl Iterator<Item = Endpoint> {
        let peers = self.list_unskipped_peers().filter(move |(index, peer)| {
            peer.wrong_reply.is_none()
                && peer.windows.contains(&Window::Open)
                && !winner.is_some_and(|winner| self.has_sufficient_claim(*index, winner))
        });
        peers
            .flat_map(|(PeerIndex(index), peer)| {
                let replicas =
                    (0..peer.windows.len()).filter(|replica| peer.windows[*replica] == Window::Open);
                replicas.map(move |replica| Endpoint { peer: index, replica })
            })
            .filter(|endpoint| !(self.lacks_address(*endpoint) && self.is_attested()))
    }

    /// Checks that more than half of the asked peers of the current list have answered.
    pub fn check_quorum(&self) -> Result<(), UndecidedReason> {
        let peers = self.list_unskipped_peers().filter(|(_, peer)| !peer.is_delisted);
        let (tried_count, completed_count) =
            (peers.clone().count(), peers.filter(|(_, peer)| peer.has_answered()).count());
        let has_quorum = completed_count >= self.policy.minimum_peers.unwrap_or(tried_count / 2 + 1);
        has_quorum.then_some(()).ok_or(UndecidedReason::TooFewPeers { completed_count, tried_count })
    }

    /// Returns whether contiguous headers show that one tip is the other, or among its last k blocks.
    pub fn is_on_chain(&self, first: TipIndex, second: TipIndex) -> bool {
        let (first, second) = (self.get_tip(first), self.get_tip(second));
        first.has_recent_block(&self.consensus, &second.block)
            || second.has_recent_block(&self.consensus, &first.block)
    }

    /// Returns whether `claim` is ready and on the chain of `winner`, in an answer to a request from `fresh_from` on.
    pub fn is_support(&self, claim: &ClaimRecord, winner: TipIndex, fresh_from: RequestId) -> bool {
        claim.ready_request >= Some(fresh_from)
            && !self.peers[claim.peer.0].is_delisted
            && self.is_on_chain(winner, claim.tip)
    }

    /// Counts the ready peers that are [near](Self::is_near) `leader`, and so on its side of a deep fork.
    pub(crate) fn count_near_support(&self, leader: TipIndex) -> Support {
        let mut support = Support::default();
        for (index, peer) in self.list_drawn_peers().filter(|(_, peer)| peer.wrong_reply.is_none()) {
            let is_supporter = !peer.is_delisted
                && self
                    .list_peer_claims(index)
                    .any(|claim| claim.ready_request.is_some() && self.is_near(leader, claim));
            support.supporter_count += usize::from(is_supporter);
            support.sample_size += usize::from(is_supporter || !peer.has_answered());
        }
        support
    }

    /// Counts the support for `winner` against the `unserved` tips, by the answers to the requests from
    /// `fresh_from` on. A peer leaves the sample only if it is refuted, or such an answer shows it to be
    /// unready or on a third chain.
    pub fn count_support(&self, winner: TipIndex, unserved: &[TipIndex], fresh_from: RequestId) -> Support {
        let mut support = Support::default();
        for (peer, _) in self.list_drawn_peers().filter(|(_, peer)| peer.wrong_reply.is_none()) {
            let claims = self.list_peer_claims(peer);
            let mut unserved_claims = claims.clone().filter(|claim| unserved.contains(&claim.tip));
            let is_supporter = unserved_claims.clone().next().is_none()
                && claims.clone().any(|claim| self.is_support(claim, winner, fresh_from));
            let is_silent =
                !self.peers[peer.0].has_answered() || claims.clone().all(|claim| claim.request < fresh_from);
            support.supporter_count += usize::from(is_supporter);
            support.sample_size += usize::from(
                is_supporter || is_silent || unserved_claims.any(|claim| claim.ready_request.is_some()),
            );
        }
        support
    }
}
