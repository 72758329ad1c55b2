//! Which entries are asked for attestations, and when. All times are run times.
//!
//! Entries are asked in *steps*. The next step follows once the requests of the last have ended or are late.

use std::time::Duration;

use rand::{Rng, rngs::StdRng, seq::SliceRandom};
use superblock_verifier::{Endpoint, PeerIndex};

use super::exchanges::{Exchanges, Stage};
use crate::{
    requests::Carrier,
    sync::{CandidateList, state::SyncState},
};

/// The entries of the first steps. Once all have had their time, a missing attestation no longer delays the draw.
const FIRST_STEP_SIZES: [usize; 3] = [1, 3, 4];
/// The listed entries that are asked before the peers.
const LISTED_ENTRY_LIMIT: usize = 3;
/// The entries of each later step. Its delay doubles up to [`MAXIMUM_BACKOFF_EXPONENT`] times.
const LATER_STEP_SIZE: usize = 2;
const MAXIMUM_BACKOFF_EXPONENT: usize = 4;
/// The entries that are asked for a newer list.
const LIST_SOURCE_COUNT: usize = 3;

#[derive(Debug)]
pub(super) struct AttestationFetch {
    /// A random machine of each listed entry and then of each peer, both in random order. A hostile node can always be
    /// the fastest, so speed never counts.
    entries: Vec<Endpoint>,
    listed_entry_count: usize,
    position: usize,
    step_count: usize,
    /// The index of the last step's first exchange, and the earliest time of the next step.
    step_start: usize,
    backoff_end: Duration,
    /// The step in which attestations were first requested by datagram.
    first_request_step: Option<usize>,
    /// Whether any entry had replied at the last call.
    is_online: bool,
}

/// Returns the time that a request gets beyond a round trip: 300 ms by default, and more behind a proxy.
fn get_hedge_delay(state: &SyncState) -> Duration {
    (state.evidence().policy().claim_timeout / 40 * 3)
        .clamp(Duration::from_millis(1), Duration::from_secs(60))
}

impl AttestationFetch {
    pub(super) fn new(list: &CandidateList, generator: &mut StdRng) -> Self {
        let groups = [(list.peers.len() + list.monitors.len(), &list.entries), (0, &list.peers)];
        let entries = groups.into_iter().flat_map(|(first_index, candidates)| {
            let mut endpoints = Vec::from_iter((first_index..).zip(candidates).map(|(peer, candidate)| {
                Endpoint { peer, replica: generator.random_range(0..candidate.replica_count.max(1)) }
            }));
            endpoints.shuffle(generator);
            // The peers follow within the first steps, even if every listed entry is hostile.
            endpoints.truncate(if first_index > 0 { LISTED_ENTRY_LIMIT } else { usize::MAX });
            endpoints
        });
        let entries = Vec::from_iter(entries);
        let listed_entry_count = entries.len() - list.peers.len();
        Self {
            entries,
            listed_entry_count,
            position: 0,
            step_count: 0,
            step_start: 0,
            backoff_end: Duration::ZERO,
            first_request_step: None,
            is_online: false,
        }
    }

    /// Returns the next entry that no majority has marked, or any if all are.
    fn select_entry(&mut self, state: &SyncState) -> Option<Endpoint> {
        let count = self.entries.len();
        let is_unmarked = |position: &usize| {
            let index = position % count;
            index < self.listed_entry_count
                || !state.evidence().is_marked(PeerIndex(self.entries[index].peer))
        };
        let position = (self.position..self.position + count).find(is_unmarked).unwrap_or(self.position);
        self.position = position + 1;
        Some(self.entries[position.checked_rem(count)?])
    }

    /// Returns the time at which the requests of the last step have all ended or are late.
    fn find_step_end(&self, state: &SyncState, exchanges: &Exchanges) -> Duration {
        let timeout = exchanges.round_trip.unwrap_or_default() + get_hedge_delay(state);
        let times = exchanges.items.iter().enumerate().filter_map(|(index, exchange)| match exchange.stage {
            Stage::Greeting if index >= self.step_start => Some(exchange.sent_at + get_hedge_delay(state)),
            Stage::Receiving(..) | Stage::Streaming(_, Some(_)) => Some(exchange.sent_at + timeout),
            _ => None,
        });
        times.max().unwrap_or_default()
    }

    /// Returns the time of the draw if no further attestation arrives. A draw without the marks can cost the whole sync, so the
    /// time in which no entry replies does not count, up to a quarter of the deadline.
    pub(super) fn find_draw_time(&self, state: &SyncState, exchanges: &Exchanges) -> Duration {
        let (evidence, round_trip) = (state.evidence(), exchanges.round_trip.unwrap_or_default());
        let claim_timeout = evidence.policy().claim_timeout;
        let latest_start = (state.options.deadline / 4).min(claim_timeout.saturating_mul(3));
        let start = exchanges.online_since.map_or(latest_start, |time| time.min(latest_start));
        let limit = start.saturating_add((claim_timeout / 2).max(4 * round_trip));
        let has_asked_all = self.step_count >= FIRST_STEP_SIZES.len();
        if !evidence.lacks_attestations()
            || (has_asked_all && exchanges.items.iter().all(|own| own.is_finished()))
        {
            Duration::ZERO
        } else if has_asked_all && evidence.is_attested() {
            self.find_step_end(state, exchanges).min(limit)
        } else {
            limit
        }
    }

    /// Sends what is due. Returns the time at which more is due.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, exchanges: &mut Exchanges) -> Duration {
        let now = state.clock().run_time();
        // The steps without any reply have shown nothing about the entries.
        if exchanges.online_since.is_some() && !std::mem::replace(&mut self.is_online, true) {
            (self.step_count, self.backoff_end) = (self.step_count.min(1), Duration::ZERO);
        }
        // On a slow link, many hellos are answered. Only one of those entries is asked, until it has failed or is late.
        for exchange in exchanges.items.iter_mut().filter(|own| matches!(own.stage, Stage::Greeted(_))) {
            if self.first_request_step.is_none_or(|step| step < self.step_count) {
                self.first_request_step.get_or_insert(self.step_count);
                exchange.request_attestations(state);
            }
        }
        let due_time = self.find_step_end(state, exchanges).max(self.backoff_end);
        if now < due_time {
            return due_time;
        }
        exchanges.close_connections(state, now.saturating_sub(state.evidence().policy().claim_timeout));
        let size = FIRST_STEP_SIZES.get(self.step_count).copied().unwrap_or(LATER_STEP_SIZE);
        (self.step_count, self.step_start) = (self.step_count + 1, exchanges.items.len());
        for index in 0..size.min(self.entries.len()) {
            let carrier = self.select_carrier(state, exchanges, index);
            if let Some(endpoint) = self.select_entry(state) {
                exchanges.contact_entry(state, endpoint, carrier);
            }
        }
        if let Some(exponent) = self.step_count.checked_sub(FIRST_STEP_SIZES.len()) {
            let delay = get_hedge_delay(state) * (1 << exponent.min(MAXIMUM_BACKOFF_EXPONENT));
            self.backoff_end = now + delay.mul_f64(state.generator.random_range(1.0..1.5));
        }
        self.send_requests(state, exchanges)
    }

    /// From the last of the first steps on, every third request takes the other carrier, until the usual one has
    /// brought an answer. While only the other one has had replies, all requests take it.
    fn select_carrier(&self, state: &SyncState, exchanges: &Exchanges, index: usize) -> Carrier {
        let (usual, other) = match (state.evidence().policy().uses_datagrams, state.options.defers_datagrams)
        {
            (true, _) => (Carrier::Datagram, Carrier::Stream),
            (false, true) => (Carrier::Stream, Carrier::Datagram),
            (false, false) => return Carrier::Stream,
        };
        let has_answer =
            exchanges.items.iter().any(|own| own.carrier == usual && matches!(own.stage, Stage::Answered));
        if exchanges.has_replies_only_by(other)
            || (self.step_count >= FIRST_STEP_SIZES.len() && index.is_multiple_of(3) && !has_answer)
        {
            other
        } else {
            usual
        }
    }

    /// Returns the entries to ask for a newer list: one that has answered, and further ones.
    pub(super) fn select_list_sources(&mut self, state: &SyncState, exchanges: &Exchanges) -> Vec<Endpoint> {
        let answered = exchanges.items.iter().find(|own| matches!(own.stage, Stage::Answered));
        let further = std::iter::from_fn(|| self.select_entry(state));
        let mut sources = Vec::from_iter(
            answered.map(|own| own.endpoint).into_iter().chain(further).take(LIST_SOURCE_COUNT),
        );
        sources.sort_unstable();
        sources.dedup();
        sources
    }
}
