//! One attempt of a call: sync, query and save.

use std::time::Duration;

use superblock_chain::BlockReference;
use superblock_proof::Proof;

use super::{
    ClientError, Flag, PeerSummary, Phase, Platform, Progress, Session, SyncReport, VerifiedTip, Wallet,
    progress::OutageWatch,
    queries::Queries,
    state_cache::StateCache,
    sync_run::{CallContext, SyncRun},
};
use crate::{
    query::{
        Announcement, ListTrigger, QueryPeers, ReorgCheck, Search, SearchRequest, SearchResults, SendCheck,
        Suspended,
    },
    state::{KnownStableSends, State},
    sync::{SUSPENSION_THRESHOLD, SyncOutcome, UndecidedReason, VerifiedChain},
};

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
    pub(super) outage_watch: Option<&'a OutageWatch>,
}

pub(super) struct AttemptResult<P: Platform> {
    pub(super) report: SyncReport,
    pub(super) search_results: SearchResults,
    /// The proof of the report's tip.
    pub(super) proof: Option<Proof>,
    /// Whether a newer signed list was fetched.
    pub(super) has_new_list: bool,
    /// Whether a network change, and no suspension, has ended it.
    pub(super) has_network_change: bool,
    /// Set if a later claim has ruled out the verified tip, which has therefore been discarded. The next attempt starts
    /// with this outcome of the continued sync.
    pub(super) continuation: Option<Decision<P>>,
}

/// A sync that has ended.
pub(super) struct Decision<P: Platform> {
    run: SyncRun<P>,
    outcome: SyncOutcome,
    /// A clock reading.
    time: Duration,
}

/// The steps of an attempt after its sync.
struct Attempt<'a, P: Platform> {
    client: &'a Wallet<P>,
    state_cache: &'a mut StateCache,
    context: &'a mut CallContext,
    call: Call<'a>,
    deadline: Duration,
    /// It replaces that of `state_cache` at the end.
    state: State,
    progress: Progress,
    send_check: SendCheck,
    has_resent: bool,
    /// The time since the decision that the peers have taken.
    query_duration: Duration,
    result: AttemptResult<P>,
}

fn get_tip(outcome: &SyncOutcome) -> Option<BlockReference> {
    outcome.result.as_ref().ok().map(VerifiedChain::tip)
}

impl<P: Platform> AttemptResult<P> {
    fn new_undecided(reason: UndecidedReason, list_version: u64) -> Self {
        Self {
            report: SyncReport { list_version, ..SyncReport::new_undecided(reason) },
            search_results: SearchResults::default(),
            proof: None,
            has_new_list: false,
            has_network_change: false,
            continuation: None,
        }
    }
}

impl<P: Platform> Wallet<P> {
    /// `deadline` is a clock reading.
    pub(super) async fn run_attempt(
        &self,
        state_cache: &mut StateCache,
        context: &mut CallContext,
        call: Call<'_>,
        deadline: Duration,
        continuation: Option<Decision<P>>,
        interruption: &Flag,
    ) -> Result<AttemptResult<P>, ClientError> {
        let was_suspended = self.refresh_state(deadline).await;
        let (start, mut progress) = (self.get_time(), Progress::default());
        self.report_progress(progress);
        state_cache.load_state(self.store.as_deref())?;
        let mut state = state_cache.state.clone();
        let list = self.get_list_rules().select_list(&state);
        // Its outcome says nothing about a chain that another process has stored since.
        let continuation = continuation.filter(|_| {
            context.evidence.sync.iter().all(|sync| sync.evidence().stored() == state.chain.as_ref())
        });
        if was_suspended || self.get_time().saturating_sub(start) > SUSPENSION_THRESHOLD {
            return Ok(AttemptResult::new_undecided(UndecidedReason::Suspended, list.version));
        }
        let (is_continuation, earlier_byte_count) = (
            continuation.is_some(),
            continuation.as_ref().map_or(0, |earlier| earlier.run.session.count_bytes()),
        );
        let mut decision = match continuation {
            Some(decision) => decision,
            None if start >= deadline => {
                return Ok(AttemptResult::new_undecided(UndecidedReason::Deadline, list.version));
            }
            None => {
                let mut run = self.start_sync(list, &state, context, deadline, call.outage_watch);
                run.interruption = interruption.clone();
                let outcome = self
                    .run_sync(&mut run, &mut state, context, deadline, call.outage_watch, &mut progress)
                    .await;
                Decision { run, outcome, time: self.get_time() }
            }
        };
        decision.run.interruption = interruption.clone();
        let verified = decision.outcome.result.as_ref().ok();
        let mut attempt = Attempt {
            client: self,
            state_cache,
            context,
            call,
            deadline,
            send_check: self.stage_update(|ledger| SendCheck::new(ledger, verified, state.chain.as_ref())),
            state,
            progress,
            has_resent: false,
            query_duration: Duration::ZERO,
            result: AttemptResult::new_undecided(UndecidedReason::Suspended, decision.run.list.version),
        };
        let mut is_interrupted = attempt.run_queries(&mut decision).await.is_err();
        let next_outcome = attempt.recheck_adoption(&mut decision, is_interrupted).await;
        is_interrupted |=
            next_outcome.as_ref().is_some_and(|next| next.result == Err(UndecidedReason::Suspended));

        let Decision { run, outcome, time } = decision;
        let (verified, result) = (outcome.result.as_ref().ok(), &mut attempt.result);
        result.report.byte_count = run.session.count_bytes() - earlier_byte_count;
        result.report.queued_duration += outcome.queued_duration * u32::from(!is_continuation);
        if verified.is_some() {
            // A delisted peer takes part only for its earlier claim, and is reported only in a refusal.
            result
                .report
                .peers
                .retain(|reported| run.list.peers.iter().any(|peer| peer.key == reported.peer.key));
        }
        // A call follows one new block. After that it keeps a tip that they extend, or the blocks could outrun its queries.
        let next_tip = next_outcome.as_ref().and_then(get_tip).filter(|_| !is_continuation);
        let has_heavier_claim = next_tip.is_some_and(|tip| Some(tip) != get_tip(&outcome))
            || attempt.context.evidence.rules_out(verified);
        result.has_network_change = is_interrupted && !run.session.has_been_suspended();
        result.has_new_list = attempt.state.peer_list != attempt.state_cache.state.peer_list;
        result.continuation = next_outcome
            .filter(|_| has_heavier_claim && !is_interrupted)
            .map(|outcome| Decision { run, outcome, time: self.get_time() });
        attempt.context.skips_resends |= attempt.has_resent && has_heavier_claim && !result.has_new_list;
        Ok(attempt.save_result(verified, time, has_heavier_claim, is_interrupted).await)
    }
}

impl<P: Platform> Attempt<'_, P> {
    /// Asks about the reorg, the payments, the stored sends and the list, and fills in the report.
    async fn run_queries(
        &mut self,
        Decision { run, outcome, time }: &mut Decision<P>,
    ) -> Result<(), Suspended> {
        let Self {
            client,
            state,
            call,
            send_check,
            result: AttemptResult { report, search_results, .. },
            ..
        } = self;
        let (has_drawn, consensus) = (!self.context.evidence.lacks_draw(), &client.network.consensus);
        let mut queries = Queries::new(client, &mut run.session, self.deadline, &run.interruption);
        (queries.sync, queries.progress) = (
            self.context.evidence.sync.as_deref_mut(),
            Progress { phase: Phase::Confirming, ..self.progress },
        );
        queries.entries.clone_from(&outcome.query_entries);
        let peers = QueryPeers {
            listed_entry: outcome
                .entry
                .filter(|entry| run.candidates.get_entry_indexes().contains(&entry.peer)),
            ..queries.select_peers(&outcome.peers, &state.peer_memory)
        };
        let tracked_sends =
            send_check.checked_sends.iter().filter(|_| !call.hides_sends).map(|(id, block)| (*id, *block));
        let payments: Vec<_> = call.search.payments.iter().copied().chain(tracked_sends).collect();
        let queried = async {
            report.set_result(match &outcome.result {
                Ok(verified) => Ok(queries.describe_tip(verified, &peers, self.state_cache).await?),
                Err(UndecidedReason::Suspended) => return Err(Suspended),
                Err(reason) => Err(reason.clone()),
            });
            report.retry_after = outcome.retry_after.or(report.retry_after);
            if let Ok(verified) = &outcome.result {
                if let item_count @ 1.. = payments.len() + call.search.blocks.len() {
                    client.report_progress(queries.progress);
                    queries.session.get_budget().record_item_count(item_count);
                    let mut search = Search::new(
                        consensus,
                        verified,
                        &peers,
                        SearchRequest { payments: &payments, ..call.search },
                    );
                    let search_outcome = queries.run_handler(&mut search).await?;
                    *search_results = search.finish(&search_outcome);
                    // The wait of a follower's search must not postpone its polls.
                    let is_deferred = call.known_sends.is_none()
                        && call.search.payments.iter().any(|(id, _)| {
                            let payment = search_results.get_payment(*id);
                            payment.confirmation.is_none() && payment.answered_peer_count == 0
                        });
                    report.retry_after = search_outcome.retry_after.filter(|_| is_deferred);
                }
                client
                    .stage_update(|ledger| send_check.apply_search_results(ledger, verified, search_results));
            }
            let has_answer = outcome.peers.iter().any(|peer| peer.tip.is_some());
            if has_answer
                && !send_check.checked_sends.is_empty()
                && !call.hides_sends
                && !self.context.skips_resends
            {
                let round_trip_count = queries.round_trip_count;
                queries.resend_transactions(&peers, send_check).await?;
                self.has_resent = queries.round_trip_count > round_trip_count;
            }
            let is_known = |version| outcome.peers.iter().all(|peer| peer.list_version <= version);
            let trigger = match outcome.result {
                Ok(_) if client.get_list_rules().find_presumed_version(state).is_none_or(is_known) => {
                    return Ok(());
                }
                Err(UndecidedReason::Overloaded) => return Ok(()),
                Err(_) if !has_drawn || call.outage_watch.is_some_and(OutageWatch::is_silent) => {
                    return Ok(());
                }
                Ok(_) => ListTrigger::VerifiedSync(&outcome.peers, outcome.entry),
                Err(_)
                    if !has_answer && !client.get_list_rules().list_shipped_entries(&run.list).is_empty() =>
                {
                    Box::pin(client.fetch_shipped_list(state, &run.list, self.deadline)).await;
                    return Ok(());
                }
                Err(_) => queries.draw_shipped_sources(&run.list, &outcome.peers),
            };
            queries.update_list(state, trigger).await
        }
        .await;
        queries.record_slow_peers(&mut state.peer_memory);
        report.record_outcome(outcome, queries.session, time.saturating_sub(run.started_at));
        report.round_trip_count += queries.round_trip_count;
        (report.queued_duration, self.query_duration) = (queries.queued_duration, queries.duration);
        queried
    }

    /// The verifier has the last word, on all claims of the call. If they rule out the verified tip, the sync continues,
    /// and its next outcome is returned.
    async fn recheck_adoption(
        &mut self,
        Decision { run, outcome, .. }: &mut Decision<P>,
        is_interrupted: bool,
    ) -> Option<SyncOutcome> {
        let sync = self.context.evidence.sync.as_deref_mut().expect("`start_sync` has created it");
        run.session.drain_inputs(|input| sync.add_late_input(input)).await;
        if is_interrupted || !self.context.evidence.rules_out(outcome.result.as_ref().ok()) {
            return None;
        }
        let resume_time = self.client.get_time();
        self.context.evidence.sync.as_mut()?.resume(resume_time.saturating_sub(run.started_at));
        let next = self
            .client
            .run_sync(run, &mut self.state, self.context, self.deadline, None, &mut self.progress)
            .await;
        self.query_duration += self.client.get_time().saturating_sub(resume_time);
        let report = &mut self.result.report;
        if get_tip(&next) == get_tip(outcome) {
            report.peers = next.peers.iter().map(|peer| PeerSummary::new(peer, &run.session)).collect();
        }
        report.round_trip_count += next.round_trip_count - outcome.round_trip_count;
        report.header_count = next.header_count;
        Some(next)
    }

    /// Stores the state, with the `verified` chain unless a heavier claim has discarded that.
    async fn save_result(
        self,
        verified: Option<&VerifiedChain>,
        decision_time: Duration,
        has_heavier_claim: bool,
        is_interrupted: bool,
    ) -> AttemptResult<P> {
        let Self { client, state_cache, state, mut send_check, mut result, .. } = self;
        let verified = verified.filter(|_| !has_heavier_claim);
        if !has_heavier_claim {
            client.stage_update(|ledger| send_check.commit_changes(ledger));
        }
        let chain = verified.map(VerifiedChain::chain);
        state_cache.state = State { chain: chain.cloned().or(state.chain), ..state };
        if client.needs_save(state_cache) {
            client.report_progress(Progress { phase: Phase::Saving, ..self.progress });
        }
        let is_outdated = || {
            is_interrupted
                || client.get_time().saturating_sub(decision_time + self.query_duration) > MAXIMUM_RESULT_AGE
        };
        if let Some(chain) = chain.filter(|_| !is_outdated()) {
            client.erase_extension_notice(&chain.proof);
        }
        result.report.save_error = client.save_state(state_cache, self.deadline).await.err();
        let known_sends = [Some(&state_cache.known_sends), self.call.known_sends];
        result.report.sends =
            client.stage_update(|ledger| send_check.describe_sends(ledger, known_sends, verified));
        let is_outdated = is_outdated();
        if is_outdated || has_heavier_claim {
            result.report.discard_result(if is_outdated {
                UndecidedReason::Suspended
            } else {
                UndecidedReason::Deadline
            });
            result.search_results = SearchResults::default();
        }
        result.proof = chain.filter(|_| result.report.result.is_ok()).map(|chain| chain.proof.clone());
        result
    }
}

impl<P: Platform> Queries<'_, P> {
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
