//! One sync of a wallet: the draw before it, and what the state learns from it.

use std::time::Duration;

use superblock_client_core::{
    Allowance, Traffic,
    sync::{Action, Candidate, Endpoint, Input, SyncOptions, SyncOutcome, Transport},
};
use superblock_wire::{
    PeerAddress, PeerList,
    datagram::{DatagramReply, DatagramRequest, Tag},
};
use tokio::sync::watch;

use super::{
    Client,
    call_evidence::CallEvidence,
    progress::{ListFallback, ProgressMachine},
    queries::{QUERY_TIMEOUT, Queries},
};
use crate::{Progress, UndecidedReason, io::Session, state::State};

/// The peers that get a datagram while UDP is believed to be blocked.
const UDP_PROBE_COUNT: usize = 2;
/// A sync that starts at most this long after the `retry_after` of a refusal is its retry.
const RETRY_TOLERANCE: Duration = Duration::from_secs(5);

/// A reply to these shows that the phone has left the network that blocked UDP.
fn send_udp_probes(session: &mut Session, peer_count: usize) {
    let datagram = DatagramRequest::Claim { tag: Tag::default(), nonce: [0; 16], stripe: None }.encode();
    for peer in 0..UDP_PROBE_COUNT.min(peer_count) {
        let endpoint = Endpoint { peer, replica: 0 };
        if session.budget.deduct_traffic(Allowance::OptionalRequests, Traffic::from_datagrams(1)) {
            session.perform_action(Action::SendDatagram { endpoint, datagram: datagram.clone() });
        }
    }
}

/// What the next sync should assume about the network.
#[derive(Default)]
pub(super) enum NetworkHint {
    #[default]
    None,
    /// The phone has moved to one that may block UDP.
    Changed,
    /// A sync that starts before the clock reading `end_time` is the retry of one that met an overload.
    Overloaded { end_time: Duration },
}

/// A sync with its sockets. Its machine is in the call's evidence.
pub(super) struct SyncRun {
    pub(super) session: Session,
    pub(super) list: PeerList,
    /// The addresses of its peers, in draw order.
    drawn: Vec<PeerAddress>,
    candidates: Vec<Candidate>,
    /// Whether any datagram has been answered, such as a probe.
    has_reply: bool,
    /// A clock reading.
    pub(super) started_at: Duration,
}

impl Client {
    pub(super) fn replace_network_hint(&self, hint: NetworkHint) -> NetworkHint {
        std::mem::replace(&mut self.network_hint.lock().expect("no holder of the lock can panic"), hint)
    }

    /// Creates a sync with the nodes of `list` that ends at the clock reading `deadline`.
    pub(super) fn start_sync(
        &self,
        list: PeerList,
        state: &State,
        evidence: &mut CallEvidence,
        deadline: Duration,
    ) -> SyncRun {
        let environment = &self.options.environment;
        let unix_time = environment.clock.get_unix_time();
        let ((drawn, inheritance), roles) = (evidence.draw_peers(&list), &list.roles);
        let additional_peer_count = evidence.additional_peer_count;
        let mut session =
            Session::new(&self.network.consensus, &drawn, environment.clone()).with_roles(roles);
        session.budget = evidence.budget.clone();
        let mut candidate_list = session.build_candidate_list();
        // With monitors, the list has every signing key, and no peer is skipped.
        if roles.monitors.is_empty() {
            state.peer_memory.annotate_candidates(&mut candidate_list.peers, unix_time);
        }
        candidate_list.version = self.find_known_version(state).filter(|_| !evidence.has_requested_list);
        let candidates = candidate_list.peers.clone();
        let mut options = self.build_sync_options(deadline);
        options.peer_count = options.peer_count.saturating_add(additional_peer_count);
        options.direct_peer_count = options.direct_peer_count.saturating_add(additional_peer_count);
        options.has_used_datagrams |= state.chain.is_some() && !state.is_udp_blocked;
        match self.replace_network_hint(NetworkHint::None) {
            NetworkHint::None => {}
            NetworkHint::Changed => options.has_used_datagrams = false,
            NetworkHint::Overloaded { end_time } => {
                options.follows_overload |= environment.clock.get_elapsed_time() < end_time
            }
        }
        if state.is_udp_blocked && environment.select_transport(options.transport) == Transport::Datagrams {
            (options.transport, options.direct_peer_count) = (Transport::Streams, 1);
            options.defers_datagrams = true;
            send_udp_probes(&mut session, candidates.len());
        }
        let mut machine = session.create_sync(options, candidate_list, state.chain.clone());
        inheritance.apply_to(&mut machine, &list);
        evidence.sync = Some(Box::new(machine));
        SyncRun { session, list, drawn, candidates, has_reply: false, started_at: self.get_time() }
    }

    /// Runs the sync in `evidence` until it has an outcome, and updates all of `state` but its chain.
    pub(super) async fn run_sync(
        &self,
        run: &mut SyncRun,
        state: &mut State,
        evidence: &mut CallEvidence,
        deadline: Duration,
        silence_limit: Option<Duration>,
        progress: &mut Progress,
    ) -> SyncOutcome {
        let SyncRun {
            session,
            list: PeerList { peers: list, version, .. },
            drawn,
            candidates,
            has_reply,
            ..
        } = run;
        let (timeout, unix_time) = (deadline.saturating_sub(self.get_time()), self.get_unix_time());
        let list_fallback = ListFallback {
            time: timeout - QUERY_TIMEOUT.min(timeout / 4),
            list_version: *version,
            has_other_peers: *version > 0 && self.network.peers.iter().any(|peer| !list.contains(peer)),
        };
        let (list_delay, (answers, answer_receiver)) =
            (self.options.sync.claim_timeout.min(timeout / 2), watch::channel(Vec::new()));
        let machine = evidence.sync.as_deref_mut().expect("`start_sync` has created it");
        let on_input = |input: &Input<'_>| {
            *has_reply = *has_reply
                || matches!(input, Input::Datagram(bytes) if DatagramReply::decode(bytes).is_some());
        };
        let mut list_session = session.create_sibling(drawn);
        let mut list_queries = Queries::new(self, &mut list_session, &[], deadline);
        list_queries.claim_nonce = machine.create_query_nonce();
        let monitor = session.create_monitor();
        let progress_machine = ProgressMachine {
            client: self,
            machine,
            progress,
            monitor,
            list_fallback,
            silence_limit,
            answers,
        };
        let outcome = tokio::select! {
            biased;
            // This comes first, so that the sync sees its bytes in the same poll.
            never = list_queries.watch_list_versions(state, answer_receiver, list_delay) => match never {},
            never = session.probe_portal() => match never {},
            outcome = session.run_machine(progress_machine, on_input) => outcome,
        };
        let newer_sources = machine.list_newer_sources().to_vec();
        for (address, response) in &list_queries.claims {
            evidence.add_query_response(&self.network.consensus, address, response);
        }
        if !newer_sources.is_empty() {
            evidence.has_requested_list = true;
            // These nodes are not drawn, so their claims are no answers. The next sync notices a suspension too.
            let _ =
                Queries::new(self, session, &[], deadline).fetch_attested_list(state, &newer_sources).await;
            return outcome;
        }

        let is_interrupted = outcome.result == Err(UndecidedReason::Suspended);
        if let Some(delay) = outcome.retry_after.filter(|_| outcome.suggests_overload && !is_interrupted) {
            self.replace_network_hint(NetworkHint::Overloaded {
                end_time: self.get_time() + delay + RETRY_TOLERANCE,
            });
        }
        // Without this, each retry would draw the whole list again, and with it the peer that blocks the sync.
        let has_proof = matches!(outcome.result, Ok(_) | Err(UndecidedReason::SilentHigherClaim { .. }));
        if *has_reply || (session.has_sent_datagram() && has_proof) {
            state.is_udp_blocked = !*has_reply && !outcome.has_datagram_answer;
        }
        state.peer_memory.record_outcome(candidates, &outcome, unix_time);
        state
            .peer_memory
            .prune_records(|key| list.iter().chain(&self.network.peers).any(|peer| peer.key == *key));
        outcome
    }

    fn build_sync_options(&self, deadline: Duration) -> SyncOptions {
        let (options, network) = (&self.options.sync, &self.network);
        SyncOptions {
            deadline: deadline.saturating_sub(self.options.environment.clock.get_elapsed_time()),
            minimum_work: options.minimum_work.max(network.minimum_work),
            reference_difficulty: options.reference_difficulty.or(network.reference_difficulty),
            ..options.clone()
        }
    }
}
