//! One attempt of a call: choose peers, sync, query and save.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use superblock_proof::Proof;
use superblock_wire::{Host, PeerAddress};

use super::{Call, Client, Memory, queries::Queries};
use crate::{
    ClientError, Environment, PaymentReport, PeerSummary, Phase, Progress, SyncReport, UndecidedReason,
    VerifiedTip,
    address_book::{PeerMemory, ResolvedNames},
    decision::{PeerOutcome, SyncOptions, SyncOutcome},
    driver::{Reply, Session},
};

/// A uniform sample of this many shipped peers bounds the names that one sync resolves.
const SHIPPED_SAMPLE_COUNT: usize = 64;
/// A name that takes longer forms a network group of its own, and is resolved again when dialed.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer time between the decision and the return shows a suspension, so the tip is not fresh.
const MAXIMUM_RESULT_AGE: Duration = Duration::from_secs(30);

pub(super) fn create_undecided_report(reason: UndecidedReason, elapsed: Duration) -> PaymentReport {
    let sync = SyncReport {
        result: Err(reason),
        state_recovery: None,
        save_error: None,
        peers: Vec::new(),
        header_count: 0,
        byte_count: 0,
        round_trip_count: 0,
        elapsed,
    };
    PaymentReport { confirmation: None, asked_peer_count: 0, answered_peer_count: 0, sync }
}

impl Client {
    /// Returns the report, with the proof of its tip if it has one. `deadline` is a clock reading.
    pub(super) async fn run_attempt(
        &self,
        memory: &mut Memory,
        call: Call,
        deadline: Duration,
    ) -> Result<(PaymentReport, Option<Proof>), ClientError> {
        let clock = &*self.options.environment.clock;
        let mut progress =
            Progress { phase: Phase::Connecting, answered_peer_count: 0, received_byte_count: 0 };
        self.report_progress(progress);
        memory.load_state(self.state_file.as_deref())?;
        let (candidates, environment) = self.select_candidates(&memory.state.peer_memory, deadline).await;
        let now = clock.get_elapsed_time();
        if now >= deadline {
            let was_suspended = now - deadline > RESOLUTION_TIMEOUT;
            let reason = if was_suspended { UndecidedReason::Suspended } else { UndecidedReason::Deadline };
            return Ok((create_undecided_report(reason, Duration::ZERO), None));
        }
        let options = SyncOptions {
            deadline: deadline - now,
            minimum_work: self.network.minimum_work.max(self.options.sync.minimum_work),
            ..self.options.sync.clone()
        };
        let mut session = Session::new(&self.network.consensus, &candidates, environment);
        if call.transaction_id.is_some() {
            // Every peer is asked for the payment, so each needs a connection anyway.
            session.disable_datagrams();
        }
        let mut answered_peers = BTreeSet::new();
        let on_reply = |reply: Reply<'_>| {
            answered_peers.insert(reply.connection.peer);
            progress.phase = Phase::Verifying;
            progress.answered_peer_count = answered_peers.len();
            progress.received_byte_count += reply.message.len() as u64;
            self.report_progress(progress);
        };
        let outcome = session.run_sync(options, memory.state.chain.clone(), on_reply).await;
        let decision_time = clock.get_elapsed_time();
        let mut state = memory.state.clone();
        self.record_peer_outcomes(&mut state.peer_memory, &outcome, &candidates);

        let mut report = create_undecided_report(UndecidedReason::Suspended, Duration::ZERO);
        report.sync.round_trip_count = outcome.round_trip_count;
        match &outcome.result {
            Err(reason) => report.sync.result = Err(reason.clone()),
            Ok(adopted) => {
                let (session, peers) = (&mut session, &outcome.peers[..]);
                let mut queries =
                    Queries { client: self, session, peers, adopted, deadline, round_trip_count: 0 };
                let previous_proof = memory.reported_proof.as_ref();
                report.sync.result = Ok(VerifiedTip {
                    tip: adopted.tip,
                    stable_tip: adopted.stable_tip,
                    previous_tip: previous_proof.map(|proof| proof.tip().to_reference()),
                    reorg: queries.find_reorg(previous_proof, state.chain.as_ref()).await,
                });
                if let Some(id) = call.transaction_id {
                    self.report_progress(Progress { phase: Phase::Confirming, ..progress });
                    queries.find_payment(id, &mut report).await;
                }
                queries.discover_peers(&mut state.peer_memory, &candidates, call.is_background).await;
                report.sync.round_trip_count += queries.round_trip_count;
                state.chain = Some(adopted.chain.clone());
            }
        }
        report.sync.header_count = outcome.header_count;
        report.sync.byte_count = session.count_bytes();
        drop(session);
        report.sync.peers =
            outcome.peers.into_iter().map(|peer| PeerSummary::new(peer, &candidates)).collect();

        memory.needs_save |= state != memory.state;
        memory.state = state;
        report.sync.save_error = self.save_state(memory, progress).await.err();
        if clock.get_elapsed_time().saturating_sub(decision_time) > MAXIMUM_RESULT_AGE {
            (report.sync.result, report.confirmation) = (Err(UndecidedReason::Suspended), None);
        }
        let adopted = outcome.result.ok().filter(|_| report.sync.result.is_ok());
        Ok((report, adopted.map(|adopted| adopted.chain.proof)))
    }

    fn report_progress(&self, progress: Progress) {
        if let Some(listener) = &self.options.on_progress {
            listener(progress);
        }
    }

    /// Returns the candidates, and an environment that dials the addresses by which they were grouped.
    async fn select_candidates(
        &self,
        peer_memory: &PeerMemory,
        deadline: Duration,
    ) -> (Vec<PeerAddress>, Environment) {
        let uses_address_book = self.options.peers.is_empty();
        let shipped_peers = if uses_address_book { &self.network.peers } else { &self.options.peers };
        let sample: Vec<_> =
            shipped_peers.choose_multiple(&mut rand::rng(), SHIPPED_SAMPLE_COUNT).cloned().collect();
        let mut environment = self.options.environment.clone();
        let timeout = RESOLUTION_TIMEOUT.min(deadline.saturating_sub(environment.clock.get_elapsed_time()));
        let resolved_names = resolve_names(&environment, &sample, timeout).await;
        let unix_time = environment.clock.get_unix_time();
        let candidates = peer_memory.select_candidates(
            &sample,
            uses_address_book,
            &resolved_names,
            unix_time,
            &mut rand::rng(),
        );
        let resolver = environment.resolver;
        environment.resolver =
            Arc::new(move |name| resolved_names.get(name).cloned().map_or_else(|| resolver(name), Ok));
        (candidates, environment)
    }

    fn record_peer_outcomes(
        &self,
        peer_memory: &mut PeerMemory,
        outcome: &SyncOutcome,
        candidates: &[PeerAddress],
    ) {
        for report in &outcome.peers {
            let key = candidates[report.peer].key;
            match report.outcome {
                PeerOutcome::WrongReply => {
                    peer_memory.record_wrong_reply(key, self.options.environment.clock.get_unix_time());
                }
                // Without a verified tip, the silence may be the phone's own network.
                PeerOutcome::Silent if outcome.result.is_ok() => peer_memory.forget_learned_peer(key),
                _ => {}
            }
        }
    }

    async fn save_state(&self, memory: &mut Memory, progress: Progress) -> Result<(), String> {
        let Some(state_file) = self.state_file.clone().filter(|_| memory.needs_save) else { return Ok(()) };
        self.report_progress(Progress { phase: Phase::Saving, ..progress });
        let state = memory.state.clone();
        let write = tokio::task::spawn_blocking(move || state_file.save_state(state));
        write.await.map_err(|error| error.to_string())?.map_err(|error| error.to_string())?;
        memory.needs_save = false;
        Ok(())
    }
}

/// Resolves nothing locally when a proxy or a dialer carries the connections.
async fn resolve_names(environment: &Environment, peers: &[PeerAddress], timeout: Duration) -> ResolvedNames {
    let names = peers.iter().filter_map(|peer| match &peer.host {
        Host::Name(name) if environment.is_direct() => Some(name.clone()),
        _ => None,
    });
    let lookups = names.collect::<BTreeSet<_>>().into_iter().map(|name| async move {
        let addresses = tokio::time::timeout(timeout, environment.resolve_name(&name)).await.ok()?.ok()?;
        Some((name, addresses))
    });
    join_all(lookups).await.into_iter().flatten().collect()
}
