//! Whether the silence of an undrawn machine is the fault of the client or its link. The deadline of such a machine is shorter than
//! an ordinary outage, so it waits until another machine has answered a later hello.

use std::time::Duration;

use superblock_verifier::{Endpoint, RequestId};

use super::state::SyncState;
use crate::{
    requests::PlainRequest,
    scheduler::{Need, Priority, Scheduler},
};

/// The most outages after which a sync opens the requests again. A hostile machine can feign one by a late reply.
const OUTAGE_LIMIT: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct LinkCheck {
    hello_ids: Vec<RequestId>,
    asked_machines: Vec<Endpoint>,
    /// The link time and the run time of the first open hello.
    started_at: Duration,
    start_run_time: Duration,
    /// The link has worked after this time.
    confirmed_at: Duration,
    outage_count: u32,
}

/// Returns the machines whose answers can show that the link works.
fn list_witnesses(state: &SyncState) -> Vec<Endpoint> {
    let peers = state
        .evidence()
        .list_drawn_peers()
        .filter(|(_, peer)| peer.has_answered() && !state.reaches_only_websockets());
    let machines = state
        .table
        .list_answering_machines()
        .chain(peers.map(|(peer, _)| Endpoint { peer: peer.0, replica: 0 }));
    let is_witness = |endpoint: &Endpoint| {
        state.list_advisory_requests().all(|(_, other, _)| other != *endpoint)
            && !state.is_marked(*endpoint)
            && !state.is_refuted(*endpoint)
    };
    machines.filter(is_witness).collect()
}

impl LinkCheck {
    /// Takes the replies, for which any other answer of a witness can stand in. Returns whether the first came so late that the requests before it may have been lost.
    pub(super) fn has_ended_outage(&mut self, state: &mut SyncState) -> bool {
        let earliest_time = self.started_at + state.verifier.timeouts().round_trip().unwrap_or_default() / 2;
        let has_answered =
            |endpoint: &Endpoint| state.table.get_machine(*endpoint).answered_at >= Some(earliest_time);
        let are_all_open = self.hello_ids.iter().all(|id| state.table.entries().contains_key(id));
        if self.hello_ids.is_empty() || (are_all_open && !list_witnesses(state).iter().any(has_answered)) {
            return false;
        }
        self.cancel_hellos(state);
        self.confirmed_at = self.started_at;
        // A prompt reply refunds the time of a flood, which advances the link time by more than the reply has taken.
        let duration =
            state.now().saturating_sub(self.started_at).min(state.clock().run_time() - self.start_run_time);
        let is_outage = duration > state.table.get_retransmission_timeout();
        self.outage_count += u32::from(is_outage);
        is_outage && self.outage_count <= OUTAGE_LIMIT
    }

    /// Returns whether no hello from the link time `check_time` on has been answered yet, and sends those that are due.
    pub(super) fn send_hellos(
        &mut self,
        state: &mut SyncState,
        scheduler: &mut Scheduler,
        check_time: Option<Duration>,
    ) -> bool {
        let mut machines = if check_time.is_some() { list_witnesses(state) } else { Vec::new() };
        let check_time = check_time.filter(|time| *time > self.confirmed_at && !machines.is_empty());
        let Some(time) = check_time else {
            self.cancel_hellos(state);
            return false;
        };
        if self.hello_ids.is_empty() {
            if !scheduler.is_due(state.verifier.timeouts(), time) {
                return true;
            }
            (self.started_at, self.start_run_time) = (state.now(), state.clock().run_time());
        }
        machines.retain(|endpoint| {
            self.hello_ids.iter().all(|id| state.table.entries()[id].endpoint != *endpoint)
        });
        let next = machines.into_iter().min_by_key(|endpoint| {
            (
                state.get_machine(*endpoint).is_overdue,
                self.asked_machines.contains(endpoint),
                !state.table.has_idle_connection(*endpoint),
            )
        });
        let ids = self.hello_ids.clone();
        let need = Need { candidates: next.as_slice(), ..Need::new(&ids, Priority::Normal) };
        scheduler.serve_need(state, need, |state, endpoint| {
            let hello = PlainRequest::Hello { wait_limit: None, witnesses: Default::default() };
            let uses_datagrams = state.evidence().policy().uses_datagrams;
            self.asked_machines.push(endpoint);
            *self.hello_ids.push_mut(state.table.insert_plain(
                state.verifier.timeouts_mut(),
                endpoint,
                hello,
                uses_datagrams,
            ))
        });
        true
    }

    fn cancel_hellos(&mut self, state: &mut SyncState) {
        self.hello_ids.drain(..).for_each(|id| state.table.cancel(&mut state.verifier, id));
    }
}
