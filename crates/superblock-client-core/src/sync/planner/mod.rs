//! What to ask next, and when to give up.

mod advisory;
mod audit;
mod dispute;
mod extensions;
mod floor;
mod fork_search;
mod known_tips;
mod leader;
mod peers;
mod speculation;

use std::{cmp::Reverse, time::Duration};

use litemap::LiteMap;
use superblock_chain::Work;
use superblock_verifier::{
    AuditGap, ClaimState, Endpoint, Evidence, Missing, TipIndex, UndecidedReason, VerifiedChain,
};

use super::{
    dispatch::{Service, SyncState},
    plan::{LARGE_SAMPLE_COUNT, Plan, Query, explain_lack_of_tips},
};

/// Returns the plan, after doing the part of it that needs no reply: drawing peers and samples, and merging proofs.
pub(super) fn build_plan(state: &mut SyncState) -> Plan {
    loop {
        let plan = Planner::new(state).run();
        let mut has_changed = (0..plan.draw_count).filter_map(|_| state.verifier.draw_peer()).count() > 0;
        // In a partition, only marked peers may have the stored chain.
        has_changed |= matches!(plan.result, Some(Err(UndecidedReason::BelowStoredWork { .. })))
            && state.verifier.include_marked_peers();
        if let Some(tip) = plan.advisory.promoted_tip {
            state.verifier.promote_advisory_claims(tip);
            continue;
        }
        // The large audit of one tip can serve its relatives, which only the next plan shows.
        let is_large = |query: &Query| query.draw.is_some_and(|(_, count)| count > LARGE_SAMPLE_COUNT);
        let large_tips = plan.queries.iter().filter(|(_, query)| is_large(query)).map(|(tip, _)| *tip);
        let heaviest = large_tips.min_by_key(|tip| Reverse(state.evidence().get_tip(*tip).block().work));
        for (&tip, query) in plan.queries.iter().chain(&plan.advisory.queries) {
            if let Some((start_work, count)) =
                query.draw.filter(|_| !is_large(query) || heaviest == Some(tip))
            {
                state.verifier.draw_samples(tip, start_work, count);
                has_changed = true;
            }
            has_changed |=
                state.evidence().get_tip(tip).proof().is_none() && state.verifier.merge_known_headers(tip);
        }
        if !has_changed {
            state.race_checks.extend(plan.race_checks.clone());
            return plan;
        }
    }
}

/// Why a step of the plan has no result.
#[derive(Debug)]
enum Halt {
    Pending,
    /// No reply that is still expected can lead to this tip.
    Refuse(UndecidedReason),
}

type Step<T> = Result<T, Halt>;

fn wait_until(is_satisfied: bool) -> Step<()> {
    is_satisfied.then_some(()).ok_or(Halt::Pending)
}

/// Builds one plan. Each step that lacks evidence records it there.
struct Planner<'a> {
    state: &'a SyncState,
    evidence: &'a Evidence,
    plan: Plan,
    /// The unrefuted tips, the heaviest first. A plan compares each with all others, so these facts are computed once.
    ranking: Vec<TipIndex>,
    services: LiteMap<TipIndex, Service>,
    /// Whether any peer has been refuted, or any claimant slow.
    has_misbehaviour: bool,
    /// The tip that is expected to win.
    expected_winner: Option<TipIndex>,
    asks_skipped_peers: bool,
}

impl<'a> Planner<'a> {
    fn new(state: &'a SyncState) -> Self {
        let evidence = state.evidence();
        let has_misbehaviour = evidence.list_drawn_peers().any(|(_, peer)| peer.wrong_reply.is_some())
            || evidence.claims().iter().any(|claim| {
                claim.state != ClaimState::Standing
                    || state
                        .get_machine(Endpoint { peer: claim.peer.0, replica: claim.replica.unwrap_or(0) })
                        .is_slow
            });
        // In a tie, the entry's tip needs no request to a peer.
        let ranking = evidence.rank_tips_by(|tip| state.is_entry_tip(tip));
        Self {
            state,
            services: ranking.iter().map(|tip| (*tip, state.get_service(*tip))).collect(),
            ranking,
            evidence,
            plan: Plan::default(),
            has_misbehaviour,
            expected_winner: None,
            asks_skipped_peers: false,
        }
    }

    fn run(mut self) -> Plan {
        self.draw_missing_peers();
        let result = match self.select_winner() {
            Err(Halt::Pending) => Err(self.find_final_blocker().map_or(Halt::Pending, Halt::Refuse)),
            result => result,
        };
        if let Err(Halt::Refuse(reason)) = &result
            && !matches!(
                reason,
                UndecidedReason::CloseRace { .. }
                    | UndecidedReason::HeaderBudget
                    | UndecidedReason::Unattested
            )
        {
            self.widen_sample();
            (self.expected_winner, self.asks_skipped_peers) = (None, true);
        }
        if matches!(result, Err(Halt::Pending)) && self.plan.advisory.gaps.is_empty() {
            self.start_advisory_checks();
            // A drawn peer's further claim can only matter before an adoption.
            self.plan
                .advisory
                .gaps
                .retain(|(endpoint, _)| self.evidence.find_drawn_peer(*endpoint).is_none());
        }
        self.list_awaited_machines();
        let machines = &self.plan.awaited_machines;
        let has_heard_all = self.plan.draw_count == 0
            && machines.iter().all(|endpoint| self.evidence.lacks_address(*endpoint));
        self.plan.result = match (result, self.evidence.check_quorum()) {
            (Ok(chain), _) => Some(Ok(chain)),
            _ if self.evidence.is_over_budget() => Some(Err(UndecidedReason::HeaderBudget)),
            _ if has_heard_all && !machines.is_empty() && self.state.verifier.has_answer() => {
                Some(Err(match self.evidence.has_monitors() {
                    true => UndecidedReason::Unattested,
                    false => UndecidedReason::UnresolvedName { machines: machines.clone() },
                }))
            }
            (Err(Halt::Refuse(reason)), _) | (_, Err(reason)) if has_heard_all => Some(Err(reason)),
            _ => None,
        };
        if self.plan.result.is_some() {
            (self.plan.draw_count, self.plan.queries) = (0, LiteMap::new());
        }
        self.plan
    }

    /// Examines the tips from the heaviest down, for as long as all heavier ones are slow.
    fn select_winner(&mut self) -> Step<VerifiedChain> {
        let (evidence, mut ranking) = (self.evidence, self.ranking.clone());
        self.expected_winner = ranking.first().copied();
        wait_until(evidence.list_drawn_peers().next().is_some() || evidence.peers().is_empty())?;
        self.prefetch_proof(&ranking)?;
        wait_until(!self.is_claim_expected() || (self.has_misbehaviour && !ranking.is_empty()))?;
        let extensions = self.extract_extensions(&mut ranking);
        let first_tip = *ranking.first().ok_or_else(|| Halt::Refuse(explain_lack_of_tips(evidence)))?;
        for (rank, &tip) in ranking.iter().enumerate() {
            if rank > 0 && (!evidence.has_ready_peer(tip) || self.is_budget_reserved(&ranking[..rank], tip)) {
                continue;
            }
            // A heavier tip of another branch must beat the extensions too. Their base suffices for its screen.
            let rival_extensions = extensions.iter().filter(|other| {
                evidence.get_tip(tip).proof().is_some() && self.get_work(**other) < self.get_work(tip)
            });
            let others = rival_extensions.chain(&ranking).copied().filter(|other| *other != tip);
            let (heavier, lighter): (Vec<_>, Vec<_>) =
                others.partition(|other| self.get_work(*other) > self.get_work(tip));
            if self.has_slow_claimants(tip)
                || !heavier.iter().all(|other| evidence.is_recent_ancestor(tip, *other))
            {
                self.draw_supporters();
            }
            let is_prompt = self.get_service(tip) == Service::Prompt;
            let result = self.examine_tip(tip, &lighter);
            if result.is_ok() || is_prompt {
                self.expected_winner = Some(tip);
            }
            if matches!(result, Err(Halt::Pending)) && !self.is_queried(tip) && self.is_outranked(tip) {
                self.record_blockers(tip, &heavier);
            }
            match result.map(|()| evidence.check_adoption(tip, self.state.get_unix_time())) {
                Ok(Ok(chain)) => {
                    let adopt =
                        |tip: &TipIndex| evidence.check_adoption(*tip, self.state.get_unix_time()).ok();
                    return Ok(extensions.iter().find_map(adopt).unwrap_or(chain));
                }
                Ok(Err(_)) | Err(Halt::Refuse(_))
                    if extensions.iter().any(|tip| evidence.get_tip(*tip).walk().headers().is_empty()) =>
                {
                    return Err(Halt::Pending);
                }
                Ok(Err(Missing::Eligibility(reason))) | Err(Halt::Refuse(reason)) => {
                    if rank == 0 && self.get_service(tip) < Service::Stalled {
                        self.seek_stored_work(tip)?;
                    }
                    return Err(match (rank > 0).then(|| self.wait_for_blockers(tip, &ranking[..rank])) {
                        // Overruling the heavier tips would not end the race.
                        Some(Halt::Refuse(_)) if matches!(reason, UndecidedReason::CloseRace { .. }) => {
                            Halt::Refuse(reason)
                        }
                        halt => halt.unwrap_or(Halt::Refuse(reason)),
                    });
                }
                Ok(Err(Missing::Comparison(unserved))) => {
                    self.seek_supporters(tip, &unserved);
                    return Err(self.wait_for_blockers(tip, &unserved));
                }
                Ok(Err(Missing::Support { unserved, fresh_from })) => {
                    self.seek_supporters(tip, &unserved);
                    wait_until(!unserved.is_empty())?;
                    self.refresh_against_orphans(tip, &unserved);
                    let halt = self.wait_for_blockers(tip, &unserved);
                    return self.refresh_support(tip, &unserved, fresh_from).and(Err(halt));
                }
                Ok(Err(Missing::KnownTips(unbeaten))) => return Err(self.wait_for_known_tips(tip, &unbeaten)),
                Ok(Err(Missing::Floor(gaps))) => return Err(self.wait_for_floor(tip, &heavier, &gaps)),
                Ok(Err(Missing::Attestations)) => return Err(Halt::Refuse(UndecidedReason::Unattested)),
                Ok(Err(Missing::Advisory(gaps))) => return Err(self.examine_advisory_tips(tip, gaps)),
                Ok(Err(_)) => return Err(Halt::Pending),
                Err(Halt::Pending) if is_prompt => {
                    self.screen_lighter_tips(&ranking[rank..]);
                    return Err(Halt::Pending);
                }
                Err(Halt::Pending) => {}
            }
        }
        self.widen_sample();
        self.asks_skipped_peers |= self.get_service(first_tip) == Service::Stalled;
        Err(Halt::Pending)
    }

    /// Records that the `slow` tips hold up `winner`.
    fn record_blockers(&mut self, winner: TipIndex, slow: &[TipIndex]) -> UndecidedReason {
        self.draw_supporters();
        self.refresh_claims_early(slow);
        let reason = UndecidedReason::SilentHigherClaim {
            claimed_work: slow.iter().map(|tip| self.get_work(*tip)).max().unwrap_or(0),
            work: self.get_work(winner),
            peers: self.evidence.list_claimants(slow).iter().map(|peer| peer.0).collect(),
        };
        self.plan.blocker.insert(reason).clone()
    }

    /// The sync refuses once the `slow` tips have stalled, and have answered no round for more than two timeouts.
    fn wait_for_blockers(&mut self, winner: TipIndex, slow: &[TipIndex]) -> Halt {
        let reason = self.record_blockers(winner, slow);
        if self.has_blocker_timeout_expired(slow) { Halt::Refuse(reason) } else { Halt::Pending }
    }

    /// Returns the refusal of a sync without a `supporter_count` whose tips have all stalled on an idle network, or whose
    /// heaviest tip has stalled and extends no other.
    /// No result of a dispute among the lighter tips could be adopted, and each round of a slow one takes seconds.
    fn find_final_blocker(&self) -> Option<UndecidedReason> {
        let evidence = self.evidence;
        // Until then, further stallers are found and named.
        let is_old = self.state.now() >= evidence.policy().request_timeout.saturating_mul(3);
        let ranking = (is_old && !evidence.policy().allows_overruling()).then(|| evidence.rank_tips())?;
        let (stalled, served): (Vec<TipIndex>, Vec<_>) = ranking
            .iter()
            .partition(|tip| evidence.list_claims(**tip).all(|claim| evidence.has_expired(claim)));
        // A peer that answers each round with a new tip always has a claim that has stalled without a timeout.
        if evidence.list_valid_claims().all(|claim| claim.state != ClaimState::Standing)
            && !self.state.may_be_loaded()
            && !ranking.is_empty()
            && self.has_blocker_timeout_expired(&ranking)
        {
            return Some(explain_lack_of_tips(evidence));
        }
        let prompt_tip = served.iter().find(|tip| self.get_service(**tip) == Service::Prompt);
        let (heaviest, work) = (*ranking.first()?, self.get_work(*prompt_tip.or(served.first())?));
        let heavier = Vec::from_iter(stalled.into_iter().filter(|tip| self.get_work(*tip) > work));
        let is_final = heavier.contains(&heaviest)
            && self.is_queried(heaviest)
            && self.has_blocker_timeout_expired(&[heaviest])
            && !served.iter().any(|tip| evidence.is_recent_ancestor(*tip, heaviest));
        is_final.then(|| UndecidedReason::SilentHigherClaim {
            claimed_work: self.get_work(heaviest),
            work,
            peers: evidence.list_claimants(&heavier).iter().map(|peer| peer.0).collect(),
        })
    }

    fn has_blocker_timeout_expired(&self, slow: &[TipIndex]) -> bool {
        let machines =
            self.evidence.list_claimants(slow).into_iter().flat_map(|peer| self.state.list_machines(peer));
        let answered_at =
            machines.map(|endpoint| self.state.get_machine(endpoint).answered_at).max().unwrap_or_default();
        slow.iter().all(|tip| self.get_service(*tip) == Service::Stalled)
            && self.state.now().saturating_sub(answered_at) >= self.get_blocker_timeout()
    }

    fn get_blocker_timeout(&self) -> Duration {
        (self.evidence.policy().request_timeout / 5).saturating_mul(12)
    }

    fn has_slow_claimants(&self, tip: TipIndex) -> bool {
        self.evidence.list_claims(tip).filter(|claim| self.state.is_slow(claim.peer)).count() > 1
    }

    fn has_only_unready_claimants(&self, tip: TipIndex) -> bool {
        self.evidence.list_claims(tip).all(|claim| claim.ready_request.is_none())
    }

    fn get_service(&self, tip: TipIndex) -> Service {
        self.services.get(&tip).copied().unwrap_or(Service::Stalled)
    }

    fn get_work(&self, tip: TipIndex) -> Work {
        self.evidence.get_tip(tip).block().work
    }

    fn get_query(&mut self, tip: TipIndex) -> &mut Query {
        self.plan.queries.entry(tip).or_default()
    }

    /// Requests `gap` of `tip`. Returns whether it is empty, and every sample of the tip has been answered.
    fn request_gap(&mut self, tip: TipIndex, gap: AuditGap) -> bool {
        let (is_empty, query) = (gap == AuditGap::default(), self.get_query(tip));
        query.round.heights.extend(gap.heights);
        // Samples of a longer span also serve the shorter ones, so the longest is drawn first.
        query.draw =
            query.draw.into_iter().chain(gap.draws).min_by_key(|(work, count)| (*work, Reverse(*count)));
        is_empty && self.evidence.get_tip(tip).unanswered_points().is_empty()
    }
}
