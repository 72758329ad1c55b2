//! How each machine has answered in this sync. That guides the plan and the retries, and never a timeout.

use std::{collections::BTreeMap, time::Duration};

use superblock_verifier::{
    ATTEMPT_DATAGRAM_COUNT, ClaimState, Endpoint, PeerIndex, RequestId, TipIndex, WIDE_SAMPLE_SIZE, Window,
};

use super::{
    Transport,
    congestion::CONNECT_INTERVAL,
    plan::{ProofExtent, may_extend},
    retry::is_in_flight,
    state::{Purpose, SyncState},
};
use crate::requests::Entry;

/// With more unanswered rounds about one tip than this, an overload is likelier than that all their peers are hostile.
const PROMPT_HEDGE_LIMIT: usize = 3;

/// The round-trip time that is assumed before any answer, and at least behind a proxy.
const INITIAL_ROUND_TRIP: Duration = Duration::from_secs(1);
const PROXY_ROUND_TRIP: Duration = Duration::from_millis(2500);

/// Once unrequested bytes have stopped the clock for this long without a prompt answer, more peers are asked.
const UNANSWERED_FLOOD_DURATION: Duration = Duration::from_secs(2);

/// From this time on, a congested sync uses its idle connections too, because its link may filter datagrams.
const CONNECTION_REUSE_TIME: Duration = Duration::from_secs(18);

/// How the claimants of a tip serve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Service {
    Prompt,
    /// All their machines have been slow. Lighter tips are examined meanwhile.
    Slow,
    /// Supporters can overrule it.
    Stalled,
}

#[derive(Debug, Default)]
pub(super) struct MachineStatus {
    /// Whether a request to it has been overdue.
    pub(super) is_overdue: bool,
    /// Whether that was a round, or a claim whose delay lost datagrams do not explain.
    pub(super) is_slow: bool,
    /// The longest time for which one has been open after its first connection attempt.
    pub(super) longest_delay: Duration,
    /// The latest request for its claim, and the time at which that was opened.
    pub(super) claim_request: Option<(RequestId, Duration)>,
    /// The number of times that it has been asked again for its known tips.
    pub(super) known_tip_refresh_count: u32,
    pub(super) answered_rounds: Vec<(TipIndex, Option<ProofExtent>)>,
    /// The time of the last of those.
    pub(super) answered_at: Duration,
    /// The time of the last request to it that was lost. It is no source unless it has answered since.
    failed_at: Option<Duration>,
    pub(super) last_error: Option<String>,
}

impl SyncState {
    pub(super) fn get_machine(&self, endpoint: Endpoint) -> &MachineStatus {
        static UNUSED: MachineStatus = MachineStatus {
            is_overdue: false,
            is_slow: false,
            longest_delay: Duration::ZERO,
            claim_request: None,
            known_tip_refresh_count: 0,
            answered_rounds: Vec::new(),
            answered_at: Duration::ZERO,
            failed_at: None,
            last_error: None,
        };
        self.machines.get(&endpoint).unwrap_or(&UNUSED)
    }

    pub(super) fn list_machines(&self, PeerIndex(peer): PeerIndex) -> impl Iterator<Item = Endpoint> + use<> {
        (0..self.evidence().peers()[peer].windows.len()).map(move |replica| Endpoint { peer, replica })
    }

    /// Returns whether `endpoint` has answered directly, can be asked again at once, and has not failed since. During congestion,
    /// no machine may have failed since.
    pub(super) fn is_source(&self, endpoint: Endpoint) -> bool {
        (self.table.has_cookie(endpoint) || self.reuses_connection(endpoint))
            && self.has_answered_since_failure(endpoint)
            && (!self.is_congested_machine(endpoint)
                || self.table.get_answer_time(endpoint)
                    > self.machines.values().filter_map(|machine| machine.failed_at).max())
            && self.evidence().peers()[endpoint.peer].wrong_reply.is_none()
    }

    /// Returns whether the next request to `endpoint` goes on its idle connection. During congestion that would take several packets,
    /// where a datagram takes one.
    pub(super) fn reuses_connection(&self, endpoint: Endpoint) -> bool {
        self.table.has_idle_connection(endpoint)
            && (!self.is_congested_machine(endpoint) || self.now() >= CONNECTION_REUSE_TIME)
    }

    /// Returns the number of machines that have answered and then lost a request, as overloaded ones do.
    pub(super) fn count_failed_sources(&self) -> usize {
        self.table
            .list_answering_machines()
            .filter(|endpoint| !self.has_answered_since_failure(*endpoint))
            .count()
    }

    fn has_answered_since_failure(&self, endpoint: Endpoint) -> bool {
        self.table.get_answer_time(endpoint) > self.get_machine(endpoint).failed_at
    }

    pub(super) fn mark_failed_source(&mut self, endpoint: Endpoint, sent_at: Duration) {
        let failed_at = &mut self.machines.entry(endpoint).or_default().failed_at;
        *failed_at = (*failed_at).max(Some(sent_at));
    }

    /// Returns false if `endpoint` was overdue already.
    pub(super) fn mark_overdue(&mut self, endpoint: Endpoint) -> bool {
        !std::mem::replace(&mut self.machines.entry(endpoint).or_default().is_overdue, true)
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
            (vec![false; evidence.peers().len()], BTreeMap::from([(tip, true)]));
        for claim in evidence.list_valid_claims() {
            is_serving[claim.peer.0] |=
                *results.entry(claim.tip).or_insert_with(|| evidence.is_recent_ancestor(tip, claim.tip));
        }
        // Peers that have the blocks before `tip`, and serve no data either, are as busy as its claimants.
        if self.count_data_replies() == 0 {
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

    /// Returns whether the machines that serve `tip` may merely be overloaded. During congestion, claims are of different ages, so
    /// that each honest tip can look like a minority's.
    pub(super) fn may_be_overloaded(&self, tip: TipIndex) -> bool {
        self.is_congested || !self.is_minority_tip(tip)
    }

    /// Returns whether the next rounds about a tip are hedged in pairs and without a queue delay. No monitor can mark a peer that claims
    /// the right tip and withholds its data, and the nodes of an attested sync would report an overload.
    pub(super) fn suspects_impostors(&self, waiting_round_count: usize) -> bool {
        self.evidence().is_attested() && !self.is_congested && waiting_round_count <= PROMPT_HEDGE_LIMIT
    }

    pub(super) fn is_flooded(&self) -> bool {
        self.clock().refundable_duration() >= UNANSWERED_FLOOD_DURATION
    }

    /// Returns the times by which the open windows would close, had no late connect restarted their timers.
    fn list_usual_window_ends(&self) -> impl Iterator<Item = Duration> {
        self.list_requests().filter_map(|(id, entry, purpose)| {
            let is_awaited = matches!(purpose, Purpose::Claim(_))
                && entry.failed_attempt_count == 0
                && !self.evidence().peers()[entry.endpoint.peer].has_answered()
                && !self.verifier.timeouts().has_expired(id);
            let end = entry.first_attempt_at?.saturating_add(self.evidence().policy().claim_timeout);
            is_awaited.then_some(end)
        })
    }

    pub(super) fn has_prolonged_window(&self) -> bool {
        self.list_usual_window_ends().any(|time| time <= self.now()) && self.evidence().check_quorum().is_ok()
    }

    pub(super) fn is_slow(&self, peer: PeerIndex) -> bool {
        self.list_machines(peer).all(|endpoint| self.get_machine(endpoint).is_slow)
    }

    fn has_overdue_round(&self, peer: PeerIndex) -> bool {
        self.list_requests().any(|(_, entry, purpose)| {
            entry.endpoint.peer == peer.0
                && matches!(purpose, Purpose::Round { .. })
                && self.is_overdue(entry, purpose)
        })
    }

    /// Returns the best service of the claimants of `tip`.
    pub(super) fn get_service(&self, tip: TipIndex) -> Service {
        let services = self.evidence().list_claims(tip).map(|claim| match claim.state {
            _ if !self.is_slow(claim.peer) => Service::Prompt,
            ClaimState::Standing => Service::Slow,
            // A late claim that has lost its timeouts is still examined for as long as it is served promptly.
            _ if !self.evidence().has_expired(claim) && !self.has_overdue_round(claim.peer) => {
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

    /// Returns the time from which `entry` is overdue. One that the retry policy holds back never is.
    fn find_overdue_time(&self, entry: &Entry, purpose: Purpose) -> Option<Duration> {
        let delay = self.get_hedge_delay();
        match purpose {
            Purpose::Probe | Purpose::LinkProbe | Purpose::Relay => None,
            _ if entry.failed_attempt_count > 0 => Some(Duration::ZERO),
            Purpose::Claim { .. }
                if entry.flight_count >= ATTEMPT_DATAGRAM_COUNT && self.has_datagram_answer() =>
            {
                Some(entry.flight_at)
            }
            Purpose::Claim { .. } => {
                Some(entry.first_attempt_at?.saturating_add(delay).saturating_add(delay / 2))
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
        let window_ends =
            self.list_usual_window_ends().chain(self.find_widening_time()).filter(|time| *time > self.now());
        times.chain(window_ends).chain(self.verifier.find_next_expiry()).min().unwrap_or(Duration::MAX)
    }

    /// Records the delays of the open requests.
    pub(super) fn update_machines(&mut self) {
        let overdue = self.list_requests().filter(|(_, entry, purpose)| self.is_overdue(entry, *purpose));
        let delays = overdue.map(|(_, entry, purpose)| {
            let delay = entry.first_attempt_at.map_or(Duration::ZERO, |time| self.now().saturating_sub(time));
            (
                entry.endpoint,
                delay,
                matches!(purpose, Purpose::Round { .. }) || delay >= self.get_hedge_delay() / 2,
            )
        });
        let lost = self.list_requests().filter(|(id, entry, purpose)| {
            matches!(purpose, Purpose::Round { .. })
                && entry.flight_count > 0
                && entry.progress_at.is_none()
                && !is_in_flight(self, *id)
        });
        let (delays, lost): (Vec<_>, Vec<_>) =
            (delays.collect(), lost.map(|(_, entry, _)| (entry.endpoint, entry.flight_at)).collect());
        lost.into_iter().for_each(|(endpoint, time)| self.mark_failed_source(endpoint, time));
        self.is_congested = self.has_overload_report();
        for (endpoint, delay, is_slow) in delays {
            let machine = self.machines.entry(endpoint).or_default();
            (machine.is_overdue, machine.is_slow) = (true, machine.is_slow || is_slow);
            machine.longest_delay = machine.longest_delay.max(delay);
        }
        if self.has_connect_losses() {
            // TCP repeats what is lost, and further claimants would each need a connection.
            self.machines
                .values_mut()
                .for_each(|machine| machine.is_slow &= machine.longest_delay >= CONNECT_INTERVAL);
        }
        if self.is_congested {
            // A lost datagram then says nothing about its machine, and the plan for slow claimants takes more rounds.
            let limit = self.evidence().policy().claim_timeout / 2;
            let congested_machines =
                self.machines.keys().copied().filter(|endpoint| self.is_congested_machine(*endpoint));
            for endpoint in Vec::from_iter(congested_machines) {
                self.machines
                    .entry(endpoint)
                    .and_modify(|machine| machine.is_slow &= machine.longest_delay >= limit);
            }
        }
    }
}
