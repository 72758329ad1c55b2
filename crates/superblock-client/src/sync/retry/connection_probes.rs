//! Requests that show whether the phone's network filters UDP, which looks like congestion.
//!
//! Connections cost an overloaded node many packets. So machines on a lighter chain are first asked by datagram, and if they
//! answer, the network filters nothing.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::IteratorRandom;
use superblock_verifier::{Endpoint, RequestId};

use crate::{
    requests::Carrier,
    sync::state::{Purpose, SyncState},
};

/// The backoff counts at which a series of connections starts.
const BACKOFF_COUNTS: [u32; 2] = [2, 4];
/// This many prompt answers in a row show that a carrier loses little.
const ANSWER_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct ConnectionProbes {
    /// The unanswered one, with its carrier and its start time.
    open_probe: Option<(RequestId, Carrier, Duration)>,
    /// The answers since the last failure.
    answer_count: usize,
    has_lost_datagram: bool,
    /// The index in [`BACKOFF_COUNTS`].
    series_index: usize,
}

impl ConnectionProbes {
    /// Asks a machine for its claim if that is due. Returns the time at which more is due.
    pub(super) fn send_probe(
        &mut self,
        state: &mut SyncState,
        backoff_count: u32,
        credible_machines: &BTreeSet<Endpoint>,
    ) -> Duration {
        if let Some(time) = self.update_open_probe(state) {
            return time;
        }
        if !state.is_congested
            || BACKOFF_COUNTS.get(self.series_index).is_none_or(|count| backoff_count < *count)
        {
            return Duration::MAX;
        }
        let others = state
            .table
            .list_datagram_sources()
            .filter(|endpoint| !self.has_lost_datagram && !credible_machines.contains(endpoint));
        let (endpoint, carrier) = match others.choose(&mut state.generator) {
            Some(endpoint) => (Some(endpoint), Carrier::Datagram),
            None => (credible_machines.iter().copied().choose(&mut state.generator), Carrier::Stream),
        };
        let Some(endpoint) = endpoint else { return Duration::MAX };
        if carrier == Carrier::Stream {
            state.table.close_idle_connections(endpoint);
            self.answer_count *= usize::from(std::mem::replace(&mut self.has_lost_datagram, true));
        }
        let id = state.open_claim_request(endpoint, Purpose::Probe);
        state.table.send(&mut state.verifier, id, carrier);
        self.open_probe = Some((id, carrier, state.now()));
        state.now() + state.table.get_retransmission_timeout()
    }

    /// Records an answer, or cancels a probe before it repeats a packet often. Returns the time until which no other is sent.
    fn update_open_probe(&mut self, state: &mut SyncState) -> Option<Duration> {
        let (id, carrier, start_time) = self.open_probe?;
        if let Some(entry) = state.table.entries().get(&id) {
            let deadline =
                start_time + state.table.get_retransmission_timeout() * (1 + u32::from(entry.is_connected()));
            if state.now() < deadline {
                return Some(deadline);
            }
            state.cancel_requests(|_, other, _| other == id);
            (self.answer_count, self.has_lost_datagram) = (0, true);
            self.series_index += usize::from(carrier == Carrier::Stream);
        } else {
            self.answer_count += 1;
        }
        self.open_probe = None;
        (self.answer_count >= ANSWER_COUNT).then(|| {
            (self.series_index, self.answer_count) = (self.series_index + 1, 0);
            state.is_congestion_excluded |= carrier == Carrier::Stream;
            state.now()
        })
    }
}
