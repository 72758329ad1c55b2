//! Runs the core's queries on the sockets of a session.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::HeardMachine;
use superblock_wire::{EntryAddress, PeerAddress, PublicKey, Roles};

use super::{Flag, NetworkMonitor, Platform, Progress, Session, Wallet};
use crate::{
    TrafficBudget,
    peers::PeerMemory,
    query::{QueryHandler, QueryMachine, QueryOutcome, QueryPeers, QuerySetup, Suspended},
    state::State,
    sync::{Endpoint, PeerReport, SyncMachine, Transport, WebSocketUse},
};

pub(super) struct Queries<'a, P: Platform> {
    pub(super) client: &'a Wallet<P>,
    pub(super) session: &'a mut P::Session,
    interruption: &'a Flag,
    /// The finished sync of `session`, which takes the claims in the answers.
    pub(super) sync: Option<&'a mut SyncMachine>,
    /// A clock reading.
    pub(super) deadline: Duration,
    /// The time and the round trips that the queries have taken.
    pub(super) duration: Duration,
    pub(super) round_trip_count: usize,
    pub(super) queued_duration: Duration,
    /// How the peers can be reached.
    pub(super) transport: Transport,
    websocket_use: WebSocketUse,
    /// Unless it is empty, the call has reached no peer, and these WebSocket entries get its queries.
    pub(super) entries: Vec<Endpoint>,
    /// The last event that the call has reported.
    pub(super) progress: Progress,
    /// The peers that delayed a query in this call.
    pub(super) slow_keys: BTreeSet<PublicKey>,
    /// The machines that have answered the last update of the list.
    pub(super) list_sources: Vec<HeardMachine>,
}

impl<'a, P: Platform> Queries<'a, P> {
    pub(super) fn new(
        client: &'a Wallet<P>,
        session: &'a mut P::Session,
        deadline: Duration,
        interruption: &'a Flag,
    ) -> Self {
        Self {
            client,
            session,
            interruption,
            sync: None,
            deadline,
            duration: Duration::ZERO,
            round_trip_count: 0,
            queued_duration: Duration::ZERO,
            transport: client.platform.select_transport(client.options.sync.transport),
            websocket_use: client.options.sync.websocket_use,
            entries: Vec::new(),
            progress: Progress::default(),
            slow_keys: BTreeSet::new(),
            list_sources: Vec::new(),
        }
    }

    /// Starts with the carrier that `state` remembers.
    pub(super) fn with_state(self, state: &State) -> Self {
        let is_blocked = state.is_udp_blocked && self.transport == Transport::Datagrams;
        let transport = if is_blocked { Transport::Streams } else { self.transport };
        Self { transport, websocket_use: state.select_websocket_use(self.websocket_use), ..self }
    }

    /// Returns the peers for the queries after a sync with `reports`. With monitors, the draw cannot continue.
    pub(super) fn select_peers(&self, reports: &'a [PeerReport], memory: &PeerMemory) -> QueryPeers<'a> {
        let has_answered = |peer| {
            reports.iter().any(|report| report.peer == peer && report.tip.is_some() && report.fault.is_none())
        };
        let (list, unix_time) = (self.session.build_candidate_list(), self.client.get_unix_time());
        QueryPeers {
            options: &self.client.options.sync,
            reports,
            eligible_peers: match list.monitors.is_empty() {
                true => (0..list.peers.len()).collect(),
                false => reports.iter().map(|report| report.peer).collect(),
            },
            unreliable_peers: memory.list_unreliable_peers(&list.peers, unix_time, has_answered),
            listed_entry: None,
        }
    }

    pub(super) fn record_slow_peers(&self, memory: &mut PeerMemory) {
        self.slow_keys.iter().for_each(|key| memory.record_payment_fault(*key, self.client.get_unix_time()));
    }

    pub(super) async fn run_handler(
        &mut self,
        handler: &mut (dyn QueryHandler + Send + Sync),
    ) -> Result<QueryOutcome, Suspended> {
        let start = self.client.get_time();
        let setup = QuerySetup {
            candidates: self.session.list_candidates(),
            websocket_entries: self.session.build_candidate_list().get_websocket_indexes(),
            websocket_use: self.websocket_use,
            entries: self.entries.clone(),
            timer_resolution: self.client.options.sync.timer_resolution,
            deadline: self.deadline.saturating_sub(start),
            transport: self.transport,
            budget: self.session.get_budget().clone_at(start),
            seed: self.client.platform.draw_seed(),
        };
        let monitor = self.session.create_monitor();
        let on_wait = |wait| {
            monitor.record_answer();
            self.client.report_progress(Progress { expected_wait: Some(wait), ..self.progress });
        };
        let machine = QueryMachine::new(setup, handler, self.sync.as_deref_mut(), &on_wait);
        let outcome = self.session.run_machine(machine, self.interruption).await?;
        self.entries.clone_from(&outcome.entries);
        self.round_trip_count += outcome.round_trip_count;
        self.queued_duration += outcome.queued_duration;
        self.duration += self.client.get_time().saturating_sub(start);
        self.slow_keys.extend(outcome.slow_peers.iter().map(|peer| self.session.get_key(*peer)));
        Ok(outcome)
    }
}

impl<P: Platform> Wallet<P> {
    pub(super) fn create_session(&self, peers: &[PeerAddress], entries: Vec<EntryAddress>) -> P::Session {
        let roles = Roles { entries, ..Roles::default() };
        self.platform.create_session(&self.network.consensus, peers, &roles, TrafficBudget::default())
    }
}
