//! Which claims are forwarded to the monitors, and when. All times are run times.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use superblock_verifier::{ClaimRecord, Endpoint, UndecidedReason};
use superblock_wire::Request;

use super::{machines::Service, state::SyncState};
use crate::{
    requests::{Part, PlainRequest},
    scheduler::{Need, Priority, Scheduler},
    sync::{CandidateList, plan::Plan},
};

/// The most claims that one sync forwards because they are slow, and the most that it forwards in each period because they
/// prevent an adoption. Slow claims can be harmless, so they must not use up the second limit.
const COMPLAINT_LIMIT: usize = 4;

/// What one complaint is about. A claim that was forwarded can be repeated with known tips, which replace its signed form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Subject {
    /// Among the claims of the evidence.
    index: usize,
    has_known_tips: bool,
}

#[derive(Debug, Default)]
pub(super) struct Complaints {
    monitors: Vec<Endpoint>,
    /// For each claim, the time from which it is forwarded if it holds up the sync.
    due_times: Vec<Duration>,
    draw_time: Option<Duration>,
    sent_subjects: BTreeSet<Subject>,
    suspect_count: usize,
    blocker_count: usize,
    /// When `blocker_count` is reset. Each period is as long as the sync's age, so a long sync adds few complaints to an overload.
    period_end: Duration,
}

/// Returns whether `claim` is no honest peer's, as far as the client can tell. A tip that most monitors or most peers have is slow
/// because of an overload, to which complaints would add.
fn is_disputed(state: &SyncState, claim: &ClaimRecord) -> bool {
    let evidence = state.evidence();
    !evidence.is_attested_block(claim.tip)
        && 2 * evidence.list_claims(claim.tip).count() <= evidence.list_drawn_peers().count()
}

fn has_blocking_known_tips(plan: &Plan, claim: &ClaimRecord) -> bool {
    (claim.lacks_known_tips || !claim.known_tips.is_empty()) && plan.known_tip_peers.contains(&claim.peer)
}

/// Returns whether `claim` holds up the sync.
fn is_blocking(state: &SyncState, plan: &Plan, claim: &ClaimRecord) -> bool {
    has_blocking_known_tips(plan, claim)
        || (is_disputed(state, claim)
            && (plan.queries.contains_key(&claim.tip) || state.get_service(claim.tip) > Service::Prompt))
}

/// Returns whether the peer of `claim` is an entry that has ignored the requests for claims on an idle network. It has then
/// held up the sync since the draw, although its claim arrives only through the next entry.
fn is_withheld(state: &SyncState, claim: &ClaimRecord) -> bool {
    !state.may_be_loaded()
        && state.list_machines(claim.peer).any(|endpoint| state.entries.is_rejected(endpoint))
}

/// Returns the claim that shows a monitor why the claim at `index` holds up the sync. Without known tips, that is its
/// peer's heaviest claim: if that one is near the winner and no heavier, it settles all others.
fn select_subject(state: &SyncState, plan: &Plan, index: usize) -> Option<Subject> {
    let evidence = state.evidence();
    let claim = &evidence.claims()[index];
    if has_blocking_known_tips(plan, claim) {
        return claim.complaint.as_ref().map(|_| Subject { index, has_known_tips: true });
    }
    let claims = evidence.claims().iter().enumerate();
    let (index, _) = claims
        .filter(|(_, own)| own.peer == claim.peer && own.complaint.is_some())
        .min_by_key(|(_, own)| Reverse(evidence.get_tip(own.tip).block().work))?;
    Some(Subject { index, has_known_tips: false })
}

/// Returns whether the planner has found that `claim` prevents an adoption.
fn is_named_by_plan(plan: &Plan, claim: &ClaimRecord) -> bool {
    plan.race_checks.contains_key(&claim.tip)
        || matches!(&plan.blocker, Some(UndecidedReason::SilentHigherClaim { peers, .. }) if peers.contains(&claim.peer.0))
}

impl Complaints {
    pub(super) fn new(list: &CandidateList) -> Self {
        let monitors = (list.peers.len()..).zip(&list.monitors).flat_map(|(peer, monitor)| {
            (0..monitor.replica_count).map(move |replica| Endpoint { peer, replica })
        });
        Self { monitors: monitors.collect(), ..Self::default() }
    }

    /// Forwards each claim that has held up the sync for a quarter of a window. A close race ends it sooner, so its
    /// claims are forwarded at once.
    pub(super) fn send_complaints(&mut self, state: &mut SyncState, scheduler: &mut Scheduler, plan: &Plan) {
        let now = state.clock().run_time();
        let (draw_time, delay) =
            (*self.draw_time.get_or_insert(now), state.evidence().policy().claim_timeout / 4);
        let new_claims = state.evidence().claims().iter().skip(self.due_times.len());
        self.due_times
            .extend(new_claims.map(|claim| delay + if is_withheld(state, claim) { draw_time } else { now }));
        let mut is_deferred = false;
        for (subject, is_proven) in self.list_due_subjects(state, plan, now) {
            if is_proven && now >= self.period_end {
                self.period_end = now.saturating_add(delay.max(now - draw_time));
                self.blocker_count = 0;
            }
            let count = if is_proven { &mut self.blocker_count } else { &mut self.suspect_count };
            if *count < COMPLAINT_LIMIT {
                *count += 1;
                self.sent_subjects.insert(subject);
                self.send_complaint(state, scheduler, subject);
            } else {
                is_deferred |= is_proven;
            }
        }
        let times = self.due_times.iter().copied().chain(is_deferred.then_some(self.period_end));
        let due_time = times.filter(|time| *time > now).min();
        scheduler.wake_at(due_time.map_or(Duration::MAX, |time| state.now().saturating_add(time - now)));
    }

    /// Returns the claims to forward, each with whether the sync has found that it prevents an adoption. Peers take turns, so that
    /// none can displace the complaint about another.
    fn list_due_subjects(&self, state: &SyncState, plan: &Plan, now: Duration) -> Vec<(Subject, bool)> {
        let (evidence, claims) = (state.evidence(), state.evidence().claims());
        let is_racing = |claim| !state.race_checks.is_empty() && is_disputed(state, claim);
        let due_indexes = (0..self.due_times.len()).filter(|&index| {
            is_racing(&claims[index])
                || (self.due_times[index] <= now && is_blocking(state, plan, &claims[index]))
        });
        let subjects =
            BTreeSet::from_iter(due_indexes.filter_map(|index| select_subject(state, plan, index)));
        let mut subjects = Vec::from_iter(subjects.difference(&self.sent_subjects).copied());
        subjects.sort_by_cached_key(|subject| {
            let claim = &claims[subject.index];
            let sent_count =
                self.sent_subjects.iter().filter(|sent| claims[sent.index].peer == claim.peer).count();
            (sent_count, !is_named_by_plan(plan, claim), Reverse(evidence.get_tip(claim.tip).block().work))
        });
        let is_proven = |claim| is_racing(claim) || is_named_by_plan(plan, claim);
        subjects.into_iter().map(|subject| (subject, is_proven(&claims[subject.index]))).collect()
    }

    fn send_complaint(&self, state: &mut SyncState, scheduler: &mut Scheduler, subject: Subject) {
        let Some(complaint) = state.evidence().claims()[subject.index].complaint.clone() else { return };
        // An entry forwards it.
        let recipients = match state.reaches_only_websockets() {
            true => Vec::from_iter(state.list_entries()),
            false => self.monitors.clone(),
        };
        for recipient in recipients {
            let (message, part) =
                (Some(Request::Complaint(complaint.clone())), Part::Complaint(complaint.clone()));
            let request = PlainRequest::Data { message, part: Some((Default::default(), part)) };
            let uses_datagrams = state.has_datagram_answer();
            let id =
                state.table.insert_plain(state.verifier.timeouts_mut(), recipient, request, uses_datagrams);
            scheduler.serve_requests(state, Need::new(&[id], Priority::Once));
        }
    }
}
