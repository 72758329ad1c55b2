//! How each machine has answered in this sync. That guides the plan and the choice of machines, and never a timeout.

use std::{collections::BTreeSet, sync::LazyLock, time::Duration};

use litemap::LiteMap;
use superblock_verifier::{
    ATTEMPT_DATAGRAM_COUNT, ClaimRecord, ClaimState, Endpoint, PeerIndex, RequestId, TipIndex,
    WIDE_SAMPLE_SIZE, Window,
};
use superblock_wire::message::shorten_hash;

use super::state::{MachineStatus, Purpose, SyncState};
use crate::{
    requests::{BUSY_DELAY, Entry, SHORT_WAIT},
    sync::{
        Transport,
        plan::{ProofExtent, may_extend},
    },
};

/// With more unanswered rounds about one tip than this, an overload is likelier than that all their peers are hostile.
const PROMPT_HEDGE_LIMIT: usize = 3;

/// The round-trip time that is assumed before any answer, and at least behind a proxy.
const INITIAL_ROUND_TRIP: Duration = Duration::from_secs(1);
pub(super) const PROXY_ROUND_TRIP: Duration = Duration::from_millis(2500);

/// Once unrequested bytes have stopped the clock for this long without a prompt answer, more peers are asked.
const UNANSWERED_FLOOD_DURATION: Duration = Duration::from_secs(2);

/// How the claimants of a tip serve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::sync) enum Service {
    Prompt,
    /// All their machines have been slow. Lighter tips are examined meanwhile.
    Slow,
    /// Supporters can overrule it.
    Stalled,
}

/// An unanswered round.
pub(in crate::sync) struct OpenRound {
    pub(in crate::sync) id: RequestId,
    pub(in crate::sync) tip: TipIndex,
    pub(in crate::sync) extent: Option<ProofExtent>,
    /// Whether it is not overdue, and has had no unusable reply.
    pub(in crate::sync) is_timely: bool,
    /// The time from which it can time out at the earliest.
    pub(in crate::sync) first_attempt_at: Option<Duration>,
}

impl SyncState {
    pub(in crate::sync) fn get_machine(&self, endpoint: Endpoint) -> &MachineStatus {
        static UNUSED: LazyLock<MachineStatus> = LazyLock::new(MachineStatus::default);
        self.machines.get(&endpoint).unwrap_or(&UNUSED)
    }

    pub(in crate::sync) fn list_machines(
        &self,
        PeerIndex(peer): PeerIndex,
    ) -> impl Iterator<Item = Endpoint> + use<> {
        (0..self.evidence().nodes()[peer].windows.len()).map(move |replica| Endpoint { peer, replica })
    }

    /// Returns whether `endpoint` can be asked for data now, with no further round trip or by its admission.
    pub(super) fn is_source(&self, endpoint: Endpoint) -> bool {
        let is_entry = self.table.get_machine(endpoint).greeting.is_some();
        (is_entry || self.table.has_cookie(endpoint) || self.table.has_idle_connection(endpoint))
            && !self.is_waiting(endpoint)
            && !self.entries.is_rejected(endpoint)
            && !self.is_refuted(endpoint)
    }

    /// Returns whether `endpoint` is a source that has admitted the sync, or is not busy.
    pub(super) fn has_room(&self, endpoint: Endpoint) -> bool {
        let machine = self.table.get_machine(endpoint);
        self.is_source(endpoint) && (machine.greeting.is_some() || !machine.is_busy)
    }

    /// Returns whether `endpoint` is busy and has an open request that needs its admission. One admission serves all of those.
    pub(super) fn has_data_request(&self, endpoint: Endpoint) -> bool {
        self.table.get_machine(endpoint).is_busy
            && self.table.entries().values().any(|entry| entry.endpoint == endpoint && entry.needs_admission)
    }

    /// Returns whether `endpoint` has stated `tip` as its own in the reply to a hello.
    pub(super) fn has_stated_tip(&self, endpoint: Endpoint, tip: TipIndex) -> bool {
        let hash = shorten_hash(&self.evidence().get_tip(tip).block().hash);
        self.table.get_machine(endpoint).stated_tip.is_some_and(|stated| stated.hash == hash)
    }

    /// Returns whether `tip` is that of an entry, which can serve its proof without a further admission.
    pub(in crate::sync) fn is_entry_tip(&self, tip: TipIndex) -> bool {
        self.list_entries().any(|entry| self.has_stated_tip(entry, tip))
    }

    pub(super) fn is_waiting(&self, endpoint: Endpoint) -> bool {
        self.table.get_machine(endpoint).get_due_time(self.clock().elapsed()).is_some()
    }

    pub(super) fn is_refuted(&self, endpoint: Endpoint) -> bool {
        self.evidence().nodes().get(endpoint.peer).is_some_and(|peer| peer.wrong_reply.is_some())
    }

    /// Returns whether fewer than half of the peers that have answered are on the chain of `tip`, as far as their claims show,
    /// and no monitors attest it.
    pub(super) fn is_disputed(&self, tip: TipIndex) -> bool {
        let evidence = self.evidence();
        // The first test of each comparison avoids a scan of all claims.
        let extends = |ancestor, claim: &ClaimRecord| {
            let (block, other) = (evidence.get_tip(ancestor), evidence.get_tip(claim.tip));
            (claim.ancestors.contains(&(block.block().height, shorten_hash(&block.block().hash)))
                || other.proof().is_some()
                || !other.walk().headers().is_empty())
                && evidence.is_recent_ancestor(ancestor, claim.tip)
        };
        let own_claim = evidence.list_claims(tip).next();
        let is_near = |claim: &&ClaimRecord| {
            claim.tip == tip || extends(tip, claim) || own_claim.is_some_and(|own| extends(claim.tip, own))
        };
        let count_peers = |claims: &mut dyn Iterator<Item = &ClaimRecord>| {
            BTreeSet::from_iter(claims.map(|claim| claim.peer)).len()
        };
        2 * count_peers(&mut evidence.list_valid_claims().filter(is_near))
            < count_peers(&mut evidence.list_valid_claims())
            && !evidence.is_attested_block(tip)
    }

    /// Returns the time from which the open request `id` counts as lost, or as deferred for long.
    pub(super) fn find_loss_time(&self, id: RequestId) -> Duration {
        self.table.find_late_time(self.verifier.timeouts(), id, Duration::ZERO)
    }

    /// Returns whether `id` is open, and has been sent too recently to count as lost.
    pub(super) fn is_in_flight(&self, id: RequestId) -> bool {
        self.table
            .entries()
            .get(&id)
            .is_some_and(|entry| entry.is_sent() && self.now() < self.find_loss_time(id))
    }

    /// Returns whether the first transmission of a request for a claim is in flight.
    pub(in crate::sync) fn is_claim_imminent(&self) -> bool {
        self.list_requests().any(|(id, entry, purpose)| {
            matches!(purpose, Purpose::Claim(_)) && entry.flight_count <= 1 && self.is_in_flight(id)
        })
    }

    /// Returns the open rounds, the oldest first.
    pub(in crate::sync) fn list_rounds(&self) -> impl Iterator<Item = OpenRound> {
        self.list_requests().filter_map(|(id, entry, purpose)| {
            let Purpose::Round { tip, extent } = purpose else { return None };
            let is_timely = !entry.has_datagram_failure && !self.is_overdue(entry, purpose);
            Some(OpenRound { id, tip, extent, is_timely, first_attempt_at: entry.first_attempt_at })
        })
    }

    pub(in crate::sync) fn has_overdue_request(&self) -> bool {
        self.list_requests().any(|(_, entry, purpose)| self.is_overdue(entry, purpose))
    }

    /// Returns whether the peer of `claim` has given tickets instead of data for as long as a round's timeout. A first ticket
    /// that is due before the deadline is awaited. An attested tip, or without attestations a loaded network,
    /// shows that the wait is honest.
    pub(super) fn has_lasting_wait(&self, claim: &ClaimRecord) -> bool {
        let latest_start = self.clock().elapsed().checked_sub(self.evidence().policy().request_timeout);
        let is_lasting = self.list_machines(claim.peer).any(|endpoint| {
            let machine = self.table.get_machine(endpoint);
            let is_awaited = |time| machine.wait_count == 1 && time < self.options.deadline;
            machine.queued_at.is_some_and(|time| Some(time) <= latest_start)
                && !machine.get_due_time(self.clock().elapsed()).is_some_and(is_awaited)
        });
        let is_loaded = self.is_loaded() || (self.may_be_loaded() && self.list_busy_machines().count() >= 3);
        is_lasting
            && (!is_loaded || self.evidence().is_attested())
            && !self.evidence().is_attested_block(claim.tip)
    }

    /// Returns whether half of a widened sample is known not to serve `tip`. A stall of any other tip could not let
    /// supporters overrule it. Unheard peers count for `tip`, because under overload the hostile ones are heard first.
    pub(super) fn is_minority_tip(&self, tip: TipIndex) -> bool {
        *self
            .minority_cache
            .lock()
            .expect("no holder of the lock can panic")
            .entry(tip)
            .or_insert_with(|| self.has_minority_support(tip))
    }

    fn has_minority_support(&self, tip: TipIndex) -> bool {
        let evidence = self.evidence();
        // Many claims share few tips, and each comparison of two tips reads all claims.
        let (mut is_serving, mut results) =
            (vec![false; evidence.nodes().len()], LiteMap::<_, _>::from_iter([(tip, true)]));
        for claim in evidence.list_valid_claims() {
            is_serving[claim.peer.0] |=
                *results.entry(claim.tip).or_insert_with(|| evidence.is_recent_ancestor(tip, claim.tip));
        }
        // Peers that have the blocks before `tip`, and serve no data either, are as busy as its claimants.
        if self.machines.values().all(|machine| machine.answered_rounds.is_empty()) {
            for claim in evidence.list_valid_claims().filter(|claim| may_extend(evidence, tip, claim.tip)) {
                is_serving[claim.peer.0] |= self.is_slow(claim.peer)
                    && !evidence.list_claims(claim.tip).all(|other| other.peer == claim.peer);
            }
        }
        let others = evidence.list_drawn_peers().filter(|(index, peer)| {
            let is_resolved =
                peer.has_answered() || peer.is_skipped() || !peer.windows.contains(&Window::Open);
            peer.wrong_reply.is_some() || (is_resolved && !is_serving[index.0])
        });
        2 * others.count() >= evidence.count_eligible_peers().min(WIDE_SAMPLE_SIZE)
    }

    /// Returns whether the next rounds about a tip are hedged in pairs and without a queue delay. No monitor can mark a peer that claims
    /// the right tip and withholds its data, and the nodes of an attested sync would report an overload.
    pub(super) fn suspects_impostors(&self, waiting_round_count: usize) -> bool {
        self.evidence().is_attested() && !self.is_loaded() && waiting_round_count <= PROMPT_HEDGE_LIMIT
    }

    pub(in crate::sync) fn is_flooded(&self) -> bool {
        self.clock().refundable_duration() >= UNANSWERED_FLOOD_DURATION
    }

    /// Returns the times by which the open windows would close, had no late connect restarted their timers.
    fn list_usual_window_ends(&self) -> impl Iterator<Item = Duration> {
        self.list_requests().filter_map(|(id, entry, purpose)| {
            let is_awaited = matches!(purpose, Purpose::Claim(_))
                && entry.failed_attempt_count == 0
                && !self.evidence().nodes()[entry.endpoint.peer].has_answered()
                && !self.verifier.timeouts().has_expired(id);
            let end = entry.first_attempt_at?.saturating_add(self.evidence().policy().claim_timeout);
            let is_prolonged =
                |time: Duration| time.saturating_sub(end) > self.evidence().policy().claim_timeout / 8;
            (is_awaited && self.verifier.timeouts().estimate_expiry(id).is_none_or(is_prolonged))
                .then_some(end)
        })
    }

    pub(in crate::sync) fn has_prolonged_window(&self) -> bool {
        self.list_usual_window_ends().any(|time| time <= self.now()) && self.evidence().check_quorum().is_ok()
    }

    pub(in crate::sync) fn is_slow(&self, peer: PeerIndex) -> bool {
        self.list_machines(peer).all(|endpoint| self.get_machine(endpoint).is_slow)
    }

    /// Returns the times at which the open rounds of a slow `peer` cease to be prompt. Each starts with a connect, so it gets
    /// one hedge delay more.
    fn list_prompt_deadlines(&self, peer: PeerIndex) -> impl Iterator<Item = Duration> {
        let rounds = self.list_requests().filter(move |(_, entry, purpose)| {
            entry.endpoint.peer == peer.0 && matches!(purpose, Purpose::Round { .. })
        });
        rounds.filter_map(|(_, entry, purpose)| {
            Some(self.find_overdue_time(entry, purpose)?.saturating_add(self.get_hedge_delay()))
        })
    }

    /// Returns the best service of the claimants of `tip`.
    pub(in crate::sync) fn get_service(&self, tip: TipIndex) -> Service {
        let services = self.evidence().list_claims(tip).map(|claim| match claim.state {
            _ if !self.is_slow(claim.peer) => Service::Prompt,
            // It never times out, but a sync stops waiting for it.
            ClaimState::Standing if self.has_lasting_wait(claim) => Service::Stalled,
            ClaimState::Standing => Service::Slow,
            // A late claim that has lost its timeouts is still examined for as long as it is served promptly.
            _ if !self.evidence().has_expired(claim)
                && self.list_prompt_deadlines(claim.peer).all(|time| self.now() < time) =>
            {
                Service::Prompt
            }
            ClaimState::Stalled { .. } => Service::Stalled,
        });
        services.min().unwrap_or(Service::Stalled)
    }

    /// Returns the wait for a request, its connect included, before others are asked too.
    pub(super) fn get_hedge_delay(&self) -> Duration {
        let minimum =
            if self.options.transport == Transport::Proxy { PROXY_ROUND_TRIP } else { Duration::ZERO };
        let round_trip = self.verifier.timeouts().round_trip().unwrap_or(INITIAL_ROUND_TRIP).max(minimum);
        self.options.hedge_delay.max(4 * round_trip)
    }

    /// Returns the time from which `entry` is overdue.
    fn find_overdue_time(&self, entry: &Entry, purpose: Purpose) -> Option<Duration> {
        let delay = self.get_hedge_delay();
        match purpose {
            Purpose::Control | Purpose::Relay | Purpose::Advisory { .. } => None,
            _ if entry.failed_attempt_count > 0 => Some(Duration::ZERO),
            Purpose::Claim(_) => match entry.first_attempt_at {
                Some(time) if entry.flight_count >= ATTEMPT_DATAGRAM_COUNT && self.has_datagram_answer() => {
                    Some(time)
                }
                Some(time) => Some(time.saturating_add(delay).saturating_add(delay / 2)),
                None => Some(
                    entry
                        .first_sent_at?
                        .saturating_add(self.evidence().policy().claim_timeout.saturating_mul(3)),
                ),
            },
            // A busy machine is suspected for a ticket or for one loss only if its tip is disputed.
            Purpose::Round { tip, .. }
                if self.table.get_machine(entry.endpoint).is_busy && !self.is_disputed(tip) =>
            {
                let time = if entry.is_deferred {
                    entry.resent_at
                } else {
                    self.find_prefetch_time(entry).or(entry.first_sent_at)
                };
                Some(time?.saturating_add(delay).saturating_add(2 * BUSY_DELAY))
            }
            Purpose::Round { .. } if entry.is_deferred => {
                Some(entry.first_sent_at?.saturating_add(delay.max(SHORT_WAIT)))
            }
            Purpose::Round { .. } if entry.has_datagram_failure && entry.flight_count == 1 => {
                Some(entry.first_attempt_at?.saturating_add(delay))
            }
            Purpose::Round { .. } => Some(entry.pending_since.saturating_add(delay)),
        }
    }

    pub(super) fn is_overdue(&self, entry: &Entry, purpose: Purpose) -> bool {
        self.find_overdue_time(entry, purpose).is_some_and(|time| time <= self.now())
    }

    /// Returns the next time at which a request is overdue or expires.
    pub(super) fn find_next_change(&self) -> Duration {
        let times = self.list_requests().filter_map(|(_, entry, purpose)| {
            self.find_overdue_time(entry, purpose)
                .filter(|time| *time > self.now() || !self.get_machine(entry.endpoint).is_overdue)
        });
        let late_claims = self
            .evidence()
            .claims()
            .iter()
            .filter(|claim| claim.state != ClaimState::Standing && !self.evidence().has_expired(claim));
        let deadlines = late_claims.flat_map(|claim| self.list_prompt_deadlines(claim.peer));
        let end_times = self.list_usual_window_ends().chain(deadlines).filter(|time| *time > self.now());
        times.chain(end_times).chain(self.verifier.find_next_expiry()).min().unwrap_or(Duration::MAX)
    }

    /// Records the delays of the open requests.
    pub(in crate::sync) fn update_machines(&mut self) {
        (self.minority_cache, self.load) = (Default::default(), self.compute_load());
        let overdue = self.list_requests().filter(|(_, entry, purpose)| self.is_overdue(entry, *purpose));
        let delays = overdue.map(|(_, entry, purpose)| {
            let delay = entry.first_attempt_at.map_or(Duration::ZERO, |time| self.now().saturating_sub(time));
            let is_slow = match purpose {
                // The plan answers slow claimants with a wider draw, which would add to the load.
                Purpose::Round { tip, .. } if self.is_loaded() && !self.is_disputed(tip) => {
                    self.now() >= entry.pending_since.saturating_add(self.evidence().policy().request_timeout)
                }
                Purpose::Round { .. } => true,
                _ => delay >= self.get_hedge_delay() / 2,
            };
            (entry.endpoint, delay, is_slow, entry.is_sent() && matches!(purpose, Purpose::Round { .. }))
        });
        for (endpoint, delay, is_slow, has_missed_round) in delays.collect::<Vec<_>>() {
            let machine = self.machines.entry(endpoint).or_default();
            (machine.is_overdue, machine.is_slow) = (true, machine.is_slow || is_slow);
            machine.longest_delay = machine.longest_delay.max(delay);
            if has_missed_round {
                self.entries.reject_entry(endpoint);
            }
        }
    }
}
