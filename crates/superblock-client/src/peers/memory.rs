//! What earlier syncs found out about each peer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use superblock_wire::{PublicKey, SigningKey};

use crate::sync::{Candidate, PeerOutcome, PeerReport};

const DAY_SECONDS: u64 = 24 * 60 * 60;
const WRONG_REPLY_EXPIRY_SECONDS: u64 = 7 * DAY_SECONDS;
const LIST_FAILURE_EXPIRY_SECONDS: u64 = DAY_SECONDS;
/// The backoff doubles with each repeated fault, up to the maximum.
const FIRST_BACKOFF_SECONDS: u64 = 7 * DAY_SECONDS;
const MAXIMUM_BACKOFF_SECONDS: u64 = 28 * DAY_SECONDS;

/// A peer was silent or overruled in a verified sync. Times are Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fault {
    is_overruled: bool,
    time: u64,
    backoff_seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct PeerRecord {
    /// Learned over Noise, because the list lacks it or has a wrong one.
    signing_key: Option<SigningKey>,
    wrong_reply_time: Option<u64>,
    /// When the peer named a newer list and did not deliver it.
    list_failure_time: Option<u64>,
    fault: Option<Fault>,
}

/// The records of the peers about which anything is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PeerMemory(BTreeMap<PublicKey, PeerRecord>);

/// A time far in the future has expired too: the clock was wrong when it was recorded.
fn is_recent(time: Option<u64>, unix_time: u64, expiry_seconds: u64) -> bool {
    time.is_some_and(|time| time.abs_diff(unix_time) < expiry_seconds)
}

impl Fault {
    fn is_current(&self, unix_time: u64) -> bool {
        is_recent(Some(self.time), unix_time, self.backoff_seconds)
    }
}

impl PeerMemory {
    pub(crate) fn has_wrong_reply(&self, key: &PublicKey, unix_time: u64) -> bool {
        is_recent(
            self.0.get(key).and_then(|record| record.wrong_reply_time),
            unix_time,
            WRONG_REPLY_EXPIRY_SECONDS,
        )
    }

    pub(crate) fn has_list_failure(&self, key: &PublicKey, unix_time: u64) -> bool {
        let time = self.0.get(key).and_then(|record| record.list_failure_time);
        is_recent(time, unix_time, LIST_FAILURE_EXPIRY_SECONDS)
    }

    /// Adds the learned signing keys to `candidates`, which are the whole list, and marks those that
    /// nobody waits for: at most two fifths of the list, and at most a quarter for silence. The oldest
    /// faults count first, so that new ones cannot displace them.
    pub(crate) fn annotate_candidates(&self, candidates: &mut [Candidate], unix_time: u64) {
        let (mut free_count, mut free_silent_count) = (candidates.len() * 2 / 5, candidates.len() / 4);
        let mut faulty = Vec::new();
        for candidate in candidates {
            let Some(record) = self.0.get(&candidate.key) else { continue };
            candidate.signing_key = record.signing_key.or(candidate.signing_key);
            faulty.extend(
                record.fault.filter(|fault| fault.is_current(unix_time)).map(|fault| (fault, candidate)),
            );
        }
        faulty.sort_by_key(|(fault, candidate)| (!fault.is_overruled, fault.time, candidate.key));
        for (fault, candidate) in faulty {
            candidate.is_remembered = free_count > 0 && (fault.is_overruled || free_silent_count > 0);
            if candidate.is_remembered {
                free_count -= 1;
                free_silent_count -= usize::from(!fault.is_overruled);
            }
        }
    }

    /// Records the part of `candidate` in a sync. Unless that `is_verified`, silence may be the fault of
    /// the phone's own network, and a claim may yet be true.
    pub(crate) fn record_report(
        &mut self,
        candidate: &Candidate,
        report: &PeerReport,
        is_verified: bool,
        unix_time: u64,
    ) {
        if report.outcome == PeerOutcome::WrongReply {
            self.record_wrong_reply(candidate.key, unix_time);
        }
        let record = self.0.entry(candidate.key).or_default();
        if report.signing_key.is_some() && report.signing_key != candidate.signing_key {
            record.signing_key = report.signing_key;
        }
        let is_faulty =
            report.is_overruled || (report.outcome == PeerOutcome::Silent && report.tip.is_none());
        if !is_verified {
            return;
        }
        if !is_faulty {
            record.fault = None;
        } else if record.fault.is_none_or(|fault| !fault.is_current(unix_time)) {
            let backoff_seconds = (record.fault).map_or(FIRST_BACKOFF_SECONDS, |fault| {
                (2 * fault.backoff_seconds).min(MAXIMUM_BACKOFF_SECONDS)
            });
            record.fault =
                Some(Fault { is_overruled: report.is_overruled, time: unix_time, backoff_seconds });
        }
    }

    pub(crate) fn record_wrong_reply(&mut self, key: PublicKey, unix_time: u64) {
        self.0.entry(key).or_default().wrong_reply_time = Some(unix_time);
    }

    pub(crate) fn record_list_failure(&mut self, key: PublicKey, unix_time: u64) {
        self.0.entry(key).or_default().list_failure_time = Some(unix_time);
    }

    /// Drops the empty records, and those of keys that are no longer listed.
    pub(crate) fn prune_records(&mut self, is_listed: impl Fn(&PublicKey) -> bool) {
        self.0.retain(|key, record| *record != PeerRecord::default() && is_listed(key));
    }
}
