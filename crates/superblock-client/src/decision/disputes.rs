//! Ranking of the claims, and the cheap probes that precede any proof download.
//!
//! Probes only eliminate peers. A leader is adopted on the evidence that `verdict` demands.

use std::{cmp::Reverse, collections::BTreeSet};

use superblock_chain::{BlockReference, Work};
use superblock_wire::{
    Claim,
    message::{SEGMENT_HEADER_LIMIT, ShortHash, get_ancestor_heights, shorten_hash},
};

use super::{SyncMachine, fork_search::ForkSearch, peer::Job};

/// A screen draws this many samples after a fork point...
const SCREEN_SAMPLE_COUNT: usize = 12;
/// ...unless this many earlier ones already lie after it.
const SUFFICIENT_SCREEN_SAMPLE_COUNT: usize = 8;
/// Beyond this many headers, a peer is probed only as the leader or as the leader's rival.
const PROBE_HEADER_QUOTA: usize = 52;
/// Above this share of the leader's work, a rival is screened, because that costs less than the
/// samples that its claim adds to the leader's audit.
const RIVAL_SCREEN_RATIO: f64 = 0.6;
/// Each doubling of the fork depth needs its own samples. With rivals at this many, the audits
/// against false claims could add up to the header budget...
const CROWDED_DEPTH_COUNT: usize = 4;
/// ...so rivals are screened from this share on.
const CROWDED_RIVAL_SCREEN_RATIO: f64 = 0.1;

/// Returns the rival's work after `fork_point` divided by the leader's.
pub(super) fn compute_work_ratio(fork_point: &BlockReference, leader_work: Work, rival_work: Work) -> f64 {
    rival_work.saturating_sub(fork_point.work) as f64
        / leader_work.saturating_sub(fork_point.work).max(1) as f64
}

impl SyncMachine {
    /// Returns the tips that some remaining peer claims, by descending work. Peer count never
    /// decides. Among equals, the stored tip and then a tip with a verified proof come first.
    pub(super) fn rank_live_tips(&self) -> Vec<usize> {
        let mut tips: Vec<usize> =
            (0..self.tips.len()).filter(|tip| self.get_claims(*tip).next().is_some()).collect();
        let stored_hash = self.stored.as_ref().map(|stored| stored.proof.tip().hash);
        tips.sort_by_key(|index| {
            let tip = &self.tips[*index];
            Reverse((tip.header.work, Some(tip.hash) == stored_hash, tip.proof.is_some()))
        });
        tips
    }

    pub(super) fn get_claims(&self, tip: usize) -> impl Iterator<Item = &Claim> {
        let claims = self.peers.iter().filter_map(|peer| peer.get_live_claim());
        claims.filter(move |(claimed_tip, _)| *claimed_tip == tip).map(|(_, claim)| claim)
    }

    pub(super) fn get_stated_ancestors(
        &self,
        claim: &Claim,
    ) -> impl Iterator<Item = (u64, ShortHash)> + use<> {
        get_ancestor_heights(&self.consensus, claim.tip.header.height).into_iter().zip(claim.ancestors)
    }

    /// Returns whether the leader's last k blocks continue the rival's chain, by the statement of
    /// each of the rival's claimants, or whether the rival is a recent ancestor. The comparison is
    /// then exact. A claimant's false statement can only weaken its own claim.
    ///
    /// Until the leader's headers arrive, its claimants' statements stand in for them. The first
    /// segment of the proof exposes a false one.
    pub(super) fn is_settled(&self, leader: usize, rival: usize) -> bool {
        let (leader_tip, rival_tip) = (&self.tips[leader], &self.tips[rival]);
        let stable_height = self.consensus.get_stable_height(leader_tip.header.height);
        let is_leader_ancestor =
            |(height, hash): (u64, ShortHash)| match leader_tip.find_contiguous_ancestor(height) {
                Some(ancestor) => height >= stable_height && shorten_hash(&ancestor.hash) == hash,
                None => self
                    .get_claims(leader)
                    .flat_map(|claim| self.get_stated_ancestors(claim))
                    .any(|stated| stated == (height, hash)),
            };
        rival_tip.header.height == 0
            || leader_tip
                .find_contiguous_ancestor(rival_tip.header.height)
                .is_some_and(|ancestor| ancestor.hash == rival_tip.hash)
            || self.get_claims(rival).all(|claim| self.get_stated_ancestors(claim).any(is_leader_ancestor))
    }

    /// Returns the tips of `ranking` after its first that are not settled against that one.
    pub(super) fn find_rivals(&self, ranking: &[usize]) -> Vec<usize> {
        ranking[1..].iter().copied().filter(|rival| !self.is_settled(ranking[0], *rival)).collect()
    }

    pub(super) fn find_fork_search(&self, first: usize, second: usize) -> Option<&ForkSearch> {
        self.fork_searches.get(&(first.min(second), first.max(second)))
    }

    fn advance_fork_search(&mut self, higher: usize, lower: usize) {
        let [higher_tip, lower_tip] =
            self.tips.get_disjoint_mut([higher, lower]).expect("a ranking has distinct tips");
        let search = self.fork_searches.entry((higher.min(lower), higher.max(lower)));
        search.or_insert_with(|| ForkSearch::new(higher_tip, lower_tip)).advance(higher_tip, lower_tip);
    }

    /// Locates the fork points and screens the claims. Returns whether the leader has passed
    /// against all its rivals, so that its proof is worth downloading.
    ///
    /// Lower claims are screened in parallel once a leader has failed or is late, so that several
    /// liars cost the time of one.
    pub(super) fn screen_claims(&mut self, ranking: &[usize]) -> bool {
        let leader = ranking[0];
        let leader_rivals = self.find_rivals(ranking);
        if leader_rivals.is_empty() {
            return true;
        }
        let leader_work = self.tips[leader].header.work;
        let mut is_screening = true;
        let mut has_leader_passed = false;
        let has_failed_leader =
            self.tips.iter().any(|tip| tip.header.work >= leader_work && tip.has_wrong_reply);
        for rank in 0..ranking.len() {
            let (tip, rivals) = (ranking[rank], self.find_rivals(&ranking[rank..]));
            rivals.iter().for_each(|rival| self.advance_fork_search(tip, *rival));
            if is_screening {
                let has_passed = self.screen_tip(tip, &rivals, rank == 0);
                let is_first_attempt = rank == 0 && !has_failed_leader && !self.is_suspect(tip);
                is_screening = !has_passed && !is_first_attempt && self.tips[tip].proof.is_none();
                let mut unscreened_count = 0;
                for &rival in &rivals {
                    if rank == 0 || self.has_probe_quota(rival, SCREEN_SAMPLE_COUNT) {
                        unscreened_count += usize::from(!self.screen_rival(tip, rival));
                    }
                }
                has_leader_passed |= rank == 0 && has_passed && unscreened_count == 0;
            }
        }
        if self.tips.iter().all(|tip| tip.argument_height.is_none()) {
            self.request_argument(leader_rivals[0], leader);
            if self.tips[leader].proof.is_none() {
                self.request_argument(leader, leader_rivals[0]);
            }
        }
        has_leader_passed
    }

    /// Once any peer has failed or is late, requests the suffix of each tip from `first_rank` on
    /// that only its own claimants' statements make the winner over a lower one. Such claims cost
    /// no work, and each would otherwise cost a timeout in turn.
    pub(super) fn screen_suffixes(&mut self, ranking: &[usize], first_rank: usize) {
        let suffix_length = self.consensus.suffix_length() as usize;
        if self.peers.iter().any(|peer| peer.was_late) || self.tips.iter().any(|tip| tip.has_wrong_reply) {
            for (rank, &tip) in ranking.iter().enumerate().skip(first_rank) {
                let has_settled_tip = ranking[rank + 1..].iter().any(|lower| self.is_settled(tip, *lower));
                if has_settled_tip
                    && self.tips[tip].walk.headers().is_empty()
                    && self.has_probe_quota(tip, suffix_length.min(SEGMENT_HEADER_LIMIT))
                {
                    self.dispatch_job(tip, Job::Suffix);
                }
            }
        }
    }

    /// Returns whether `tip` may be asked for `requested_count` headers ahead of need. The quota is
    /// per peer, so that new claims after a reconnect do not renew it.
    fn has_probe_quota(&self, tip: usize, requested_count: usize) -> bool {
        let claimants = self.peers.iter().filter(|peer| peer.is_claimant(tip));
        let header_count = claimants.map(|peer| peer.probe_header_count).min().unwrap_or(0);
        header_count.max(self.tips[tip].samples.sample_count()) + requested_count <= PROBE_HEADER_QUOTA
    }

    /// Requests the best argument of `tip` once its fork point with `other` is located.
    pub(super) fn request_argument(&mut self, tip: usize, other: usize) {
        let search = self.find_fork_search(tip, other).filter(|search| search.is_narrowed());
        let height =
            search.map(ForkSearch::get_common_height).filter(|height| *height < self.tips[tip].header.height);
        self.tips[tip].argument_height = self.tips[tip].argument_height.or(height);
    }

    /// Samples `tip` after its fork point with each of `rivals`. Returns whether it has passed.
    fn screen_tip(&mut self, tip: usize, rivals: &[usize], is_leader: bool) -> bool {
        let searches = || rivals.iter().filter_map(|rival| self.find_fork_search(tip, *rival));
        let is_complete = searches().all(ForkSearch::is_complete);
        let mut anchors: Vec<BlockReference> = searches().filter_map(ForkSearch::anchor).collect();
        // Samples of a longer span also serve the shorter ones.
        anchors.sort_unstable_by_key(|anchor| anchor.work);
        let unanswered_count = anchors
            .iter()
            .filter(|anchor| {
                (is_leader || self.has_probe_quota(tip, SCREEN_SAMPLE_COUNT))
                    && !self.screen_after(tip, anchor)
            })
            .count();
        is_complete && unanswered_count == 0 && !self.tips[tip].has_open_samples()
    }

    pub(super) fn screen_rival(&mut self, leader: usize, rival: usize) -> bool {
        let Some(anchor) = self
            .find_fork_search(leader, rival)
            .filter(|search| search.is_narrowed())
            .and_then(ForkSearch::anchor)
        else {
            return false;
        };
        let searches = (0..self.tips.len()).filter_map(|tip| self.find_fork_search(leader, tip));
        let depths = searches
            .filter(|search| search.is_narrowed())
            .map(|search| self.tips[leader].header.height - search.get_common_height());
        let is_crowded = depths.map(u64::checked_ilog2).collect::<BTreeSet<_>>().len() >= CROWDED_DEPTH_COUNT;
        compute_work_ratio(&anchor, self.tips[leader].header.work, self.tips[rival].header.work)
            <= if is_crowded { CROWDED_RIVAL_SCREEN_RATIO } else { RIVAL_SCREEN_RATIO }
            || self.screen_after(rival, &anchor)
    }

    /// The tip opens `anchor` too, so that the pair check bounds the work right after it. Otherwise
    /// leaves without work could lower the difficulty of a forged suffix.
    fn screen_after(&mut self, tip: usize, anchor: &BlockReference) -> bool {
        let tip = &mut self.tips[tip];
        let count = tip.samples.count_samples_after(anchor.work);
        let missing_count =
            if count < SUFFICIENT_SCREEN_SAMPLE_COUNT { SCREEN_SAMPLE_COUNT - count } else { 0 };
        tip.require_block(anchor.height).is_some() & tip.require_samples(anchor, missing_count, &mut self.rng)
    }
}
