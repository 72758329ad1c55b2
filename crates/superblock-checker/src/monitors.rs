//! Checks the third promise of `docs/security.md`, and the monitors' marks.
//!
//! A monitor is correct if its log was read. The recorded traffic shows which peers were unheard, and which attestations
//! arrived. The client's own `is_attested` is never read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::Serialize;

use super::{
    Evidence,
    honest_peers::RecordedAdoption,
    promise::{Promise, PromiseResults, describe_block},
    syncs::{SyncChecker, describe_sync},
};
use crate::recording::{AnswerRecord, ContactRecord, LoadRecord, SyncRecord};

/// The marks that the honest monitors have logged.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MarkSummary {
    /// The marks `down` for keys of honest nodes.
    pub honest_down_mark_count: usize,
    /// The marks `down` for other keys.
    pub hostile_down_mark_count: usize,
    /// The marks `faulty` for such keys.
    pub hostile_faulty_mark_count: usize,
}

impl MarkSummary {
    pub(super) fn new(evidence: &Evidence, period: &Range<u64>) -> Self {
        let count_marks = |is_honest, is_faulty| {
            let marks = evidence.marks.iter().filter(|mark| period.contains(&mark.time_us));
            marks
                .filter(|mark| {
                    (evidence.nodes.contains_key(&mark.peer), mark.is_faulty) == (is_honest, is_faulty)
                })
                .count()
        };
        Self {
            honest_down_mark_count: count_marks(true, false),
            hostile_down_mark_count: count_marks(false, false),
            hostile_faulty_mark_count: count_marks(false, true),
        }
    }
}

/// Searches the log of each honest monitor for a mark on each honest node.
pub(super) fn check_marks(evidence: &Evidence, results: &mut PromiseResults) {
    let listed = evidence
        .loads
        .values()
        .flat_map(|load| &load.monitors)
        .filter(|key| evidence.nodes.contains_key(key));
    let faulty_marks = evidence.marks.iter().filter(|mark| mark.is_faulty);
    let times_us = BTreeMap::from_iter(faulty_marks.map(|mark| ((&mark.node, &mark.peer), mark.time_us)));
    for monitor in BTreeSet::from_iter(listed.chain(evidence.marks.iter().map(|mark| &mark.node))) {
        for node in evidence.nodes.keys() {
            let time_us = times_us.get(&(monitor, node));
            results.record_check(Promise::HonestKeyNotFaulty, time_us.is_none(), || {
                format!(
                    "monitor {monitor} marked the honest node {node} as faulty at {} µs",
                    time_us.unwrap_or(&0)
                )
            });
        }
    }
}

impl SyncChecker<'_> {
    /// Checks each honest attestation against its monitor's log. Returns whether most monitors have given a ready one.
    pub(super) fn check_attestations(
        &mut self,
        sync: &SyncRecord,
        load: &LoadRecord,
    ) -> anyhow::Result<bool> {
        let mut is_ready = vec![false; load.monitors.len()];
        for &(index, id) in &sync.attestations {
            anyhow::ensure!(index < load.monitors.len(), "the load has no monitor {index}");
            let (monitor, reply) = (&load.monitors[index], self.find_reply(id)?);
            is_ready[index] |= reply.is_ready;
            if self.evidence.nodes.contains_key(monitor) {
                self.check_honest_reply(sync, monitor, reply);
            }
        }
        Ok(2 * is_ready.iter().filter(|is_ready| **is_ready).count() > is_ready.len())
    }

    /// Returns `None` if the third promise does not apply to the sync.
    pub(super) fn check_floor(
        &self,
        recorded: &RecordedAdoption<'_>,
        is_attested: bool,
    ) -> Option<FloorCheck> {
        let RecordedAdoption { sync, load, tip, .. } = *recorded;
        let is_honest = |key| self.evidence.nodes.contains_key(key);
        if sync.lacks_monitors
            || 2 * load.monitors.iter().filter(|key| is_honest(key)).count() <= load.monitors.len()
        {
            return None;
        }
        // A wrong reply over Noise refutes a hostile peer, which has then been heard.
        // An honest node that has stated a ready tip may be an undrawn entry. It is heard if `check_answers` holds the sync to that tip.
        let is_unheard = |contact: &&ContactRecord| {
            let key = &load.peers[contact.peer].key;
            let is_stated = |answer: &AnswerRecord| {
                answer.node == *key
                    && answer.stated_tip.is_some()
                    && self.find_binding_tip(sync, answer).is_some()
            };
            let is_heard =
                if is_honest(key) { sync.answers.iter().any(is_stated) } else { contact.has_other_reply };
            contact.answered_us.is_none() && !is_heard
        };
        let unheard_peer = sync.contacts.iter().find(is_unheard).map(|contact| &load.peers[contact.peer]);
        if unheard_peer.is_none() && !is_attested {
            return None;
        }
        let attestations = sync.attestations.iter().filter(|(index, _)| is_honest(&load.monitors[*index]));
        let replies = attestations.map(|(_, id)| &self.evidence.replies[id]).filter(|reply| reply.is_ready);
        let attested_tips = Vec::from_iter(replies.map(|reply| reply.tip));
        let results =
            Vec::from_iter(attested_tips.iter().map(|attested| self.has_real_work_of(recorded, attested)));
        let is_kept = results.contains(&Some(true));
        let describe_violation = || {
            let floor = match attested_tips.iter().min_by_key(|attested| attested.work) {
                Some(lightest) => format!("the lightest honest attestation was {}", describe_block(lightest)),
                None => "no honest monitor had given a ready attestation".to_owned(),
            };
            let unheard = unheard_peer.map(|peer| format!(" without hearing {peer}")).unwrap_or_default();
            format!("{} adopted {}{unheard}, although {floor}", describe_sync(sync), describe_block(tip))
        };
        Some(FloorCheck {
            is_kept: (is_kept || !results.contains(&None)).then_some(is_kept),
            violation: if is_kept { String::new() } else { describe_violation() },
        })
    }
}

/// One check of the third promise.
pub(super) struct FloorCheck {
    /// `None` if it depends on unknown ancestry.
    pub is_kept: Option<bool>,
    pub violation: String,
}
