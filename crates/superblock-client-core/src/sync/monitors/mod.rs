//! The part of a sync that concerns monitors: attestations before the draw and after it, and complaints.
//!
//! These requests go to nodes that need not be drawn. No timeout of theirs counts against anyone, and the
//! verifier validates each attestation.

mod attestations;
mod complaints;
mod exchanges;

use std::time::Duration;

use superblock_verifier::Endpoint;

use self::{attestations::AttestationFetch, complaints::Complaints, exchanges::Exchanges};
use super::{CandidateList, ConnectionId, Input, plan::Plan, state::SyncState};
use crate::requests::Carrier;

/// The step before the draw has ended.
pub(super) enum Preparation {
    Draw,
    /// A majority of the monitors has a newer list, with this version.
    NewerList(u64, Vec<Endpoint>),
}

#[derive(Debug)]
pub(super) struct MonitorClient {
    exchanges: Exchanges,
    fetch: AttestationFetch,
    complaints: Complaints,
    list_version: Option<u64>,
    pub(super) is_draw_pending: bool,
}

impl MonitorClient {
    /// Returns `None` for a list without monitors.
    pub(super) fn new(list: &CandidateList, state: &mut SyncState) -> Option<Self> {
        (!list.monitors.is_empty()).then(|| Self {
            exchanges: Exchanges::default(),
            fetch: AttestationFetch::new(list, &mut state.generator),
            complaints: Complaints::new(list),
            list_version: list.version,
            is_draw_pending: true,
        })
    }

    /// Takes `input` if it belongs to one of its own requests, or concerns a node that is no peer. Returns whether it has.
    pub(super) fn take_input(&mut self, state: &mut SyncState, input: &Input<'_>) -> bool {
        let is_own = self.exchanges.handle_input(state, input);
        is_own || input.get_peer().is_some_and(|peer| peer >= state.evidence().peers().len())
    }

    pub(super) fn get_read_limit(&self, connection: ConnectionId) -> Option<usize> {
        self.exchanges.get_read_limit(connection)
    }

    /// Asks for attestations until the draw is due. Until then, the error is the run time at which more is due.
    pub(super) fn prepare_draw(&mut self, state: &mut SyncState) -> Result<Preparation, Duration> {
        let draw_time = self.fetch.find_draw_time(state, &self.exchanges);
        if state.clock().run_time() < draw_time {
            let due_time = self.fetch.send_requests(state, &mut self.exchanges);
            return Err(due_time.min(self.fetch.find_draw_time(state, &self.exchanges)));
        }
        let version = state.evidence().find_attested_list_version();
        if self.list_version.is_some_and(|own| own < version) {
            return Ok(Preparation::NewerList(
                version,
                self.fetch.select_list_sources(state, &self.exchanges),
            ));
        }
        self.is_draw_pending = false;
        state.table.record_round_trip_count(self.exchanges.count_round_trips());
        state.options.has_used_datagrams &= !self.exchanges.has_replies_only_by(Carrier::Stream);
        state.verifier.exclude_marked_peers();
        let further_count = state.evidence().policy().peer_count - state.options.peer_count;
        if state.options.direct_peer_count >= state.options.peer_count {
            state.options.direct_peer_count = state.options.direct_peer_count.saturating_add(further_count);
        }
        state.options.peer_count += further_count;
        Ok(Preparation::Draw)
    }

    /// Sends what is due after the draw. Returns the run time at which more is due.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, plan: &Plan) -> Duration {
        let complaint_time = self.complaints.send_complaints(state, plan, &mut self.exchanges);
        match plan.needs_attestations || !state.evidence().is_attested() {
            true => self.fetch.send_requests(state, &mut self.exchanges).min(complaint_time),
            false => complaint_time,
        }
    }

    pub(super) fn close_connections(&mut self, state: &mut SyncState) {
        self.exchanges.close_connections(state, Duration::MAX);
    }
}
