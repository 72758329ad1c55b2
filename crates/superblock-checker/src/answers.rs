//! Checks a recorded adoption against every honest, ready node that answered the sync, drawn or not.
//!
//! No timeout excuses the client here. Only a fault that was injected into the node during the sync does.

use std::collections::BTreeMap;

use superblock_chain::BlockReference;
use superblock_wire::message::shorten_hash;

use super::{
    adoption::Adoption,
    honest_peers::RecordedAdoption,
    promise::{Promise, describe_block},
    syncs::{SyncChecker, describe_sync},
};
use crate::recording::{AnswerRecord, SyncRecord};

impl SyncChecker<'_> {
    /// Returns the tip that the node of `answer` had then, if it is honest, was ready and stayed connected.
    pub(super) fn find_binding_tip(
        &self,
        sync: &SyncRecord,
        answer: &AnswerRecord,
    ) -> Option<BlockReference> {
        let (node, (start_us, end_us)) = (&answer.node, self.get_period(sync));
        let answer_period = (start_us, answer.time_us.saturating_add(self.clock_tolerance_us));
        let stated = answer.stated_tip.and_then(|(hash, is_ready)| {
            let mut states = self.evidence.list_states_until(node, answer_period.1).iter();
            Some((states.rfind(|state| shorten_hash(&state.tip.hash) == hash)?.tip, is_ready))
        });
        let (tip, is_ready) = stated.or_else(|| self.evidence.find_lightest_state(node, answer_period))?;
        (is_ready && !self.evidence.is_interrupted(node, (start_us, end_us))).then_some(tip)
    }

    pub(super) fn check_answers(&mut self, recorded: &RecordedAdoption<'_>, overruled_peers: &[usize]) {
        let RecordedAdoption { sync, load, tip, .. } = *recorded;
        let mut node_tips = BTreeMap::<_, Vec<_>>::new();
        for answer in &sync.answers {
            if overruled_peers.iter().all(|peer| load.peers[*peer].key != answer.node) {
                self.find_binding_tip(sync, answer)
                    .inspect(|tip| node_tips.entry(answer.node).or_default().push(*tip));
            }
        }
        for (node, tips) in node_tips {
            let claims = recorded
                .claims
                .iter()
                .filter(|(peer, claim)| load.peers[*peer].key == node && claim.is_ready);
            let claimed_tip = claims.map(|(_, claim)| claim.tip).max_by_key(|tip| tip.work);
            // A sync cannot follow each shallow reorg that happens after a node has claimed.
            let stated_tips = tips
                .into_iter()
                .filter(|tip| claimed_tip.is_none() || self.is_near(recorded, tip) != Some(true));
            // A node that has shown a heavier tip has left the lighter ones.
            let Some(node_tip) = stated_tips.chain(claimed_tip).max_by_key(|tip| tip.work) else {
                continue;
            };
            let is_kept = self.has_real_work_of(recorded, &node_tip);
            self.results.record_check(Promise::NoLighterTip, is_kept, || {
                let (sync, tip, node_tip) =
                    (describe_sync(sync), describe_block(tip), describe_block(&node_tip));
                format!("{sync} adopted {tip}, although honest node {node} had answered it with {node_tip}")
            });
        }
    }

    /// Returns whether the adopted tip has the work of `other_tip`, or is its ancestor at most k deep.
    fn has_work_of(&self, recorded: &RecordedAdoption<'_>, other_tip: &BlockReference) -> Option<bool> {
        let adoption = Adoption {
            tip: *recorded.tip,
            suffix_length: recorded.load.k,
            peers: &[],
            supporter_count: None,
            skipped_peer_count: 0,
            minimum_stall_delay: Default::default(),
            is_ancestor: &|block, tip| self.tree.is_on_chain((block.height, block.hash), tip),
        };
        adoption.has_work_of(other_tip)
    }

    /// Committed work can be forged, so the adopted tip must also be valid or near `other_tip`.
    pub(super) fn has_real_work_of(
        &self,
        recorded: &RecordedAdoption<'_>,
        other_tip: &BlockReference,
    ) -> Option<bool> {
        match (self.has_work_of(recorded, other_tip), self.is_near_or_heavier(recorded, other_tip)) {
            (Some(false), _) | (_, Some(false)) => Some(false),
            (has_work, is_near) => has_work.and(is_near),
        }
    }

    /// Returns whether the last state of some honest node before the sync, contacted or not, is ready and has a heavier chain.
    pub(super) fn is_lighter_than_any_node(&self, recorded: &RecordedAdoption<'_>) -> bool {
        let (start_us, _) = self.get_period(recorded.sync);
        let mut states = self
            .evidence
            .nodes
            .keys()
            .filter_map(|node| self.evidence.list_states_until(node, start_us).last());
        states.any(|state| state.is_ready && self.has_work_of(recorded, &state.tip) == Some(false))
    }
}
