//! Checks one adopted tip against the first two promises of `docs/security.md`.
//!
//! The simulator and the history checker both call [`Adoption::check_promises`]. Its input comes from the
//! network's record and from the true chains: the client supplies only the adopted tip. The constants
//! repeat the client's, so that a change there is a violation here.

use std::time::Duration;

use superblock_chain::BlockReference;

/// The time in which a peer must answer a request for its claim.
pub const CLAIM_WINDOW: Duration = Duration::from_secs(4);
/// The time in which a claimant must answer one round of requests.
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
const MINIMUM_SUPPORTER_COUNT: usize = 12;

/// An authentic claim that reached the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceivedClaim {
    /// The claimed tip.
    pub tip: BlockReference,
    /// Whether the claim vouches for `tip`.
    pub is_ready: bool,
    /// When its nonce, or its request over Noise, first left the client.
    pub request_time: Duration,
    /// When it reached the client.
    pub arrival_time: Duration,
}

/// One asked peer, over all its machines.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AskedPeer {
    /// Whether it is an honest node.
    pub is_honest: bool,
    /// Whether it answered, or could have answered, every request within its timeout. That includes a
    /// peer for which the client stopped waiting early. It is read only for an honest peer.
    pub is_timely: bool,
    /// Whether it may have sent a wrong reply over Noise. It is read only for a hostile peer.
    pub may_be_refuted: bool,
    /// Its claims, in any order.
    pub claims: Vec<ReceivedClaim>,
    /// For each timely machine of an honest peer that has no claim in `claims`, the lightest tip that
    /// the machine would have claimed.
    pub unheard_tips: Vec<BlockReference>,
}

/// Returns whether the first block is the second or its ancestor, or `None` if that is unknown.
pub type AncestryQuery<'a> = &'a dyn Fn(&BlockReference, &BlockReference) -> Option<bool>;

/// One sync that adopted a tip.
#[derive(Clone, Copy)]
pub struct Adoption<'a> {
    /// The adopted tip, with its real work in `work`.
    pub tip: BlockReference,
    /// The network's k.
    pub suffix_length: u64,
    /// Every peer that was asked, or that the draw had to ask.
    pub peers: &'a [AskedPeer],
    /// The client's `supporter_count`. With `None`, the default, nothing excuses an overruled claim, a skipped peer
    /// or an unheard machine.
    pub supporter_count: Option<usize>,
    /// The remembered peers that the draw skipped and that were never asked.
    pub skipped_peer_count: usize,
    /// The least time between a peer's first claim and its stall: [`ROUND_TIMEOUT`], less the error
    /// of the recorded times.
    pub minimum_stall_delay: Duration,
    /// The true ancestry of the blocks.
    pub is_ancestor: AncestryQuery<'a>,
}

/// The heaviest tip of one honest peer that the adopted tip is lighter than.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeavierTip {
    /// The index in [`Adoption::peers`].
    pub peer_index: usize,
    /// The honest tip.
    pub tip: BlockReference,
    /// Whether a claim of `tip` reached the client.
    pub has_arrived: bool,
    /// [`AskedPeer::is_timely`]: whether the peer was still answering.
    pub is_timely: bool,
}

/// The support that the adopted tip had at most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Support {
    /// An upper bound on the supporters.
    pub supporter_count: usize,
    /// The part of `supporter_count` whose ancestry is unknown.
    pub uncertain_count: usize,
    /// A lower bound on the sample.
    pub sample_size: usize,
}

impl Support {
    /// Returns whether there are `required_count` supporters, at least 12, and three fifths of the sample, or `None`
    /// if that depends on unknown ancestry. Without a `required_count` there is no quorum.
    pub fn has_quorum(&self, required_count: Option<usize>) -> Option<bool> {
        let is_quorum = |count| {
            required_count.is_some_and(|required| count >= required.max(MINIMUM_SUPPORTER_COUNT))
                && 5 * count >= 3 * self.sample_size
        };
        let has_quorum = is_quorum(self.supporter_count);
        (has_quorum == is_quorum(self.supporter_count - self.uncertain_count)).then_some(has_quorum)
    }
}

/// The result of [`Adoption::check_promises`]. A check is `None` if it depends on unknown ancestry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AdoptionCheck {
    /// One entry for each honest peer that had a heavier tip, and was timely or was heard.
    pub heavier_tips: Vec<HeavierTip>,
    /// Whether an honest tip has more work, and may or may not extend the adopted tip by at most k blocks.
    pub has_unknown_ancestry: bool,
    /// [`Adoption::supporter_count`].
    pub required_count: Option<usize>,
    /// The fresh support, if a claim of a heavier honest tip arrived.
    pub overruling_support: Option<Support>,
    /// The support of any age, if the draw skipped a peer.
    pub skipping_support: Option<Support>,
}

impl AdoptionCheck {
    /// Returns whether the adopted tip is lighter than the tip of no timely honest peer.
    pub fn keeps_first_promise(&self) -> Option<bool> {
        let is_violated = self.heavier_tips.iter().any(|heavier| heavier.is_timely);
        (is_violated || !self.has_unknown_ancestry).then_some(!is_violated)
    }

    /// Returns whether the adopted tip had the quorum to overrule each heavier honest claim that arrived.
    pub fn keeps_second_promise(&self) -> Option<bool> {
        match self.overruling_support {
            Some(support) => support.has_quorum(self.required_count),
            None => (!self.has_unknown_ancestry).then_some(true),
        }
    }

    /// Returns whether the adopted tip had the quorum that a sync needs after it has skipped a peer.
    pub fn keeps_skipping_rule(&self) -> Option<bool> {
        self.skipping_support.map_or(Some(true), |support| support.has_quorum(self.required_count))
    }
}

impl Adoption<'_> {
    /// Compares the adopted tip with every honest peer, and counts its support where it needs any.
    pub fn check_promises(&self) -> AdoptionCheck {
        let mut adoption_check =
            AdoptionCheck { required_count: self.supporter_count, ..AdoptionCheck::default() };
        let (mut overruled_tips, mut stall_time) = (Vec::new(), None);
        for (peer_index, peer) in self.peers.iter().enumerate().filter(|(_, peer)| peer.is_honest) {
            // With a quorum, one machine answers for the others if its chain contains the adopted tip. That tip
            // could be a short fork from the claim of a machine that is behind it.
            let is_answered = self.supporter_count.is_some()
                && peer.claims.iter().any(|claim| {
                    claim.tip.height >= self.tip.height && self.is_supporting(claim) == Some(true)
                });
            let unheard_tips = peer.unheard_tips.iter().filter(|_| peer.is_timely && !is_answered);
            let tips = peer.claims.iter().map(|claim| (claim.tip, true));
            let mut heavier_tips = Vec::new();
            for (tip, has_arrived) in tips.chain(unheard_tips.map(|tip| (*tip, false))) {
                match self.has_work_of(&tip) {
                    Some(true) => {}
                    None => adoption_check.has_unknown_ancestry = true,
                    Some(false) => heavier_tips.push(HeavierTip {
                        peer_index,
                        tip,
                        has_arrived,
                        is_timely: peer.is_timely,
                    }),
                }
            }
            for heavier in heavier_tips.iter().filter(|heavier| heavier.has_arrived) {
                overruled_tips.push(heavier.tip);
                // One stall covers all claims of a peer, also its later ones.
                let first_arrival_time = peer.claims.iter().map(|claim| claim.arrival_time).min();
                stall_time = stall_time.max(first_arrival_time.map(|time| time + self.minimum_stall_delay));
            }
            let heaviest =
                heavier_tips.into_iter().max_by_key(|heavier| (heavier.has_arrived, heavier.tip.work));
            adoption_check.heavier_tips.extend(heaviest);
        }
        adoption_check.overruling_support = stall_time.map(|time| self.count_support(&overruled_tips, time));
        adoption_check.skipping_support =
            (self.skipped_peer_count > 0).then(|| self.count_support(&[], Duration::ZERO));
        adoption_check
    }

    /// Returns whether the adopted tip has the work of `honest_tip`, or is its ancestor at most k deep.
    pub fn has_work_of(&self, honest_tip: &BlockReference) -> Option<bool> {
        if self.tip.work >= honest_tip.work {
            Some(true)
        } else {
            self.is_recent_ancestor(&self.tip, honest_tip)
        }
    }

    fn is_recent_ancestor(&self, block: &BlockReference, tip: &BlockReference) -> Option<bool> {
        match tip.height.checked_sub(block.height) {
            Some(0) => Some(block.hash == tip.hash),
            Some(depth) if depth <= self.suffix_length => (self.is_ancestor)(block, tip),
            _ => Some(false),
        }
    }

    /// Returns whether `claim` is ready, and on the adopted chain within k blocks of its tip.
    fn is_supporting(&self, claim: &ReceivedClaim) -> Option<bool> {
        match claim.is_ready {
            false => Some(false),
            true if claim.tip.height <= self.tip.height => self.is_recent_ancestor(&claim.tip, &self.tip),
            true => self.is_recent_ancestor(&self.tip, &claim.tip),
        }
    }

    /// A supporter claimed none of `overruled_tips`, and answered a request of `earliest_request_time` or later.
    fn count_support(&self, overruled_tips: &[BlockReference], earliest_request_time: Duration) -> Support {
        let mut support = Support { sample_size: self.skipped_peer_count, ..Support::default() };
        for peer in self.peers {
            let is_overruled =
                |claim: &ReceivedClaim| overruled_tips.iter().any(|tip| tip.hash == claim.tip.hash);
            let fresh_claims = peer.claims.iter().filter(|claim| claim.request_time >= earliest_request_time);
            let answers: Vec<_> = fresh_claims.map(|claim| self.is_supporting(claim)).collect();
            if !peer.claims.iter().any(is_overruled) && answers.iter().any(|answer| *answer != Some(false)) {
                support.supporter_count += 1;
                support.uncertain_count += usize::from(!answers.contains(&Some(true)));
                support.sample_size += 1;
                continue;
            }
            // Only a peer that is refuted, unready or on a third chain leaves the sample.
            let is_in_sample = |claim: &ReceivedClaim| {
                (claim.is_ready && is_overruled(claim)) || self.is_supporting(claim) == Some(true)
            };
            let may_be_refuted = !peer.is_honest && peer.may_be_refuted;
            support.sample_size += usize::from(!may_be_refuted && peer.claims.iter().all(is_in_sample));
        }
        support
    }
}
