//! How the chains of two tips are related.

use litemap::LiteMap;
use superblock_chain::{BlockReference, Work};
use superblock_wire::message::names_recent_block;

use crate::{ClaimRecord, Evidence, TipIndex};

/// What is known about the last block that the histories of a leader and a rival share.
///
/// Both open the roots of the same prefixes. Their hashes authenticate the roots, so neither side can
/// move the fork point by lying. The choice of prefixes affects only the cost of an audit.
#[derive(Clone, Copy, Debug)]
pub struct Fork {
    /// The highest height known to be in both histories.
    pub common_height: u64,
    /// The number of heights that can still be the last common one.
    pub uncertainty: u64,
    /// The last known block at or below `common_height`, after which samples are drawn. Only once the
    /// leader has opened `common_height` is it certain to be on both chains.
    pub start: BlockReference,
}

/// Returns the rival's work after `start` divided by the leader's.
pub fn compute_work_ratio(start: &BlockReference, leader_work: Work, rival_work: Work) -> f64 {
    rival_work.saturating_sub(start.work) as f64 / leader_work.saturating_sub(start.work).max(1) as f64
}

impl Evidence {
    /// Returns what the opened prefixes show about the fork of `leader` and `rival`.
    pub fn locate_fork(&self, leader: TipIndex, rival: TipIndex) -> Fork {
        let named_height = self.find_named_common_height(leader, rival);
        let (leader, rival) = (self.get_tip(leader), self.get_tip(rival));
        let end_size = leader.block.height.min(rival.block.height) + 1;
        // An opened block commits to all leaves before it, so the rival need not open its own prefix.
        let is_ancestor = leader.opened_blocks.get(&rival.block.height) == Some(&rival.block);
        let (mut common_size, mut different_size) =
            (if is_ancestor { end_size } else { named_height + 1 }, end_size + 1);
        for (&size, root) in rival.prefix_roots.range(common_size..different_size) {
            match leader.prefix_roots.get(&size) {
                Some(other_root) if other_root == root => common_size = size,
                Some(_) => different_size = different_size.min(size),
                None => {}
            }
        }
        let common_height = common_size - 1;
        let opened = [leader, rival].map(|tip| tip.opened_blocks.range(..=common_height).next_back());
        let proof_header = leader.proof().map(|proof| proof.find_at_or_below(common_height).to_reference());
        let blocks = proof_header.into_iter().chain(opened.into_iter().flatten().map(|(_, block)| *block));
        let start = blocks.filter(|block| block.work <= leader.block.work).max_by_key(|block| block.height);
        Fork {
            common_height,
            uncertainty: different_size.saturating_sub(common_size),
            start: start.expect("every tip has opened genesis"),
        }
    }

    /// Returns the height up to which every claimant of `rival` has named a block that `leader` has
    /// opened, or 0. No peer may have that tip any more. A false statement can only weaken its claimant's own claim.
    fn find_named_common_height(&self, leader: TipIndex, rival: TipIndex) -> u64 {
        let opened_blocks = &self.get_tip(leader).opened_blocks;
        let find_height = |claim: &ClaimRecord| {
            let opened = claim.ancestors.iter().filter(|(height, short_hash)| {
                opened_blocks.get(height).is_some_and(|block| block.hash.0.starts_with(short_hash))
            });
            opened.map(|(height, _)| *height).max().unwrap_or(0)
        };
        self.list_claims(rival).map(find_height).min().unwrap_or(0)
    }

    /// Returns whether the claimed tip or a named ancestor is among the last k blocks of `leader`.
    ///
    /// Until the leader's headers arrive, the statement of all its claimants stands in for them. No tip is
    /// adopted without those headers.
    pub fn is_near(&self, leader: TipIndex, claim: &ClaimRecord) -> bool {
        let tip = self.get_tip(leader);
        let blocks = [self.get_tip(claim.tip).to_named_block()].into_iter().chain(claim.ancestors);
        names_recent_block(&self.consensus, tip.block.height, blocks, |named| {
            let is_stated = || self.list_claims(leader).all(|own| own.ancestors.contains(&named));
            named == tip.to_named_block() || tip.check_ancestor(named).unwrap_or_else(is_stated)
        })
    }

    /// Returns whether the contiguous headers of `leader` decide exactly against `rival`, which is not heavier:
    /// each of its claimants is near the leader, with that claim or with a heavier one. A false statement
    /// can only weaken its claimant's own claim.
    pub fn is_settled(&self, leader: TipIndex, rival: TipIndex) -> bool {
        self.list_unsettled_tips(leader, &[rival]).is_empty()
    }

    /// Returns those of `rivals` that are not [settled](Self::is_settled). It reads each peer's claims once.
    pub fn list_unsettled_tips(&self, leader: TipIndex, rivals: &[TipIndex]) -> Vec<TipIndex> {
        let mut near_work_by_peer = LiteMap::new_vec();
        let mut find_near_work = |peer| {
            *near_work_by_peer.entry(peer).or_insert_with(|| {
                let is_near =
                    |claim: &&ClaimRecord| self.is_near(leader, claim) || self.is_on_chain(leader, claim.tip);
                self.list_peer_claims(peer)
                    .filter(is_near)
                    .map(|claim| self.get_tip(claim.tip).block.work)
                    .max()
            })
        };
        let is_unsettled = |rival: &TipIndex| {
            let block = self.get_tip(*rival).block;
            block.height > 0
                && self.list_claims(*rival).any(|claim| find_near_work(claim.peer) < Some(block.work))
        };
        rivals.iter().copied().filter(is_unsettled).collect()
    }

    /// Returns whether each claimant of `tip` has also claimed a heavier tip that `is_beaten`. An honest peer's heavier tip is
    /// real too, so a chain that beats it has more real work than `tip`.
    pub fn is_superseded(&self, tip: TipIndex, is_beaten: impl Fn(TipIndex) -> bool) -> bool {
        let get_work = |tip| self.get_tip(tip).block.work;
        self.list_claims(tip).all(|claim| {
            self.list_peer_claims(claim.peer)
                .any(|other| get_work(other.tip) > get_work(tip) && is_beaten(other.tip))
        })
    }

    /// Returns whether `winner` is an ancestor of `heavier`, at most k deep, by that tip's headers or by the
    /// statement of each of its claimants.
    pub fn is_recent_ancestor(&self, winner: TipIndex, heavier: TipIndex) -> bool {
        self.get_tip(heavier).has_recent_block(&self.consensus, &self.get_tip(winner).block)
            || self.list_claims(heavier).all(|claim| self.names_recent_ancestor(claim, winner))
    }

    /// Returns whether `claim` names `ancestor` among its last k blocks.
    pub(crate) fn names_recent_ancestor(&self, claim: &ClaimRecord, ancestor: TipIndex) -> bool {
        let named = self.get_tip(ancestor).to_named_block();
        named.0 >= self.consensus.get_stable_height(self.get_tip(claim.tip).block.height)
            && claim.ancestors.contains(&named)
    }
}
