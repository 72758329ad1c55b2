//! One attempt of a call: sync, query and save.

use std::time::Duration;

use superblock_client_core::{
    query::Suspended,
    sync::{Input, SUSPENSION_THRESHOLD, SyncOutcome, VerifiedChain},
};
use superblock_proof::Proof;
use tokio::sync::watch;

use super::{
    Call, Client, StateCache, blocking_write::run_write, call_evidence::CallEvidence, queries::Queries,
    search_results::SearchResults, sync_run::SyncRun,
};
use crate::{
    ClientError, PeerSummary, Phase, Progress, SyncReport, UndecidedReason, VerifiedTip,
    state::{LedgerChanges, State},
};

/// More time than this between the decision and the return, queries aside, shows a suspension.
const MAXIMUM_RESULT_AGE: Duration = Duration::from_secs(30);

pub(super) struct Attempt {
    pub(super) report: SyncReport,
    pub(super) search_results: SearchResults,
    /// The proof of the report's tip.
    pub(super) proof: Option<Proof>,
    /// Whether a newer signed list was fetched.
    pub(super) has_new_list: bool,
    /// Whether a network change, and no suspension, has ended it.
    pub(super) has_network_change: bool,
    /// Set if a later claim has ruled out the verified tip, which has therefore been discarded.
    pub(super) continuation: Option<Continuation>,
}

/// A sync that has continued against the claims of its queries. The next attempt starts with its new outcome.
pub(super) struct Continuation {
    run: SyncRun,
    outcome: SyncOutcome,
    /// A clock reading.
    decision_time: Duration,
}

impl Client {
    /// `deadline` is a clock reading.
    pub(super) async fn run_attempt(
        &self,
        state_cache: &mut StateCache,
        evidence: &mut CallEvidence,
        call: Call<'_>,
        deadline: Duration,
        continuation: Option<Continuation>,
        interruption: watch::Receiver<bool>,
    ) -> Result<Attempt, ClientError> {
        let clock = &*self.options.environment.clock;
        let start = clock.get_elapsed_time();
        let mut progress = Progress::default();
        self.report_progress(progress);
        state_cache.load_state(self.state_file.as_deref())?;
        let mut state = state_cache.state.clone();
        let list = self.select_list(&state);
        // Its outcome says nothing about a chain that another process has stored since.
        let continuation = continuation
            .filter(|_| evidence.sync.iter().all(|sync| sync.evidence().stored() == state.chain.as_ref()));
        let is_suspended = clock.get_elapsed_time().saturating_sub(start) > SUSPENSION_THRESHOLD;
        if is_suspended || (start >= deadline && continuation.is_none()) {
            let reason = if is_suspended { UndecidedReason::Suspended } else { UndecidedReason::Deadline };
            let report = SyncReport { list_version: list.version, ..SyncReport::new_undecided(reason) };
            return Ok(Attempt {
                report,
                search_results: SearchResults::default(),
                proof: None,
                has_new_list: false,
                has_network_change: false,
                continuation: None,
            });
        }
        let is_continuation = continuation.is_some();
        let earlier_byte_count = continuation.as_ref().map_or(0, |earlier| earlier.run.session.count_bytes());
        let Continuation { mut run, outcome, decision_time } = match continuation {
            Some(continuation) => continuation,
            None => {
                let mut run = self.start_sync(list, &state, evidence, deadline);
                run.session.interruption = Some(interruption.clone());
                let outcome = self
                    .run_sync(&mut run, &mut state, evidence, deadline, call.silence_limit, &mut progress)
                    .await;
                Continuation { run, outcome, decision_time: clock.get_elapsed_time() }
            }
        };
        run.session.interruption = Some(interruption);
        let SyncRun { session, list, started_at, .. } = &mut run;

        let mut report = SyncReport::new_undecided(UndecidedReason::Suspended);
        let mut search_results = SearchResults::default();
        let (skips_resends, mut has_resent) = (call.hides_sends || evidence.skips_resends, false);
        let has_drawn = !evidence.lacks_draw();
        let sync = evidence.sync.as_deref_mut().expect("`start_sync` has created it");
        let mut queries = Queries::new(self, session, &outcome.peers, deadline)
            .with_memory(&state.peer_memory)
            .with_sync(sync);
        let verified = outcome.result.as_ref().ok();
        let mut send_changes = LedgerChanges::default();
        let checked_sends = self.select_checked_sends(verified, state.chain.as_ref(), &mut send_changes);
        let tracked_sends =
            checked_sends.iter().filter(|_| !call.hides_sends).map(|(id, block)| (*id, *block));
        let payments: Vec<_> = call.payments.iter().copied().chain(tracked_sends).collect();
        let call = Call { payments: &payments, ..call };
        let queried = async {
            report.set_result(match &outcome.result {
                Ok(verified) => Ok(queries.describe_tip(verified, state_cache).await?),
                Err(UndecidedReason::Suspended) => return Err(Suspended),
                Err(reason) => Err(reason.clone()),
            });
            report.retry_after = outcome.retry_after.or(report.retry_after);
            if let Ok(verified) = &outcome.result
                && !(call.payments.is_empty() && call.blocks.is_empty())
            {
                self.report_progress(Progress { phase: Phase::Confirming, ..progress });
                search_results = queries.run_search(verified, call).await?;
            }
            let has_answer = outcome.peers.iter().any(|peer| peer.tip.is_some());
            if has_answer && !checked_sends.is_empty() {
                self.apply_search_results(&checked_sends, verified, &search_results, &mut send_changes);
                if !skips_resends {
                    let round_trip_count = queries.round_trip_count;
                    queries.resend_transactions(&mut send_changes).await?;
                    has_resent = queries.round_trip_count > round_trip_count;
                }
            }
            match has_drawn {
                true => queries.update_list(&mut state, list, outcome.result.is_ok()).await,
                false => Ok(()),
            }
        }
        .await;
        queries.record_slow_peers(&mut state.peer_memory);
        let Queries {
            duration: mut query_duration, round_trip_count: query_round_trip_count, claims, ..
        } = queries;
        report.list_version = list.version;
        report.record_outcome(&outcome, session, decision_time.saturating_sub(*started_at));
        report.round_trip_count += query_round_trip_count;

        // The verifier has the last word, on all claims of the call.
        session.drain_datagrams(|datagram| sync.add_late_input(&Input::Datagram(datagram))).await;
        claims.iter().for_each(|(address, response)| {
            evidence.add_query_response(&self.network.consensus, address, response)
        });
        let is_ruled_out = |evidence: &CallEvidence| {
            verified
                .zip(evidence.sync.as_ref())
                .is_some_and(|(verified, sync)| !sync.permits_adoption(verified.tip().hash))
        };
        let mut next_outcome = None;
        if queried.is_ok() && is_ruled_out(evidence) {
            let resume_time = clock.get_elapsed_time();
            evidence.sync.iter_mut().for_each(|sync| sync.resume(resume_time.saturating_sub(run.started_at)));
            let next = self.run_sync(&mut run, &mut state, evidence, deadline, None, &mut progress).await;
            query_duration += clock.get_elapsed_time().saturating_sub(resume_time);
            if next.result.as_ref().ok().map(VerifiedChain::tip) == verified.map(VerifiedChain::tip) {
                report.peers = next.peers.iter().map(|peer| PeerSummary::new(peer, &run.session)).collect();
            }
            report.round_trip_count += next.round_trip_count - outcome.round_trip_count;
            report.header_count = next.header_count;
            next_outcome = Some(next);
        }
        report.byte_count = run.session.count_bytes() - earlier_byte_count;
        if report.result.is_ok() {
            // A delisted peer takes part only for its earlier claim, and is reported only in a refusal.
            report.peers.retain(|reported| run.list.peers.iter().any(|peer| peer.key == reported.peer.key));
        }
        // A call follows one new block. After that it keeps a tip that they extend, or the blocks could outrun its queries.
        let has_newer_tip = next_outcome
            .as_ref()
            .and_then(|next| next.result.as_ref().ok())
            .is_some_and(|next| !is_continuation && Some(next.tip()) != verified.map(VerifiedChain::tip));
        let is_interrupted = queried.is_err()
            || next_outcome.as_ref().is_some_and(|next| next.result == Err(UndecidedReason::Suspended));
        let has_network_change = is_interrupted && !run.session.has_been_suspended;
        let (has_heavier_claim, has_new_list) =
            (has_newer_tip || is_ruled_out(evidence), state.peer_list != state_cache.state.peer_list);
        let continuation = next_outcome
            .filter(|_| has_heavier_claim && !is_interrupted)
            .map(|outcome| Continuation { run, outcome, decision_time: clock.get_elapsed_time() });
        evidence.skips_resends |= has_resent && has_heavier_claim && !has_new_list;
        let verified = verified.filter(|_| !has_heavier_claim);
        if !has_heavier_claim {
            self.stage_update(|ledger| send_changes.apply_to(ledger));
        }
        let chain = verified.map(VerifiedChain::chain);
        state_cache.state = State { chain: chain.cloned().or(state.chain), ..state };
        if self.needs_save(state_cache) {
            self.report_progress(Progress { phase: Phase::Saving, ..progress });
        }
        let is_outdated = || {
            let age = clock.get_elapsed_time().saturating_sub(decision_time + query_duration);
            is_interrupted || age > MAXIMUM_RESULT_AGE
        };
        if let Some(chain) = chain.filter(|_| !is_outdated()) {
            self.erase_extension_notice(&chain.proof);
        }
        report.save_error = self.save_state(state_cache, deadline).await.err();
        let known_sends = [Some(&state_cache.known_sends), call.known_sends];
        report.sends = self.describe_sends(&checked_sends, known_sends, verified);
        if is_outdated() {
            report.discard_result(UndecidedReason::Suspended);
            search_results = SearchResults::default();
        } else if has_heavier_claim {
            report.discard_result(UndecidedReason::Deadline);
            search_results = SearchResults::default();
        }
        let proof = chain.filter(|_| report.result.is_ok()).map(|chain| chain.proof.clone());
        Ok(Attempt { report, search_results, proof, has_new_list, has_network_change, continuation })
    }

    pub(super) fn report_progress(&self, progress: Progress) {
        if let Some(listener) = &self.options.on_progress {
            listener(progress);
        }
    }

    fn needs_save(&self, state_cache: &StateCache) -> bool {
        let has_new_state = state_cache.file_state.as_ref() != Some(&state_cache.state);
        self.state_file.as_ref().is_some_and(|state_file| has_new_state || state_file.has_unsaved_changes())
    }

    pub(super) async fn save_state(
        &self,
        state_cache: &mut StateCache,
        deadline: Duration,
    ) -> Result<(), String> {
        let Some(state_file) = self.state_file.clone().filter(|_| self.needs_save(state_cache)) else {
            return Ok(());
        };
        let (state, base) = (state_cache.state.clone(), state_cache.file_state.clone().unwrap_or_default());
        let wait_deadline = self.compute_wait_deadline(deadline);
        let write = run_write(move || state_file.save_state(state, &base, wait_deadline));
        state_cache.state = write.await.map_err(|error| error.to_string())?;
        state_cache.file_state = Some(state_cache.state.clone());
        Ok(())
    }
}

impl Queries<'_> {
    async fn describe_tip(
        &mut self,
        verified: &VerifiedChain,
        state_cache: &StateCache,
    ) -> Result<VerifiedTip, Suspended> {
        let previous = state_cache.reported_proof.as_ref();
        Ok(VerifiedTip {
            tip: verified.tip(),
            tip_timestamp: verified.proof().tip().header.timestamp,
            stable_tip: verified.stable_tip(),
            previous_tip: previous.map(|proof| proof.tip().to_reference()),
            reorg: self.find_reorg(verified, previous, state_cache.state.chain.as_ref()).await?,
        })
    }
}
