//! The check of the third promise, and of the draw with marks. What was attested and who was heard come from the network's record.

use superblock_chain::Work;
use superblock_wire::relay::shorten_key;

use super::{DeliveredAttestation, PeerRole, SyncPlan, SyncRecord, plan::FIRST_PEER_COUNT};

/// With s of N peers excluded, the draw has `ceil(EXCLUSION_FACTOR * s / N)` further peers.
const EXCLUSION_FACTOR: usize = 12;

impl SyncRecord {
    pub(super) fn list_ready_attestations(
        &self,
        monitor: usize,
    ) -> impl Iterator<Item = &DeliveredAttestation> {
        let attestations = self.attestations.iter();
        attestations
            .filter(move |delivered| delivered.monitor == monitor && delivered.attestation.claim.is_ready)
    }

    /// Returns the least work in the ready attestations of `monitor` that reached the client.
    fn find_attested_work(&self, monitor: usize) -> Option<Work> {
        self.list_ready_attestations(monitor)
            .map(|delivered| delivered.attestation.claim.tip.header.work)
            .min()
    }

    /// Returns whether ready attestations of a majority of the monitors reached the client.
    pub(super) fn is_attested(&self) -> bool {
        2 * (0..self.monitors.len()).filter_map(|monitor| self.find_attested_work(monitor)).count()
            > self.monitors.len()
    }
}

impl SyncPlan {
    fn is_marked(&self, record: &SyncRecord, peer: usize) -> bool {
        let prefix = shorten_key(&self.setup.get_key_pair(peer).public_key());
        let has_mark = |monitor: &usize| {
            record.list_ready_attestations(*monitor).any(|delivered| {
                let marks = &delivered.attestation.marks;
                marks.faulty.contains(&prefix) || marks.down.contains(&prefix)
            })
        };
        2 * (0..record.monitors.len()).filter(has_mark).count() > record.monitors.len()
    }

    /// Returns the peers that the draw may have excluded: the first that a majority has marked and that were never asked,
    /// up to two fifths of the list, and as long as eight remain.
    pub(super) fn list_excluded_peers(&self, record: &SyncRecord) -> Vec<usize> {
        let peer_count = self.roles.len();
        let limit = (2 * peer_count / 5).min(peer_count.saturating_sub(FIRST_PEER_COUNT));
        let is_excluded =
            |peer: &usize| record.peers[*peer].asked_time.is_none() && self.is_marked(record, *peer);
        (0..peer_count).filter(is_excluded).take(limit).collect()
    }

    /// Returns the least size of a draw that has passed over `excluded_count` peers.
    pub(super) fn count_required_peers(&self, excluded_count: usize) -> usize {
        FIRST_PEER_COUNT + (EXCLUSION_FACTOR * excluded_count).div_ceil(self.roles.len())
    }

    /// Returns whether a drawn machine has sent no claim that arrived, and is not a hostile one with any other message over Noise.
    pub(super) fn has_unheard_machine(&self, record: &SyncRecord) -> bool {
        self.list_awaited_peers(record).into_iter().any(|peer| {
            let traffic = &record.peers[peer];
            let may_be_refuted = matches!(self.roles[peer], PeerRole::Hostile(..)) && traffic.has_message;
            let is_heard = |replica| traffic.claims.iter().any(|delivered| delivered.replica == replica);
            !may_be_refuted && !(0..=self.setup.peers[peer].replicas.len()).all(is_heard)
        })
    }

    /// Returns whether the adoption of a tip with `real_work` keeps the third promise. The floor must also hold once
    /// a majority of the monitors has been heard, whoever else was.
    pub(super) fn keeps_third_promise(&self, record: &SyncRecord, real_work: Work) -> bool {
        let monitors = &self.setup.monitors;
        let correct = Vec::from_iter((0..monitors.len()).filter(|index| !monitors[*index].is_compromised));
        let lightest_work = correct.iter().filter_map(|monitor| record.find_attested_work(*monitor)).min();
        2 * correct.len() <= monitors.len()
            || (!record.is_attested() && !self.has_unheard_machine(record))
            || lightest_work.is_some_and(|work| real_work >= work)
    }
}
