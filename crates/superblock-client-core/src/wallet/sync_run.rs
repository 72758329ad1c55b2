//! One sync of a wallet: the draw before it, and what the state learns from it.

use std::{sync::atomic::Ordering, time::Duration};

use futures_lite::future::or;
use rand::{SeedableRng, rngs::StdRng};
use superblock_wire::{
    PeerList,
    datagram::{DatagramRequest, Tag},
};

use super::{
    Flag, Platform, Progress, Session, Wallet,
    evidence::CallEvidence,
    progress::{ListFallback, OutageWatch, ProgressMachine},
    queries::Queries,
};
use crate::{
    Allowance, Traffic, TrafficBudget,
    query::{ListTrigger, QUERY_TIMEOUT},
    state::State,
    sync::{CandidateList, Endpoint, SyncOptions, SyncOutcome, Transport, UndecidedReason},
};

/// The peers that get a datagram while UDP is believed to be blocked.
const UDP_PROBE_COUNT: usize = 2;

/// A reply to these shows that the phone has left the network that blocked UDP.
fn send_udp_probes(session: &mut impl Session, peer_count: usize) {
    let datagram = DatagramRequest::Claim { tag: Tag::default(), nonce: [0; 16], stripe: None }.encode();
    for peer in 0..UDP_PROBE_COUNT.min(peer_count) {
        let endpoint = Endpoint { peer, replica: 0 };
        if session.get_budget().deduct_traffic(Allowance::Sync, Traffic::from_datagrams(1)) {
            session.send_datagram(endpoint, datagram.clone());
        }
    }
}

/// What the attempts of one call share.
#[derive(Default)]
pub(super) struct CallContext {
    pub(super) evidence: CallEvidence,
    pub(super) budget: TrafficBudget,
    /// Whether a claim has restarted an attempt with resends. Further resends would bring further claims, and use up the time.
    pub(super) skips_resends: bool,
    /// Whether the call has asked for a newer list before its draw. If that fails, it draws from its own.
    pub(super) has_requested_list: bool,
}

/// A sync with its sockets. Its machine is in the call's evidence.
pub(super) struct SyncRun<P: Platform> {
    pub(super) session: P::Session,
    pub(super) interruption: Flag,
    pub(super) list: PeerList,
    pub(super) candidates: CandidateList,
    /// Whether any datagram has been answered, such as a probe.
    has_reply: bool,
    /// A clock reading.
    pub(super) started_at: Duration,
}

impl<P: Platform> Wallet<P> {
    /// Creates a sync with the nodes of `list` that ends at the clock reading `deadline`.
    pub(super) fn start_sync(
        &self,
        list: PeerList,
        state: &State,
        CallContext { evidence, budget, has_requested_list, .. }: &mut CallContext,
        deadline: Duration,
        outage_watch: Option<&OutageWatch>,
    ) -> SyncRun<P> {
        let unix_time = self.get_unix_time();
        let ((drawn, inheritance), roles) =
            (evidence.draw_peers(&list, &mut StdRng::from_seed(self.platform.draw_seed())), &list.roles);
        let additional_peer_count = evidence.additional_peer_count;
        let mut session =
            self.platform.create_session(&self.network.consensus, &drawn, roles, budget.clone());
        let mut candidate_list = session.build_candidate_list();
        // With monitors, the list has every signing key, and no peer is skipped.
        if roles.monitors.is_empty() {
            state.peer_memory.annotate_candidates(&mut candidate_list.peers, unix_time);
        }
        // An entry's word is not worth a round trip soon after a download has failed.
        let accepts_newer_list = !*has_requested_list
            && (!roles.monitors.is_empty() || state.peer_memory.is_list_retry_due(unix_time));
        candidate_list.version =
            self.get_list_rules().find_presumed_version(state).filter(|_| accepts_newer_list);
        candidate_list.is_shuffled = true;
        let candidates = candidate_list.clone();
        for candidate in &mut candidate_list.entries {
            let mut machines = roles
                .entries
                .iter()
                .filter(|entry| entry.node.key == candidate.key && entry.websocket.is_none());
            candidate.is_remembered =
                outage_watch.is_some_and(|watch| machines.all(|entry| watch.failed_machines.contains(entry)));
        }
        let mut options = self.build_sync_options(deadline);
        options.peer_count = options.peer_count.saturating_add(additional_peer_count);
        options.direct_peer_count = options.direct_peer_count.saturating_add(additional_peer_count);
        options.websocket_use = state.select_websocket_use(options.websocket_use);
        options.has_used_datagrams |= state.chain.is_some() && !state.is_udp_blocked;
        options.has_used_datagrams &= !self.has_changed_network.swap(false, Ordering::Relaxed);
        if state.is_udp_blocked && self.platform.select_transport(options.transport) == Transport::Datagrams {
            (options.transport, options.direct_peer_count) = (Transport::Streams, 1);
            options.defers_datagrams = true;
            send_udp_probes(&mut session, candidates.peers.len());
        }
        let mut machine = session.create_sync(options, candidate_list, state.chain.clone());
        inheritance.apply_to(&mut machine, &list);
        evidence.sync = Some(Box::new(machine));
        SyncRun {
            session,
            interruption: Flag::default(),
            list,
            candidates,
            has_reply: false,
            started_at: self.get_time(),
        }
    }

    /// Runs the sync in `context` until it has an outcome, and updates all of `state` but its chain.
    pub(super) async fn run_sync(
        &self,
        run: &mut SyncRun<P>,
        state: &mut State,
        context: &mut CallContext,
        deadline: Duration,
        outage_watch: Option<&OutageWatch>,
        progress: &mut Progress,
    ) -> SyncOutcome {
        let SyncRun { session, interruption, list, candidates, has_reply, .. } = run;
        let (timeout, unix_time) = (deadline.saturating_sub(self.get_time()), self.get_unix_time());
        let list_fallback = ListFallback {
            time: timeout - QUERY_TIMEOUT.min(timeout / 4),
            known_version: self.get_list_rules().find_known_version(state).unwrap_or(u64::MAX),
            has_other_peers: self.get_list_rules().has_shipped_sources(list),
        };
        let machine = context.evidence.sync.as_deref_mut().expect("`start_sync` has created it");
        let monitor = session.create_monitor();
        let progress_machine = ProgressMachine {
            client: self,
            machine,
            progress,
            monitor,
            has_reply,
            list_fallback,
            outage_watch,
            now: Duration::ZERO,
        };
        let portal_probe = session.probe_portal();
        let outcome =
            or(async { match portal_probe.await {} }, session.run_machine(progress_machine, interruption))
                .await;
        if outcome.entry.is_some() || outcome.result.is_ok() {
            state.prefers_websocket = !outcome.query_entries.is_empty() && !*has_reply;
        }
        if let sources @ [entry, ..] = machine.list_newer_sources() {
            context.has_requested_list = true;
            let trigger = if !machine.evidence().is_attested() && outcome.query_entries.is_empty() {
                let peers = (0..candidates.peers.len()).take(self.options.sync.peer_count);
                let machines = peers.map(|peer| Endpoint { peer, replica: 0 }).collect();
                ListTrigger::Hello(*entry, machines, self.options.sync.claim_timeout.min(timeout / 4))
            } else {
                ListTrigger::Attestations(sources)
            };
            let mut queries = Queries::new(self, session, deadline, interruption).with_state(state);
            queries.entries.clone_from(&outcome.query_entries);
            // The next sync notices a suspension too.
            let _ = queries.update_list(state, trigger).await;
            // A monitor's tip is in its attestation.
            queries
                .list_sources
                .retain(|source| list.roles.monitors.iter().all(|monitor| monitor.key != source.key));
            context.evidence.heard_machines.append(&mut queries.list_sources);
            return outcome;
        }

        // Without this, each retry would draw the whole list again, and with it the peer that blocks the sync.
        let has_proof = matches!(outcome.result, Ok(_) | Err(UndecidedReason::SilentHigherClaim { .. }));
        if *has_reply || (session.has_sent_datagram() && has_proof) {
            state.is_udp_blocked = !*has_reply && !outcome.has_datagram_answer;
        }
        state.peer_memory.record_outcome(
            &Vec::from_iter(candidates.list_nodes().copied()),
            &outcome,
            unix_time,
        );
        let entries = list.roles.entries.iter().map(|entry| &entry.node);
        let listed = list.peers.iter().chain(&self.network.peers).chain(entries);
        state.peer_memory.prune_records(|key| listed.clone().any(|node| node.key == *key));
        outcome
    }

    fn build_sync_options(&self, deadline: Duration) -> SyncOptions {
        let (options, network) = (&self.options.sync, &self.network);
        SyncOptions {
            deadline: deadline.saturating_sub(self.get_time()),
            minimum_work: options.minimum_work.max(network.minimum_work),
            reference_difficulty: options.reference_difficulty.or(network.reference_difficulty),
            ..options.clone()
        }
    }
}
