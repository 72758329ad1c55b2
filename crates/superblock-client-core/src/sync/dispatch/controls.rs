//! When and to whom the control requests go that the verifier's timeouts need. An omitted one only delays a timeout.

use std::{cmp::Reverse, time::Duration};

use superblock_verifier::{Endpoint, PeerIndex, RequestId};

use super::state::{Purpose, SyncState};
use crate::requests::Carrier;

/// The number of requests in each of the first steps without an answer. A later step, or one on a loaded network, has one.
const STEP_REQUEST_COUNTS: [usize; 3] = [1, 3, 8];
/// This step without an answer, and every eighth after it, also asks over Noise.
const STREAM_STEP: usize = 5;
/// After this many steps without an answer, their interval doubles three times.
const UNDOUBLED_STEP_COUNT: usize = 6;
/// Once unrequested bytes have stopped the clock for this long, prompt answers must show that they do not fill the link.
const FLOOD_DURATION: Duration = Duration::from_millis(500);
/// The interval of those requests while no peer has answered. Each can start a further flood.
const UNANSWERED_FLOOD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Controls {
    /// The unanswered ones, each with its run time.
    open_requests: Vec<(RequestId, Endpoint, Duration)>,
    /// The machine that has just answered promptly.
    prompt_machine: Option<Endpoint>,
    /// The position of the next other machine.
    machine_index: usize,
    /// The steps since the last answer, and the link time of the next one.
    step_count: usize,
    next_step_time: Duration,
    /// Whether one was still due after that answer, because answers take longer than their interval.
    is_lagging: bool,
    /// The run time of the last request during a flood.
    flood_request_time: Option<Duration>,
}

impl Controls {
    /// Sends the control requests that are due, with `has_checks` only those over Noise. Returns the time at which more are.
    ///
    /// On a loaded network, a timeout that permits no adoption gets none unless a slow tip `is_blocking` another.
    pub(super) fn send_requests(
        &mut self,
        state: &mut SyncState,
        has_checks: bool,
        is_blocking: bool,
    ) -> Duration {
        self.remove_ended_requests(state);
        self.test_flood(state);
        if state.reaches_only_websockets() {
            state.verifier.timeouts_mut().waive_controls();
        }
        let (timeouts, now) = (state.verifier.timeouts(), state.now());
        let [datagram_time, stream_time] = [Carrier::Datagram, Carrier::Stream].map(|carrier| {
            let controls = timeouts
                .list_due_controls(carrier)
                .filter(|control| control.permits_adoption || is_blocking || !state.may_be_loaded());
            controls.map(|control| control.get_send_time()).min().unwrap_or(Duration::MAX)
        });
        let datagram_time = if has_checks { Duration::MAX } else { datagram_time };
        let due_time = datagram_time.min(stream_time);
        if now < due_time {
            (self.step_count, self.next_step_time, self.is_lagging) = (0, Duration::ZERO, false);
            self.machine_index *= usize::from(self.flood_request_time.is_some());
            return due_time;
        } else if now < self.next_step_time {
            return self.next_step_time;
        }
        let burst_count = STEP_REQUEST_COUNTS
            .get(self.step_count)
            .copied()
            .filter(|_| !state.may_be_loaded() && !self.is_lagging);
        let carrier = if datagram_time <= now { Carrier::Datagram } else { Carrier::Stream };
        self.send_step(state, &list_machines(state, carrier), carrier, burst_count.unwrap_or(1));
        self.step_count += 1;
        // The link may have begun to filter datagrams.
        if carrier == Carrier::Datagram && (stream_time <= now || self.step_count % 8 == STREAM_STEP) {
            self.send_step(state, &list_machines(state, Carrier::Stream), Carrier::Stream, 1);
        }
        let timeout = state.table.get_retransmission_timeout() - state.table.get_spread_allowance();
        let interval = match self.step_count < STEP_REQUEST_COUNTS.len() && !self.is_lagging {
            true => timeout,
            false => {
                let doubling_count = self.step_count.saturating_sub(UNDOUBLED_STEP_COUNT).min(3);
                (state.evidence().policy().claim_timeout / 4).saturating_mul(1 << doubling_count)
            }
        };
        self.next_step_time = now.saturating_add(interval.max(timeout));
        self.next_step_time
    }

    fn test_flood(&mut self, state: &mut SyncState) {
        let run_time = state.clock().run_time();
        let threshold = if self.flood_request_time.is_some() { FLOOD_DURATION / 20 } else { FLOOD_DURATION };
        if state.clock().refundable_duration() < threshold || !state.evidence().policy().uses_datagrams {
            return;
        }
        let (mut machines, mut interval) =
            (list_machines(state, Carrier::Datagram), state.get_hedge_delay() / 4);
        // The stopped clock repeats no request, and the only one to an honest peer may have been lost.
        if machines.is_empty() && state.is_flooded() {
            let peers = state.evidence().list_drawn_peers().filter(|(index, peer)| {
                peer.is_asked && peer.wrong_reply.is_none() && state.evidence().uses_datagrams(*index)
            });
            machines.extend(peers.flat_map(|(index, _)| state.list_machines(index)));
            interval = UNANSWERED_FLOOD_INTERVAL;
        }
        if self.flood_request_time.is_none_or(|time| time + interval <= run_time) {
            self.flood_request_time = Some(run_time);
            self.send_step(state, &machines, Carrier::Datagram, 1);
        }
    }

    /// Asks `count` of the `machines`: the last prompt one, and then the others in turn.
    fn send_step(&mut self, state: &mut SyncState, machines: &[Endpoint], carrier: Carrier, count: usize) {
        let prompt_machine = self.prompt_machine.take().filter(|endpoint| machines.contains(endpoint));
        let others = machines.iter().copied().cycle().skip(self.machine_index);
        for endpoint in prompt_machine.into_iter().chain(others).take(count.min(machines.len())) {
            self.machine_index += usize::from(Some(endpoint) != prompt_machine);
            let id = state.open_claim_request(endpoint, Purpose::Control);
            self.open_requests.push((id, endpoint, state.clock().run_time()));
            state.table.send(&mut state.verifier, id, carrier);
        }
    }

    /// Notes a prompt answer, and cancels the requests that a later answer has replaced or that are a window old.
    fn remove_ended_requests(&mut self, state: &mut SyncState) {
        let (run_time, timeout) = (state.clock().run_time(), state.evidence().policy().claim_timeout);
        let ended = self.open_requests.extract_if(.., |(id, ..)| !state.table.entries().contains_key(id));
        let last_answer = ended.last();
        if last_answer.is_some() {
            (self.step_count, self.is_lagging) = (0, true);
            self.next_step_time = self.next_step_time.min(state.now().saturating_add(timeout / 4));
        }
        if let Some((_, endpoint, time)) = last_answer
            && run_time - time < state.table.get_retransmission_timeout() - state.table.get_spread_allowance()
        {
            self.prompt_machine = Some(endpoint);
        }
        let is_obsolete = |(id, _, time): &mut (RequestId, Endpoint, Duration)| {
            run_time - *time > timeout || last_answer.is_some_and(|(answered_id, ..)| *id < answered_id)
        };
        for (id, ..) in self.open_requests.extract_if(.., is_obsolete) {
            state.cancel_requests(|_, other, _| other == id);
        }
    }
}

/// Returns the machines of the unrefuted peers that have answered. Those with the most common tip come first, because another
/// can answer with one more false claim. One that has changed its claim twice is left out if possible.
pub(super) fn list_machines(state: &SyncState, carrier: Carrier) -> Vec<Endpoint> {
    let evidence = state.evidence();
    let peers = evidence.list_drawn_peers().filter(|(index, peer)| {
        peer.has_answered()
            && peer.wrong_reply.is_none()
            && (carrier == Carrier::Stream || evidence.uses_datagrams(*index))
    });
    let mut machines = Vec::from_iter(peers.flat_map(|(index, _)| state.list_machines(index)));
    let list_claims = |endpoint: &Endpoint| evidence.list_peer_claims(PeerIndex(endpoint.peer));
    if machines.iter().any(|endpoint| list_claims(endpoint).count() <= 2) {
        machines.retain(|endpoint| list_claims(endpoint).count() <= 2);
    }
    machines.sort_by_cached_key(|endpoint| {
        let claimant_count = list_claims(endpoint).map(|claim| evidence.list_claims(claim.tip).count()).min();
        let is_connected = carrier == Carrier::Stream && state.table.has_idle_connection(*endpoint);
        let machine = state.table.get_machine(*endpoint);
        (
            state.get_machine(*endpoint).is_slow,
            !is_connected,
            Reverse(claimant_count),
            machine.is_busy,
            Reverse(machine.answered_at),
        )
    });
    machines
}
