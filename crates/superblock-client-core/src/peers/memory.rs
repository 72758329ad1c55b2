//! What earlier calls found out about each peer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use superblock_wire::{PublicKey, SigningKey};

use crate::sync::{Candidate, PeerFault, SyncOutcome};

const DAY_SECONDS: u64 = 24 * 60 * 60;
/// A fault lasts one day, and twice as long with each repetition up to this limit.
const MAXIMUM_FAULT_DAYS: u8 = 7;
/// After so long without a failed download of a list, one excluded source can be asked again.
const LIST_RETRY_SECONDS: u64 = 15 * 60;

/// One fault of a peer. Only time clears it: a peer that could clear it by answering would alternate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// Whether the peer only failed to answer, as an honest one can.
    pub is_silence: bool,
    /// When it was recorded.
    pub unix_time: u64,
    /// How long it lasts.
    pub day_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// Learned over Noise, because the list lacks it or has a wrong one.
    pub signing_key: Option<SigningKey>,
    /// When the peer named a newer list and did not deliver it.
    pub list_failure_time: Option<u64>,
    pub sync_fault: Option<FaultRecord>,
    /// The peer did not answer a request about a payment. This has no effect on syncs.
    payment_fault: Option<FaultRecord>,
}

/// The records of the peers about which anything is known. It never changes the order of a draw.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMemory {
    records: BTreeMap<PublicKey, PeerRecord>,
    /// The keys that the monitors' marks excluded from the last sync. A send has no attestations of its own.
    // Formats 3 and 4 of the state have only `records`, so format 5 stores this apart.
    #[serde(skip)]
    pub(crate) excluded_keys: BTreeSet<PublicKey>,
}

/// A time far in the future has expired too: the clock was wrong when it was recorded.
fn is_within_days(recorded_time: u64, unix_time: u64, day_count: u8) -> bool {
    recorded_time.abs_diff(unix_time) < u64::from(day_count) * DAY_SECONDS
}

impl FaultRecord {
    fn is_current(&self, unix_time: u64) -> bool {
        is_within_days(self.unix_time, unix_time, self.day_count)
    }
}

/// A current fault is not extended. A fault is a repetition until a week after the last one expired.
fn update_fault(record: &mut Option<FaultRecord>, is_silence: bool, unix_time: u64) {
    if let Some(current) = record.as_mut().filter(|fault| fault.is_current(unix_time)) {
        return current.is_silence &= is_silence;
    }
    let previous = record.filter(|fault| {
        is_within_days(fault.unix_time, unix_time, fault.day_count.saturating_add(MAXIMUM_FAULT_DAYS))
    });
    let day_count = previous.map_or(1, |fault| fault.day_count.saturating_mul(2).min(MAXIMUM_FAULT_DAYS));
    *record = Some(FaultRecord { is_silence, unix_time, day_count });
}

impl PeerMemory {
    /// Adds the learned signing keys to `candidates`, which must be the whole list, and sets
    /// [`Candidate::is_remembered`] for those that a sync may skip.
    pub fn annotate_candidates(&self, candidates: &mut [Candidate], unix_time: u64) {
        let remembered = self.select_faulty_peers(candidates, unix_time, |_, record| [record.sync_fault]);
        for (index, candidate) in candidates.iter_mut().enumerate() {
            let learned_key = self.records.get(&candidate.key).and_then(|record| record.signing_key);
            candidate.signing_key = learned_key.or(candidate.signing_key);
            candidate.is_remembered = remembered.contains(&index);
        }
    }

    /// Records the faults, exclusions and signing keys in the `outcome` of a sync of `candidates`.
    pub fn record_outcome(&mut self, candidates: &[Candidate], outcome: &SyncOutcome, unix_time: u64) {
        if outcome.is_attested || outcome.result.is_ok() {
            self.excluded_keys = outcome.excluded_peers.iter().map(|peer| candidates[*peer].key).collect();
        }
        for report in &outcome.peers {
            let Candidate { key, signing_key, .. } = candidates[report.peer];
            if report.signing_key.is_some() && report.signing_key != signing_key {
                self.get_record(key).signing_key = report.signing_key;
            }
            if let Some(fault) = report.fault {
                self.record_sync_fault(key, fault, unix_time);
            }
        }
    }

    /// Returns the indexes of the `candidates` that recently failed in a call about payments, or in a sync
    /// unless `has_answered` holds for the index. Excluded peers count before all others.
    pub fn list_unreliable_peers(
        &self,
        candidates: &[Candidate],
        unix_time: u64,
        has_answered: impl Fn(usize) -> bool,
    ) -> BTreeSet<usize> {
        let is_excluded = |index: &usize| self.excluded_keys.contains(&candidates[*index].key);
        let faulty = self.select_faulty_peers(candidates, unix_time, |index, record| {
            [record.sync_fault.filter(|_| !has_answered(index)), record.payment_fault]
        });
        let excluded = (0..candidates.len()).filter(is_excluded);
        excluded
            .chain(faulty.into_iter().filter(|index| !is_excluded(index)))
            .take(candidates.len() * 2 / 5)
            .collect()
    }

    /// Returns the indexes of at most two fifths of `candidates`. Silence counts last, and otherwise the
    /// oldest faults count first, so that new ones cannot displace them.
    fn select_faulty_peers<const N: usize>(
        &self,
        candidates: &[Candidate],
        unix_time: u64,
        list_faults: impl Fn(usize, &PeerRecord) -> [Option<FaultRecord>; N],
    ) -> Vec<usize> {
        let rank_candidate = |(index, candidate): (usize, &Candidate)| {
            let mut faults = list_faults(index, self.records.get(&candidate.key)?).into_iter().flatten();
            let fault = faults.find(|fault| fault.is_current(unix_time))?;
            Some((fault.is_silence, fault.unix_time, candidate.key, index))
        };
        let ranked: BTreeSet<_> = candidates.iter().enumerate().filter_map(rank_candidate).collect();
        ranked.into_iter().take(candidates.len() * 2 / 5).map(|(.., index)| index).collect()
    }

    /// Returns the record of `key`, which is created if necessary.
    pub fn get_record(&mut self, key: PublicKey) -> &mut PeerRecord {
        self.records.entry(key).or_default()
    }

    /// Records that `key` had `fault` in a sync.
    pub fn record_sync_fault(&mut self, key: PublicKey, fault: PeerFault, unix_time: u64) {
        update_fault(&mut self.get_record(key).sync_fault, fault == PeerFault::Silence, unix_time);
    }

    /// Records that `key` did not answer a request about a payment.
    pub fn record_payment_fault(&mut self, key: PublicKey, unix_time: u64) {
        update_fault(&mut self.get_record(key).payment_fault, true, unix_time);
    }

    /// Returns whether `key` has failed to deliver a list within the last day.
    pub fn has_list_failure(&self, key: &PublicKey, unix_time: u64) -> bool {
        self.get_list_failure_time(key).is_some_and(|time| is_within_days(time, unix_time, 1))
    }

    /// Returns the time at which `key` last failed to deliver a list.
    pub fn get_list_failure_time(&self, key: &PublicKey) -> Option<u64> {
        self.records.get(key)?.list_failure_time
    }

    /// Returns whether a source that has failed to deliver a list can be asked again.
    pub fn is_list_retry_due(&self, unix_time: u64) -> bool {
        let mut times = self.records.values().filter_map(|record| record.list_failure_time);
        times.all(|time| time.abs_diff(unix_time) >= LIST_RETRY_SECONDS)
    }

    /// Records that `key` named a newer list and did not deliver it.
    pub fn record_list_failure(&mut self, key: PublicKey, unix_time: u64) {
        self.get_record(key).list_failure_time = Some(unix_time);
    }

    /// Drops the empty records, and those of keys that are no longer listed.
    pub fn prune_records(&mut self, is_listed: impl Fn(&PublicKey) -> bool) {
        self.records.retain(|key, record| *record != PeerRecord::default() && is_listed(key));
    }
}
