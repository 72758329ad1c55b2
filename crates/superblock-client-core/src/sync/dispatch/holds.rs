//! What a sync asks its entry again, instead of a peer that has not admitted it.
//!
//! A third of all syncs draw any one peer. If they all turn to it because it is slow, restarting or ahead of the others, they keep it so.
//! A dead peer can bear that, so a sync *holds* a direct request only while there is reason to expect its answer at the entry:
//!
//! | held | while |
//! |---|---|
//! | an omitted or unready claim | a busy or listed relay says that it is pending, because the peer was in order a moment ago |
//! | the claim of a peer that is a few blocks behind | the entry is asked for it once more |
//! | the full attempt at a peer whose relayed claim does not suffice | its datagrams are repeated at doubling intervals |
//! | the claim of a *down* peer | the first relay request is open, or it is pending |
//! | the rounds about a new block | most peers lack that block too |
//!
//! Nobody can verify those reasons. So all holds of a sync end together after [`HOLD_DURATION`], which starts again once if a peer returns during its attempt, and a second entry is asked
//! meanwhile. A held request runs no timer, so a hold can delay a timeout but never cause one.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{ClaimKind, Endpoint, PeerIndex, RequestId, TipIndex};
use superblock_wire::relay::PENDING_DURATION;

use super::state::{HoldStage, Purpose, SyncState};
use crate::{
    requests::Entry,
    scheduler::{Need, Priority, Scheduler},
    sync::compute_overload_deadline,
};

/// A relay starts a batch at this interval, and then waits for a silent peer for at most 400 ms.
pub(super) const BATCH_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const RELAY_SERVICE_TIME: Duration = BATCH_INTERVAL.saturating_add(Duration::from_millis(400));
/// It outlasts a restart, and the full attempts that are under way when a dead peer returns.
const HOLD_DURATION: Duration = PENDING_DURATION.saturating_add(Duration::from_secs(2));
/// The same for a *down* peer. Every sync asks it, so a hostile one must not be able to delay them for long.
const DOWN_PEER_HOLD_DURATION: Duration = Duration::from_millis(1200);
/// The time before the entry is asked again. It doubles up to the second value.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(200);
const LONGEST_RETRY_DELAY: Duration = Duration::from_millis(1200);
/// The most machines that get a hello because only one relay says that a claim is pending.
const FURTHER_HELLO_LIMIT: u32 = 2;
/// The requests for a held claim before the first of those, if the sync has a quorum. They take 3.5 s, which outlasts most pauses.
const UNCHECKED_REQUEST_COUNT: u32 = 4;

/// The relay requests for held claims.
#[derive(Debug, Default)]
pub(super) struct Holds {
    /// The last one, and the link time of the next.
    request: Option<RequestId>,
    retry_time: Duration,
    request_count: u32,
    sources: BTreeSet<Endpoint>,
    /// The requests for lagging claims that one of them has stood in for, each with that one.
    refreshes: Vec<(RequestId, RequestId)>,
    hello_count: u32,
}

/// Returns the time between the entry's answer number `answer_count` and the next request for the same thing.
pub(super) fn compute_retry_delay(answer_count: u32) -> Duration {
    (FIRST_RETRY_DELAY * (1 << answer_count.saturating_sub(1).min(8))).min(LONGEST_RETRY_DELAY)
}

impl SyncState {
    /// Returns whether `entry` has lost a request with its due ticket, and answered none. It may have died during the wait.
    pub(super) fn ignores_ticket(&self, entry: Endpoint) -> bool {
        let mut requests =
            self.table.entries().iter().filter(|(_, own)| own.endpoint == entry && own.is_sent());
        self.table.get_machine(entry).queued_at.is_some() && requests.any(|(id, _)| !self.is_in_flight(*id))
    }

    /// Returns false once the sync has used up its time for holds.
    pub(super) fn may_hold(&self) -> bool {
        self.hold_times.end.is_none_or(|time| self.now() < time) && !self.is_flooded()
    }

    /// Returns the end of a hold that starts now. It leaves time for a window, and takes at most half of the rest.
    fn compute_hold_end(&self) -> Duration {
        let window = self.evidence().policy().claim_timeout;
        let reserved_time = self.clock().elapsed().saturating_add(window).saturating_add(window / 4);
        self.now() + HOLD_DURATION.min(self.options.deadline.saturating_sub(reserved_time) / 2)
    }

    /// Returns the most time that holds have added to the sync.
    pub(in crate::sync) fn get_hold_allowance(&self) -> Duration {
        HOLD_DURATION
            * (u32::from(self.hold_times.end.is_some())
                + u32::from(self.hold_times.stage == HoldStage::Second))
    }

    /// Records that this step holds a request.
    pub(super) fn record_hold(&mut self, scheduler: &mut Scheduler) {
        let end = self.compute_hold_end();
        scheduler.wake_at(*self.hold_times.end.get_or_insert(end));
    }

    /// Starts a second hold if a peer of `ids` has returned, after the first hold had ended early. A peer that has started anew needs
    /// that time to become ready.
    fn resume_holds(&mut self, ids: &[RequestId]) {
        let requests = ids.iter().map(|id| &self.table.entries()[id]);
        let is_pending = |entry: &Entry| self.list_pending_relays(entry.endpoint.peer).next().is_some();
        let has_pending = requests.clone().any(is_pending);
        let has_attempt = requests.clone().any(|entry| entry.first_attempt_at.is_some());
        let is_early = self.hold_times.end.is_some_and(|time| self.now() < time);
        match self.hold_times.stage {
            HoldStage::First if is_early && has_attempt && !has_pending => {
                self.hold_times.stage = HoldStage::Interrupted
            }
            HoldStage::Interrupted if has_pending => {
                (self.hold_times.end, self.hold_times.stage) =
                    (Some(self.compute_hold_end()), HoldStage::Second)
            }
            _ => {}
        }
    }

    /// Returns the peers that have named known tips, and have not been ready since.
    fn list_starting_peers(&self) -> impl Iterator<Item = PeerIndex> {
        self.evidence().list_drawn_peers().map(|(peer, _)| peer).filter(|peer| {
            let mut claims = self.evidence().list_peer_claims(*peer);
            claims.clone().any(|claim| !claim.known_tips.is_empty())
                && claims.all(|claim| claim.ready_request.is_none())
        })
    }

    /// Returns the relays that say that the claim of `peer` is pending, and that serve many wallets.
    fn list_pending_relays(&self, peer: usize) -> impl Iterator<Item = Endpoint> {
        self.evidence().nodes()[peer].pending_relays.iter().copied().filter(|source| {
            (self.may_be_loaded() && self.table.get_machine(*source).is_busy)
                || self.entries.order.is_listed_entry(*source)
        })
    }

    /// Returns whether the request `id` for a claim is held, because that is pending at a relay.
    pub(super) fn is_pending_claim(&self, id: RequestId) -> bool {
        self.may_hold()
            && self
                .get_request(id)
                .is_some_and(|(endpoint, _)| self.list_pending_relays(endpoint.peer).next().is_some())
            && (self.table.entries()[&id].first_attempt_at.is_none() || self.has_time_for_restart())
    }

    /// Returns whether a full attempt that starts again after the hold ends before the deadline, even at a machine that completes connects.
    fn has_time_for_restart(&self) -> bool {
        let (deadline, end) =
            (self.options.deadline, self.hold_times.end.unwrap_or_else(|| self.compute_hold_end()));
        let attempt_duration =
            compute_overload_deadline(deadline).max(self.evidence().policy().claim_timeout);
        deadline.saturating_sub(self.clock().elapsed() + end.saturating_sub(self.now())) >= attempt_duration
    }

    /// Returns whether `id` is an unsent request to a peer whose only relayed claim is a few blocks behind the heaviest tip.
    fn is_lagging_claim(&self, id: RequestId) -> bool {
        let evidence = self.evidence();
        let Some((endpoint, Purpose::Claim(ClaimKind::First))) = self.get_request(id) else { return false };
        let (peer, get_work) = (PeerIndex(endpoint.peer), |tip| evidence.get_tip(tip).block().work);
        let is_behind = |tip| {
            evidence.list_peer_claims(peer).all(|claim| {
                claim.ready_request.is_some()
                    && get_work(claim.tip) < get_work(tip)
                    && evidence.is_near(tip, claim)
            })
        };
        self.may_be_loaded()
            && evidence.nodes()[peer.0].has_answered()
            && evidence.accepts_any_machine(peer)
            && !self.table.entries()[&id].is_sent()
            && evidence.rank_tips().first().copied().is_some_and(is_behind)
    }

    /// Returns whether `id` gets no full attempt yet, because a relay has shown that its peer's only machine is alive.
    pub(super) fn is_paced_claim(&self, id: RequestId) -> bool {
        let entry = &self.table.entries()[&id];
        let peer = &self.evidence().nodes()[entry.endpoint.peer];
        self.is_loaded()
            && self.may_hold()
            && peer.has_answered()
            && peer.windows.len() == 1
            && !self.table.prefers_stream(entry)
    }

    /// Returns the peers whose full attempts are under way, and could end with a relayed claim.
    fn list_attempted_peers(&self) -> BTreeSet<PeerIndex> {
        let attempts = self.list_requests().filter(|(id, entry, purpose)| {
            let peer = &self.evidence().nodes()[entry.endpoint.peer];
            matches!(purpose, Purpose::Claim(_))
                && entry.first_attempt_at.is_some()
                && self.verifier.timeouts().estimate_expiry(*id).is_some()
                && (!peer.has_answered() || peer.windows.len() == 1)
        });
        attempts.map(|(_, entry, _)| PeerIndex(entry.endpoint.peer)).collect()
    }

    /// Returns the *down* peers whose claims a relay request should name, because every sync needs them.
    pub(super) fn list_relayed_down_peers(&self) -> BTreeSet<PeerIndex> {
        let is_relayed = |endpoint: &Endpoint| {
            self.down_machines.contains(endpoint)
                && self.list_machines(PeerIndex(endpoint.peer)).count() == 1
                && endpoint.peer < self.evidence().peers().len()
                && (self.may_be_loaded() || self.has_current_listed_entry())
                && self.hold_times.down_peer_end.is_none_or(|time| self.now() < time)
        };
        self.evidence().list_unheard_machines().filter(is_relayed).map(|own| PeerIndex(own.peer)).collect()
    }

    /// Returns those of them that are not asked directly yet.
    pub(super) fn hold_down_peers(&mut self, scheduler: &mut Scheduler) -> BTreeSet<PeerIndex> {
        let (mut peers, has_answer) = (self.list_relayed_down_peers(), self.has_quorum());
        peers.retain(|peer| !has_answer || self.list_pending_relays(peer.0).next().is_some());
        if has_answer && !peers.is_empty() {
            let end = self.now() + DOWN_PEER_HOLD_DURATION;
            scheduler.wake_at(*self.hold_times.down_peer_end.get_or_insert(end));
        }
        peers
    }

    /// Returns whether only the entries are asked about `tip`, because it is probably a block on its way to them.
    pub(super) fn is_awaited_block(&self, tip: TipIndex) -> bool {
        let (evidence, get_work) = (self.evidence(), |tip| self.evidence().get_tip(tip).block().work);
        if !self.may_be_loaded() || !self.may_hold() || evidence.is_attested_block(tip) {
            return false;
        }
        let (mut near_peers, mut holders) = (BTreeSet::new(), BTreeSet::new());
        for claim in evidence.list_valid_claims() {
            if get_work(claim.tip) >= get_work(tip) {
                holders.insert(claim.peer);
            } else if claim.ready_request.is_some() && evidence.is_near(tip, claim) {
                near_peers.insert(claim.peer);
            }
        }
        near_peers.difference(&holders).count() > holders.len()
            && self.list_entries().any(|entry| {
                let machine = self.table.get_machine(entry);
                machine.is_busy && machine.greeting.is_some_and(|greeting| !greeting.is_catching_up)
            })
    }
}

impl Holds {
    /// Removes the held requests from `ids`, those for the awaited claims, and asks an entry for them when that is due.
    /// Returns whether the sync needs an entry first.
    pub(super) fn hold_claims(
        &mut self,
        state: &mut SyncState,
        scheduler: &mut Scheduler,
        ids: &mut Vec<RequestId>,
    ) -> bool {
        let entries = Vec::from_iter(state.list_entries().filter(|entry| state.has_room(*entry)));
        state.resume_holds(ids);
        let pending_ids = Vec::from_iter(ids.extract_if(.., |id| state.is_pending_claim(*id)));
        // The attempts of many syncs may be what keeps a live peer from answering, so their time must not count.
        for id in &pending_ids {
            if state.table.entries()[id].first_attempt_at.is_some() {
                state.table.restart_request(state.verifier.timeouts_mut(), *id);
            }
        }
        ids.retain(|id| {
            !self.refreshes.iter().any(|(own, relay_id)| own == id && is_timely(state, scheduler, *relay_id))
        });
        let lagging_ids = Vec::from_iter(ids.extract_if(.., |id| {
            !entries.is_empty()
                && self.refreshes.iter().all(|(own, _)| own != id)
                && state.is_lagging_claim(*id)
        }));
        let get_peer = |id: &RequestId| PeerIndex(state.table.entries()[id].endpoint.peer);
        let mut peers = BTreeSet::from_iter(pending_ids.iter().chain(&lagging_ids).map(get_peer));
        if state.has_quorum() {
            peers.extend(state.hold_down_peers(scheduler));
        }
        if !pending_ids.is_empty() {
            state.record_hold(scheduler);
        }
        let is_holding = !peers.is_empty();
        let listed_entry = entries.iter().copied().find(|entry| state.entries.order.is_listed_entry(*entry));
        if listed_entry.is_some() {
            peers.extend(state.list_attempted_peers());
            peers.extend(state.list_starting_peers().filter(|_| state.may_be_loaded()));
        }
        let compute_delay =
            |count| if is_holding { compute_retry_delay(count + 1) } else { LONGEST_RETRY_DELAY };
        if peers.is_empty() || entries.is_empty() {
            return !pending_ids.is_empty();
        }
        if self.request.take_if(|id| state.get_request(*id).is_none()).is_some() || self.retry_time.is_zero()
        {
            self.retry_time = state.now() + compute_delay(self.request_count);
        }
        let new_entry =
            entries.iter().copied().find(|entry| !self.sources.is_empty() && !self.sources.contains(entry));
        let is_due = !lagging_ids.is_empty()
            || new_entry.is_some()
            || (self.request.is_none_or(|id| !is_timely(state, scheduler, id))
                && scheduler.is_due(state.verifier.timeouts(), self.retry_time));
        if !is_due {
            return false;
        }
        // Only a relay that says that a claim is pending can withdraw that.
        let relays = BTreeSet::from_iter(peers.iter().flat_map(|peer| state.list_pending_relays(peer.0)));
        let pending_entries = Vec::from_iter(entries.iter().copied().filter(|entry| relays.contains(entry)));
        let sources = if pending_entries.is_empty() { &entries } else { &pending_entries };
        let source = new_entry
            .or(listed_entry.filter(|_| !is_holding))
            .unwrap_or(sources[self.request_count as usize % sources.len()]);
        state.cancel_requests(|_, id, _| Some(id) == self.request);
        let id = state.open_relay_request(source, &peers);
        scheduler.serve_requests(state, Need::new(&[id], Priority::Once));
        is_timely(state, scheduler, id);
        self.refreshes.extend(lagging_ids.into_iter().map(|own| (own, id)));
        self.sources.insert(source);
        (self.request, self.request_count) = (Some(id), self.request_count + 1);
        self.retry_time = state.now() + compute_delay(self.request_count);
        scheduler.wake_at(self.retry_time);
        if !pending_ids.is_empty()
            && relays.len() < 2
            && self.request_count >= if state.has_quorum() { UNCHECKED_REQUEST_COUNT } else { 2 }
            && self.hello_count < FURTHER_HELLO_LIMIT
        {
            self.hello_count += 1;
            state.ask_further_machine(scheduler);
        }
        false
    }
}

/// Returns whether the relay request `id` is open and not late. If so, a step starts when it is.
fn is_timely(state: &SyncState, scheduler: &mut Scheduler, id: RequestId) -> bool {
    let timeouts = state.verifier.timeouts();
    state.table.entries().get(&id).is_some_and(|entry| entry.is_sent() && !entry.is_deferred)
        && !scheduler
            .is_due(timeouts, scheduler.find_late_time(&state.table, timeouts, id, RELAY_SERVICE_TIME))
}
