//! One attempt of a call: sync, query and save.

use std::time::Duration;

use superblock_client_core::{
    call::CallEvidence,
    query::{
        Announcement, ListTrigger, QueryPeers, ReorgCheck, Search, SearchRequest, SearchResults, Suspended,
    },
    state::{KnownStableSends, LedgerChanges, State},
    sync::{Input, SUSPENSION_THRESHOLD, SyncOutcome, VerifiedChain},
};
use superblock_proof::Proof;
use tokio::sync::watch;

use super::{
    context::Client,
    queries::Queries,
    state_cache::StateCache,
    sync_run::{CallContext, SyncRun},
};
use crate::{ClientError, PeerSummary, Phase, Progress, SyncReport, UndecidedReason, VerifiedTip};

/// More time than this between the decision and the return, queries aside, shows a suspension.
const MAXIMUM_RESULT_AGE: Duration = Duration::from_secs(30);

/// What one call asks for besides the tip.
#[derive(Clone, Copy, Default)]
pub(super) struct Call<'a> {
    pub(super) search: SearchRequest<'a>,
    /// The poll that started the call.
    pub(super) announcement: Option<&'a Announcement>,
    /// Whether the stored sends are neither searched nor resent, so that no peer learns an id.
    pub(super) hides_sends: bool,
    /// Those of a follower, which does not see the reports of the client's other calls.
    pub(super) known_sends: Option<&'a KnownStableSends>,
    /// The sync ends after this time if no peer has answered.
    pub(super) silence_limit: Option<Duration>,
}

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
        context: &mut CallContext,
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
        let list = self.get_list_rules().select_list(&state);
        // Its outcome says nothing about a chain that another process has stored since.
        let continuation = continuation.filter(|_| {
            context.evidence.sync.iter().all(|sync| sync.evidence().stored() == state.chain.as_ref())
        });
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
                let mut run = self.start_sync(list, &state, context, deadline);
                run.session.interruption = Some(interruption.clone());
                let outcome = self
                    .run_sync(&mut run, &mut state, context, deadline, call.silence_limit, &mut progress)
                    .await;
                Continuation { run, outcome, decision_time: clock.get_elapsed_time() }
            }
        };
        run.session.interruption = Some(interruption);
        let SyncRun { session, list, started_at, .. } = &mut run;

        let mut report = SyncReport::new_undecided(UndecidedReason::Suspended);
        let mut search_results = SearchResults::default();
        let (skips_resends, mut has_resent) = (call.hides_sends || context.skips_resends, false);
        let has_drawn = !context.evidence.lacks_draw();
        let sync = context.evidence.sync.as_deref_mut().expect("`start_sync` has created it");
        let mut queries = Queries::new(self, session, deadline);
        queries.sync = Some(sync);
        let (peers, consensus) =
            (queries.select_peers(&outcome.peers, &state.peer_memory), &self.network.consensus);
        let verified = outcome.result.as_ref().ok();
        let mut send_changes = LedgerChanges::default();
        let checked_sends = self.select_checked_sends(verified, state.chain.as_ref(), &mut send_changes);
        let tracked_sends =
            checked_sends.iter().filter(|_| !call.hides_sends).map(|(id, block)| (*id, *block));
        let payments: Vec<_> = call.search.payments.iter().copied().chain(tracked_sends).collect();
        let request = SearchRequest { payments: &payments, ..call.search };
        let queried = async {
            report.set_result(match &outcome.result {
                Ok(verified) => Ok(queries.describe_tip(verified, &peers, state_cache).await?),
                Err(UndecidedReason::Suspended) => return Err(Suspended),
                Err(reason) => Err(reason.clone()),
            });
            report.retry_after = outcome.retry_after.or(report.retry_after);
            if let Ok(verified) = &outcome.result
                && !(payments.is_empty() && request.blocks.is_empty())
            {
                queries.progress = Progress { phase: Phase::Confirming, ..progress };
                self.report_progress(queries.progress);
                queries.session.budget.record_item_count(payments.len() + request.blocks.len());
                let mut search = Search::new(consensus, verified, &peers, request);
                let search_outcome = queries.run_handler(&mut search).await?;
                search_results = search.finish(&search_outcome);
            }
            let has_answer = outcome.peers.iter().any(|peer| peer.tip.is_some());
            if has_answer && !checked_sends.is_empty() {
                self.apply_search_results(&checked_sends, verified, &search_results, &mut send_changes);
                if !skips_resends {
                    let round_trip_count = queries.round_trip_count;
                    queries.resend_transactions(&peers, &mut send_changes).await?;
                    has_resent = queries.round_trip_count > round_trip_count;
                }
            }
            let trigger = match outcome.result {
                Ok(_) => ListTrigger::VerifiedSync(&outcome.peers),
                Err(UndecidedReason::Overloaded) => return Ok(()),
                Err(_) if !has_drawn => return Ok(()),
                Err(_) => queries.draw_shipped_sources(list, &outcome.peers),
            };
            queries.update_list(&mut state, trigger).await
        }
        .await;
        queries.record_slow_peers(&mut state.peer_memory);
        let Queries {
            duration: mut query_duration,
            round_trip_count: query_round_trip_count,
            queued_duration,
            ..
        } = queries;
        report.list_version = list.version;
        report.record_outcome(&outcome, session, decision_time.saturating_sub(*started_at));
        // A continued sync has reported its own wait already.
        report.queued_duration = queued_duration + report.queued_duration * u32::from(!is_continuation);
        report.round_trip_count += query_round_trip_count;

        // The verifier has the last word, on all claims of the call.
        session.drain_datagrams(|datagram| sync.add_late_input(&Input::Datagram(datagram))).await;
        let is_ruled_out = |evidence: &CallEvidence| {
            verified
                .zip(evidence.sync.as_ref())
                .is_some_and(|(verified, sync)| !sync.permits_adoption(verified.tip().hash))
        };
        let mut next_outcome = None;
        if queried.is_ok() && is_ruled_out(&context.evidence) {
            let resume_time = clock.get_elapsed_time();
            context
                .evidence
                .sync
                .iter_mut()
                .for_each(|sync| sync.resume(resume_time.saturating_sub(run.started_at)));
            let next = self.run_sync(&mut run, &mut state, context, deadline, None, &mut progress).await;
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
        let (has_heavier_claim, has_new_list) = (
            has_newer_tip || is_ruled_out(&context.evidence),
            state.peer_list != state_cache.state.peer_list,
        );
        let continuation = next_outcome
            .filter(|_| has_heavier_claim && !is_interrupted)
            .map(|outcome| Continuation { run, outcome, decision_time: clock.get_elapsed_time() });
        context.skips_resends |= has_resent && has_heavier_claim && !has_new_list;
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
}

impl Queries<'_> {
    async fn describe_tip(
        &mut self,
        verified: &VerifiedChain,
        peers: &QueryPeers<'_>,
        state_cache: &StateCache,
    ) -> Result<VerifiedTip, Suspended> {
        let (previous, stored) = (state_cache.reported_proof.as_ref(), state_cache.state.chain.as_ref());
        let consensus = &self.client.network.consensus;
        let mut check =
            previous.map(|previous| ReorgCheck::new(consensus, verified, previous, stored, peers));
        if let Some(check) = &mut check {
            self.run_handler(check).await?;
        }
        Ok(VerifiedTip {
            tip: verified.tip(),
            tip_timestamp: verified.proof().tip().header.timestamp,
            stable_tip: verified.stable_tip(),
            previous_tip: previous.map(|proof| proof.tip().to_reference()),
            reorg: check.and_then(ReorgCheck::finish),
        })
    }
}
