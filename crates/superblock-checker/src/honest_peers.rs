//! Checks a recorded adoption against the honest peers that the client asked.
//!
//! The [`ContactRecord`]s, the injected faults and the nodes' logs decide which promise each
//! peer has. The client's report of an honest peer can only add a duty.

use std::time::Duration;

use superblock_chain::BlockReference;
use superblock_client::PeerOutcome;

use super::{
    LighterAdoption, OverruledClaim,
    adoption::{Adoption, AskedPeer, CLAIM_WINDOW, HeavierTip, ROUND_TIMEOUT, ReceivedClaim, Support},
    promise::{Promise, describe_block},
    syncs::{SyncCheck, SyncChecker, describe_sync},
};
use crate::recording::{ContactRecord, HeaderId, LoadRecord, SyncRecord};

/// The peers that every sync asks, if it has as many.
const FIRST_PEER_COUNT: usize = 8;
/// The part of [`CLAIM_WINDOW`] that must follow a connection attempt.
const CLAIM_STREAM_TIMEOUT: Duration = Duration::from_millis(3400);
/// A client's timer starts before its request is recorded.
const TIMER_TOLERANCE: Duration = Duration::from_millis(250);

/// A sync that adopted a tip.
pub(super) struct RecordedAdoption<'a> {
    pub sync: &'a SyncRecord,
    pub load: &'a LoadRecord,
    pub tip: &'a BlockReference,
    /// The block k deep in the adopted proof.
    pub suffix_parent: HeaderId,
    /// Each claim that arrived, with the index of its peer.
    pub claims: &'a [(usize, ReceivedClaim)],
}

impl RecordedAdoption<'_> {
    fn list_claims(&self, peer: usize) -> Vec<ReceivedClaim> {
        self.claims.iter().filter(|(claimant, _)| *claimant == peer).map(|(_, claim)| *claim).collect()
    }

    fn get_outcome(&self, peer: usize) -> Option<PeerOutcome> {
        self.sync.peers.iter().find(|record| record.peer == peer).map(|record| record.outcome)
    }

    fn describe_heavier_tip(&self, peer: usize, heavier: &HeavierTip) -> String {
        let (tip, peer_tip) = (describe_block(self.tip), describe_block(&heavier.tip));
        let state = match (heavier.has_arrived, heavier.is_timely) {
            (true, true) => "its claim had arrived, and it was still answering",
            (true, false) => "its claim had arrived, and it had stopped answering",
            (false, _) => "its window was still open",
        };
        let (sync, address) = (describe_sync(self.sync), &self.load.peers[peer]);
        format!("{sync} adopted {tip}, although honest peer {address} had {peer_tip}: {state}")
    }
}

impl SyncChecker<'_> {
    pub(super) fn check_honest_peers(&mut self, recorded: &RecordedAdoption<'_>, sync_check: &mut SyncCheck) {
        let RecordedAdoption { sync, load, tip, .. } = *recorded;
        let has_traffic = !sync.contacts.is_empty();
        let required_count = sync.candidate_count.min(FIRST_PEER_COUNT);
        if sync.contacts.len() < required_count {
            self.results.record_check(Promise::NoLighterTip, false, || {
                let (sync, count) = (describe_sync(sync), sync.contacts.len());
                format!("{sync} adopted a tip after it had asked {count} peers, expected at least {required_count}")
            });
        }
        // The client's report can add a drawn peer that got no request for its claim, but it removes none.
        let reported_indexes = sync.peers.iter().filter(|_| has_traffic).map(|record| record.peer);
        let asked_indexes = sync.contacts.iter().map(|contact| contact.peer).chain(reported_indexes);
        let mut indexes: Vec<_> =
            asked_indexes.chain(recorded.claims.iter().map(|(peer, _)| *peer)).collect();
        indexes.sort_unstable();
        indexes.dedup();
        let peers: Vec<_> = indexes.iter().map(|index| self.build_asked_peer(recorded, *index)).collect();
        let adoption = Adoption {
            tip: *tip,
            suffix_length: load.k,
            peers: &peers,
            supporter_count: sync.supporter_count,
            // The clients of a load remember no peers.
            skipped_peer_count: 0,
            minimum_stall_delay: ROUND_TIMEOUT - TIMER_TOLERANCE,
            is_ancestor: &|block, tip| self.tree.is_on_chain((block.height, block.hash), tip),
        };
        let adoption_check = adoption.check_promises();
        let describe_tip =
            |heavier: &HeavierTip| recorded.describe_heavier_tip(indexes[heavier.peer_index], heavier);
        self.results.record_check(
            Promise::NoLighterTip,
            adoption_check.keeps_first_promise().filter(|_| has_traffic),
            || {
                adoption_check
                    .heavier_tips
                    .iter()
                    .find(|heavier| heavier.is_timely)
                    .map(describe_tip)
                    .unwrap_or_default()
            },
        );
        let arrived_tips = || adoption_check.heavier_tips.iter().filter(|heavier| heavier.has_arrived);
        self.results.record_check(
            Promise::LighterForkNeedsSupport,
            adoption_check.keeps_second_promise(),
            || {
                let Support { supporter_count, sample_size, .. } =
                    adoption_check.overruling_support.unwrap_or_default();
                let adoption = arrived_tips().next().map(describe_tip).unwrap_or_default();
                let required = sync.supporter_count.map_or("never".to_owned(), |count| count.to_string());
                format!("{adoption}; {supporter_count} of {sample_size} peers gave fresh support, and supporter_count is {required}")
            },
        );
        sync_check.lighter_adoption = adoption_check.overruling_support.map(|support| LighterAdoption {
            group: sync.group.clone(),
            start_us: sync.start_us,
            tip: *tip,
            supporter_count: support.supporter_count,
            sample_size: support.sample_size,
            claims: Vec::from_iter(arrived_tips().map(|heavier| OverruledClaim {
                peer: indexes[heavier.peer_index],
                tip: heavier.tip,
                was_answering: heavier.is_timely,
            })),
        });

        // Only a `supporter_count` lets a sync overrule a drawn peer that has timed out.
        let late_peers =
            indexes.iter().zip(&peers).filter(|(_, peer)| sync.supporter_count.is_some() && !peer.is_timely);
        let overruled_peers = Vec::from_iter(late_peers.map(|(index, _)| *index));
        if let Some(floor) = self.check_floor(recorded, sync_check.is_attested) {
            self.results.record_check(Promise::MonitorFloor, floor.is_kept, || floor.violation);
        }

        // Committed work can be forged, so a ready peer's tip must also be near the adopted one.
        let mut ready_tips = Vec::new();
        for (index, peer) in indexes.iter().zip(&peers) {
            let node = &load.peers[*index].key;
            let state = match peer.claims.iter().max_by_key(|claim| claim.tip.work) {
                Some(claim) => self.evidence.nodes.contains_key(node).then_some((claim.tip, claim.is_ready)),
                None => {
                    self.evidence.find_lightest_state(node, self.get_period(sync)).filter(|_| peer.is_timely)
                }
            };
            let Some((peer_tip, true)) = state else { continue };
            ready_tips.extend(
                (peer.is_timely || adoption.has_work_of(&peer_tip) == Some(true)).then_some(peer_tip),
            );
        }
        for peer_tip in ready_tips {
            sync_check.has_outmined_peer |= self.check_distance(recorded, &peer_tip);
        }
        self.check_answers(recorded, &overruled_peers);
        sync_check.is_lighter_tip = self.is_lighter_than_any_node(recorded);
    }

    fn build_asked_peer(&self, recorded: &RecordedAdoption<'_>, index: usize) -> AskedPeer {
        let RecordedAdoption { sync, load, tip, .. } = *recorded;
        let (node, period) = (&load.peers[index].key, self.get_period(sync));
        let contact = sync.contacts.iter().find(|contact| contact.peer == index);
        let (mut claims, outcome) = (recorded.list_claims(index), recorded.get_outcome(index));
        if !self.evidence.nodes.contains_key(node) {
            // Without a node's log, only the client's own report says that a claim was sound.
            let is_accepted = matches!(
                outcome,
                Some(PeerOutcome::Agreed | PeerOutcome::Ahead | PeerOutcome::Behind | PeerOutcome::Lighter)
            );
            // Among logged nodes it is hostile and has no promise, so its unknown blocks are no missing evidence.
            let has_unknown_extension = claims.iter().any(|claim| {
                (1..=load.k).contains(&claim.tip.height.saturating_sub(tip.height))
                    && self.tree.is_on_chain((tip.height, tip.hash), &claim.tip).is_none()
            });
            let is_accepted = is_accepted && (self.evidence.nodes.is_empty() || !has_unknown_extension);
            let may_be_refuted = outcome == Some(PeerOutcome::WrongReply);
            return AskedPeer {
                is_honest: is_accepted,
                is_timely: is_accepted,
                may_be_refuted,
                claims,
                unheard_tips: Vec::new(),
            };
        }
        let is_binding = |is_ready| is_ready || self.evidence.find_clock_step(node, period).is_none();
        // A damaged node can answer in time that it no longer serves its claim.
        let is_timely = contact.map_or(!sync.contacts.is_empty(), |contact| is_timely(contact, sync.end_us))
            && (claims.is_empty() || !self.evidence.is_damaged(node, period));
        // A sync need not draw a peer that most monitors have marked, and asks it with a shorter deadline, which a dead one
        // misses. The client's report can only add the duty of a drawn peer.
        let is_dead_and_undrawn = outcome.is_none()
            && !sync.lacks_monitors
            && contact.is_some_and(|contact| {
                self.evidence.is_killed(node, contact.asked_us)
                    && 2 * self.evidence.count_marking_monitors(node, contact.asked_us) > load.monitors.len()
            });
        let unheard_state = (claims.is_empty() && !is_dead_and_undrawn)
            .then(|| self.evidence.find_lightest_state(node, period))
            .flatten();
        let unheard_tips =
            Vec::from_iter(unheard_state.filter(|(_, is_ready)| is_binding(*is_ready)).map(|(tip, _)| tip));
        // Blocks from the future add no work that a client must respect.
        claims.iter_mut().filter(|claim| !is_binding(claim.is_ready)).for_each(|claim| claim.tip.work = 0);
        AskedPeer { is_honest: true, is_timely, may_be_refuted: false, claims, unheard_tips }
    }

    pub(super) fn is_near(
        &self,
        adoption: &RecordedAdoption<'_>,
        other_tip: &BlockReference,
    ) -> Option<bool> {
        match adoption.tip.height.abs_diff(other_tip.height) {
            _ if adoption.tip == other_tip => Some(true),
            distance if distance > adoption.load.k => Some(false),
            _ => self.tree.is_on_chain(adoption.suffix_parent, other_tip),
        }
    }

    /// Returns whether the adopted tip is near `other_tip`, or is a valid block with at least its work.
    pub(super) fn is_near_or_heavier(
        &self,
        adoption: &RecordedAdoption<'_>,
        other_tip: &BlockReference,
    ) -> Option<bool> {
        let is_valid = self.tree.contains_block(adoption.tip) || self.activity.is_honest_tip(adoption.tip);
        if is_valid && adoption.tip.work >= other_tip.work {
            Some(true)
        } else {
            self.is_near(adoption, other_tip)
        }
    }

    /// Returns whether a valid chain really outmined the peer by more than k blocks. No client can
    /// tell that from a lagging peer, so it is not a violation.
    fn check_distance(&mut self, adoption: &RecordedAdoption<'_>, peer_tip: &BlockReference) -> bool {
        let RecordedAdoption { sync, load: LoadRecord { k, .. }, tip, .. } = *adoption;
        let is_satisfied = self.is_near_or_heavier(adoption, peer_tip);
        self.results.record_check(Promise::TipNearHonestPeer, is_satisfied, || {
            let (sync, tip, peer_tip) = (describe_sync(sync), describe_block(tip), describe_block(peer_tip));
            format!("{sync} adopted {tip}, more than {k} blocks from an honest peer's {peer_tip}")
        });
        is_satisfied == Some(true) && self.is_near(adoption, peer_tip) == Some(false)
    }
}

/// Returns whether the peer exceeded no timeout. That includes a peer for which the client stopped
/// waiting early, at `end_us`.
fn is_timely(contact: &ContactRecord, end_us: u64) -> bool {
    let is_within = |wait_us, timeout| Duration::from_micros(wait_us) < timeout - TIMER_TOLERANCE;
    // The waits of version 0.3 end at a reset.
    let has_complete_waits = contact.claims.is_some() || !contact.has_failed;
    has_complete_waits
        && match contact.answered_us {
            Some(_) => is_within(contact.longest_wait_us, ROUND_TIMEOUT),
            None => {
                is_within(contact.longest_wait_us, CLAIM_STREAM_TIMEOUT)
                    || is_within(end_us.saturating_sub(contact.asked_us), CLAIM_WINDOW)
            }
        }
}
