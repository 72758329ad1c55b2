//! Decides the marks from the outcomes of probes and from complaints. This module performs no I/O and reads no clock.
//!
//! Each `now` is a Unix time that advances monotonically. Zero stands for "never". The caller passes each change of the chain
//! and of the list, calls [`Judge::poll_actions`] about every 100 ms, and verifies each signature.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use rand::{Rng, seq::SliceRandom};
use superblock_chain::Work;
use superblock_proof::Prover;
use superblock_wire::{
    Claim, ClaimDetails, KnownTip, MAXIMUM_MARK_COUNT, Marks, PublicKey,
    datagram::SignedClaim,
    relay::{MAXIMUM_RELAYED_PEERS, shorten_key},
};

use super::{
    chain::{LAG_TOLERANCE, NamedBlock, PROPAGATION_DELAY, Position, RecentChain, name_tip},
    marks::{Cause, Impact, Mark, MarkHistory, Severity, Status},
};

/// The failed time that marks a key, and the period over which it adds up.
const FAILURE_LIMIT: Duration = Duration::from_secs(3);
const FAILURE_PERIOD: Duration = Duration::from_secs(600);
/// The time in which the monitor must obtain a claimed tip, or a heavier one.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(3);
/// A monitor that has lacked the tips of most peers for this long gives no ready attestation.
const STALE_TIP_TIMEOUT: Duration = Duration::from_secs(10);
/// The unserved claims of one mark that must all arrive to shorten it. Later ones reach no wallet, because the key is excluded.
const OVERDUE_CLAIM_LIMIT: usize = 4;
/// After this time without a claimed tip, the node connects to the claimant.
const DIAL_DELAY: Duration = Duration::from_millis(300);
/// The time between two such connects doubles between these, until the claimant has served a tip.
const INITIAL_DIAL_BACKOFF: Duration = Duration::from_secs(1);
const MAXIMUM_DIAL_BACKOFF: Duration = Duration::from_secs(60);
/// The unserved claims that make a key faulty, and the period in which they must fall.
const FAULTY_CLAIM_COUNT: usize = 3;
const FAULTY_PERIOD: Duration = Duration::from_secs(3600);
/// A tip that the monitor's chain overtakes within this time may have been an honest miner's, and orphaned.
const ORPHANING_PERIOD: Duration = Duration::from_secs(600);
/// The network is overloaded if most peers have left a probe unanswered within this time, even if never at once.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(60);
/// The monitor hears a peer for this long after any signed claim.
const HEARING_DURATION: Duration = Duration::from_secs(3);
/// The time for which the monitor judges before it first attests.
const DETECTION_PERIOD: Duration = Duration::from_secs(5);
/// A longer time between two calls means that the process was paused, so its timeouts show nothing.
const PAUSE_DURATION: Duration = Duration::from_secs(1);
/// A key is failing for this long after an observed failure.
const FAILING_DURATION: Duration = Duration::from_secs(2);
/// A mark keeps a cause that recurs within this time, unless another one is worse.
const CAUSE_DURATION: Duration = Duration::from_secs(8);
/// The least number of relays that are asked in a second.
const RELAY_RATE: usize = 8;

/// The transport of a direct probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Carrier {
    Udp,
    Tcp,
}

impl Carrier {
    /// Returns the time after which a probe has failed. Its attempts start more often.
    pub fn get_timeout(self) -> Duration {
        Duration::from_secs(if self == Self::Udp { 1 } else { 3 })
    }

    /// Returns the mean time between two probes of a machine that passes them. Each is up to a quarter shorter or longer.
    pub fn get_interval(self) -> Duration {
        Duration::from_secs(if self == Self::Udp { 1 } else { 4 })
    }

    pub fn get_code(self) -> &'static str {
        if self == Self::Udp { "udp" } else { "tcp" }
    }
}

/// What the caller must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Connect the node to this peer, which claims blocks that the node lacks.
    Dial(PublicKey),
    /// Audit the peer's tip for at least `work`, and call [`Judge::record_audit`].
    Audit { key: PublicKey, work: Work },
    /// Log the peer's new status.
    Report(PeerReport),
}

/// What a monitor knows of one listed peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PeerReport {
    pub key: PublicKey,
    pub status: Status,
    pub mark: Option<Mark>,
    /// When the status began.
    pub since: Duration,
    /// Whether a signed claim has arrived lately.
    pub is_heard: bool,
    /// Whether it has failed in the last seconds. Otherwise a mark remains from earlier failures.
    pub is_failing: bool,
}

/// A claim of more work than the monitor's tip.
#[derive(Clone, Copy)]
struct HeavierClaim {
    tip: NamedBlock,
    work: Work,
    /// The peer has signed it after this time.
    earliest_time: Duration,
    receipt_time: Duration,
    /// Whether no probe has shown as much work.
    is_complaint: bool,
}

#[derive(Default)]
struct PeerState {
    history: MarkHistory,
    /// `None` while the key is not listed.
    listing_time: Option<Duration>,
    reported_status: Option<Status>,
    /// The version in the peer's last direct claim.
    list_version: Option<u64>,
    /// Whether that claim was ready.
    is_ready: bool,
    /// The last signed claim by [`Carrier`]. A relayed one counts for UDP.
    answer_times: [Duration; 2],
    /// The last probe without an answer.
    silence_time: Duration,
    /// The last of those that began while the monitor judged.
    judged_silence_time: Duration,
    /// The last direct probe that failed.
    direct_failure_time: Duration,
    /// The last failure that any probe has shown, even that of a single relay.
    anomaly_time: Duration,
    /// The last failure or offence that counted.
    failure_time: Duration,
    /// The last offence, or failure of a marked key. An older statement adds nothing.
    offence_time: Duration,
    /// The last offence with the cause that the *down* mark states, and that cause.
    stated_cause: Option<(Duration, Cause)>,
    /// The worst impact among the offences of the *down* mark that the peer can hide from the probes, which then show no recovery.
    concealed_impact: Option<Impact>,
    /// The last direct claim that was [`Position::Current`].
    current_time: Duration,
    /// The disjoint intervals of failed time since the last offence.
    failures: VecDeque<(Duration, Duration)>,
    /// The relays whose last answer had no good claim, with the times of those requests.
    omissions: HashMap<PublicKey, Duration>,
    /// The oldest undecided claim, and the heaviest if that is another.
    heavier_claims: Vec<HeavierClaim>,
    /// Since when each direct claim has been ahead, and none has been served.
    ahead_since: Option<Duration>,
    next_dial_time: Duration,
    dial_backoff: Duration,
    /// The unserved claims of the *down* mark, and the history before the first of them.
    overdue_claims: Vec<HeavierClaim>,
    earlier_history: MarkHistory,
    audited_claim: Option<HeavierClaim>,
    /// The claims that have failed an audit too, with the times of those results.
    unserved_tips: Vec<(HeavierClaim, Duration)>,
}

impl PeerState {
    fn record_offence(&mut self, cause: Cause, severity: Severity, now: Duration) {
        let is_kept = |&(time, stated): &(Duration, Cause)| {
            stated != cause && now < time + CAUSE_DURATION && stated.get_impact() <= cause.get_impact()
        };
        let (time, cause) = self.stated_cause.filter(is_kept).unwrap_or((now, cause));
        self.stated_cause = Some((time, cause));
        self.history.mark_down(cause, severity, now);
        if severity == Severity::Concealed {
            self.record_concealment(cause);
        }
        self.failures.clear();
        (self.failure_time, self.offence_time) = (now, now);
    }

    /// Adds the time from `start` to `end`, as far as no earlier failure covers it.
    fn record_failure(
        &mut self,
        cause: Cause,
        (start, end): (Duration, Duration),
        severity: Severity,
        now: Duration,
    ) {
        self.failures.retain(|(_, end)| now < *end + FAILURE_PERIOD);
        let start = self.failures.back().map_or(start, |(_, previous_end)| start.max(*previous_end));
        self.failures.extend((start < end).then_some((start, end)));
        self.failure_time = now;
        if self.failures.iter().map(|(start, end)| *end - *start).sum::<Duration>() >= FAILURE_LIMIT {
            self.record_offence(cause, severity, now);
        } else if self.history.get_mark().is_some() {
            self.history.prolong_down_mark(now);
            self.offence_time = now;
        }
    }

    fn is_failing(&self, now: Duration) -> bool {
        now < self.failure_time + FAILING_DURATION
            || self.heavier_claims.iter().any(|claim| now >= claim.receipt_time + DIAL_DELAY)
    }

    fn record_concealment(&mut self, cause: Cause) {
        self.concealed_impact = self.concealed_impact.into_iter().chain([cause.get_impact()]).min();
    }

    /// Returns `None` without a mark.
    fn get_impact(&self) -> Option<Impact> {
        self.concealed_impact.into_iter().chain([self.history.get_mark()?.cause.get_impact()]).min()
    }

    /// Returns whether the key is marked for something less harmful than `cause`.
    fn has_milder_mark(&self, cause: Cause) -> bool {
        self.get_impact() > Some(cause.get_impact())
    }

    fn is_heard(&self, now: Duration) -> bool {
        self.answer_times.iter().any(|time| now < *time + HEARING_DURATION)
    }

    /// Marks the key for `claim`, which is not served in time. With a first mark of 10 s, stallers that take turns would each get
    /// a second turn, so the mark is long until the tip arrives.
    fn record_overdue_claim(&mut self, claim: HeavierClaim, severity: Severity, now: Duration) {
        if self.overdue_claims.is_empty() {
            self.earlier_history = self.history;
        }
        self.overdue_claims.extend((self.overdue_claims.len() < OVERDUE_CLAIM_LIMIT).then_some(claim));
        let severity = if severity == Severity::Ordinary { Severity::Concealed } else { severity };
        self.record_offence(Cause::UnservedClaim, severity, now);
    }

    /// On a fast chain, the monitor overtakes a tip that only wallets are shown before its timeout. Adds the time for which it
    /// was withheld.
    fn record_overtaken_claims(&mut self, chain: &RecentChain, severity: Severity, now: Duration) {
        let is_overtaken = |claim: &&HeavierClaim| {
            claim.is_complaint
                && claim.work <= chain.get_work()
                && now > claim.receipt_time + PROPAGATION_DELAY
                && !chain.contains_block(&claim.tip)
        };
        if let Some(&claim) = self.heavier_claims.iter().find(is_overtaken) {
            let severity = self.rate_complaint(claim.earliest_time, severity);
            self.record_failure(
                Cause::UnservedClaim,
                (claim.receipt_time + PROPAGATION_DELAY, now),
                severity,
                now,
            );
        }
    }

    fn accepts_heavier_claim(&self, work: Work) -> bool {
        self.heavier_claims.last().is_none_or(|heaviest| work > heaviest.work)
    }

    fn add_heavier_claim(
        &mut self,
        claim: &Claim,
        earliest_time: Duration,
        is_complaint: bool,
        now: Duration,
    ) {
        let work = claim.tip.header.work;
        for pending in self.heavier_claims.iter_mut().filter(|pending| pending.work <= work) {
            pending.is_complaint &= is_complaint;
        }
        if self.accepts_heavier_claim(work) {
            self.heavier_claims.truncate(1);
            let tip = name_tip(claim);
            self.heavier_claims.push(HeavierClaim {
                tip,
                work,
                earliest_time,
                receipt_time: now,
                is_complaint,
            });
        }
    }

    /// Returns the severity of a statement after `earliest_time` that a wallet has forwarded.
    fn rate_complaint(&self, earliest_time: Duration, severity: Severity) -> Severity {
        match severity {
            Severity::Ordinary if self.anomaly_time < earliest_time => Severity::Concealed,
            severity => severity,
        }
    }

    /// Settles the claims that `chain` has reached. If it `has_jumped`, their tips may be among the skipped blocks.
    fn remove_served_claims(&mut self, chain: &RecentChain, has_jumped: bool, now: Duration) {
        let is_served = |claim: &mut HeavierClaim| {
            claim.work <= chain.get_work() && (has_jumped || chain.contains_block(&claim.tip))
        };
        if self.overdue_claims.extract_if(.., is_served).count() > 0 && self.overdue_claims.is_empty() {
            self.history.restore_down_series(&self.earlier_history, now);
            self.concealed_impact = None;
        }
        self.ahead_since = self.ahead_since.filter(|_| !has_jumped);
        if self.heavier_claims.iter().any(|claim| chain.contains_block(&claim.tip)) {
            (self.ahead_since, self.next_dial_time, self.dial_backoff) = Default::default();
        }
        self.heavier_claims.retain(|claim| claim.work > chain.get_work());
        let tip_count = self.unserved_tips.len();
        self.unserved_tips.retain(|(claim, _)| !chain.contains_block(&claim.tip));
        // The miner of an orphaned tip follows the winner. The *down* mark stays, because a staller can do that too.
        self.unserved_tips.retain(|(claim, time)| {
            claim.work > chain.get_work() || self.current_time <= *time || now >= *time + ORPHANING_PERIOD
        });
        if self.unserved_tips.len() < tip_count.min(FAULTY_CLAIM_COUNT) {
            self.history.revoke_faulty_mark();
        }
    }

    fn create_report(&self, key: PublicKey, now: Duration) -> PeerReport {
        let mark = self.history.get_mark();
        PeerReport {
            key,
            status: self.history.get_status(),
            mark,
            since: mark
                .map_or(self.history.get_end_time().max(self.listing_time.unwrap_or(now)), |mark| mark.since),
            is_heard: self.is_heard(now),
            is_failing: self.is_failing(now),
        }
    }
}

/// The state of a node while it is a monitor.
pub(super) struct Judge {
    chain: RecentChain,
    /// The listed keys, and the others that have a history.
    peers: BTreeMap<PublicKey, PeerState>,
    listed_count: usize,
    list_version: u64,
    /// Since when the node has been ready and has heard most peers, without a pause. Only later observations count.
    judging_since: Option<Duration>,
    /// The time for which it has judged, up to [`DETECTION_PERIOD`].
    judged_duration: Duration,
    poll_time: Duration,
    /// What a failure of the last poll's time amounts to.
    severity: Severity,
    /// The last poll at which most peers were failing.
    widespread_time: Duration,
    /// By [`Carrier`], the last poll at which it did not work.
    outage_times: [Duration; 2],
    /// The last poll at which most peers were ahead. The monitor's own download is then at fault, so no claim is unserved.
    lag_time: Duration,
    /// Whether that has lasted for [`STALE_TIP_TIMEOUT`].
    has_stale_tip: bool,
}

impl Judge {
    pub fn new(prover: &Prover, histories: BTreeMap<PublicKey, MarkHistory>, now: Duration) -> Self {
        let restore_peer = |(key, mut history): (PublicKey, MarkHistory)| {
            history.clamp_values(now);
            (key, PeerState { history, ..PeerState::default() })
        };
        Self {
            chain: RecentChain::new(prover, now),
            peers: histories.into_iter().map(restore_peer).collect(),
            listed_count: 0,
            list_version: 0,
            judging_since: None,
            judged_duration: Duration::ZERO,
            poll_time: now,
            severity: Severity::Ordinary,
            widespread_time: Duration::ZERO,
            outage_times: Default::default(),
            lag_time: Duration::ZERO,
            has_stale_tip: false,
        }
    }

    /// Makes `keys` the listed peers. `list_version` is what the monitor's own claims state.
    pub fn update_list(&mut self, keys: &[PublicKey], list_version: u64, now: Duration) {
        for (_, peer) in self.peers.iter_mut().filter(|(key, _)| !keys.contains(key)) {
            *peer = PeerState { history: peer.history, ..PeerState::default() };
        }
        for key in keys {
            let peer = self.peers.entry(*key).or_default();
            peer.listing_time.get_or_insert(now);
            peer.omissions.clear();
        }
        self.peers.retain(|_, peer| peer.listing_time.is_some() || !peer.history.is_empty(now));
        (self.listed_count, self.list_version) = (self.list_peers().count(), list_version);
    }

    pub fn update_chain(&mut self, prover: &Prover, now: Duration) {
        let has_jumped = self.chain.update_tip(prover, now);
        let is_judged = self.has_judged_since(now.saturating_sub(SERVICE_TIMEOUT), now)
            && now >= self.lag_time + SERVICE_TIMEOUT;
        for peer in self.peers.values_mut() {
            if is_judged && !has_jumped {
                peer.record_overtaken_claims(&self.chain, self.severity, now);
            }
            peer.remove_served_claims(&self.chain, has_jumped, now);
        }
    }

    fn list_peers(&self) -> impl Iterator<Item = (&PublicKey, &PeerState)> {
        self.peers.iter().filter(|(_, peer)| peer.listing_time.is_some())
    }

    fn has_majority(&self, predicate: impl Fn(&PeerState) -> bool) -> bool {
        2 * self.list_peers().filter(|(_, peer)| predicate(peer)).count() > self.listed_count
    }

    /// Returns whether most peers answer on `carrier`. Otherwise the monitor's own link may be the cause of a silence.
    fn has_working_carrier(&self, carrier: Carrier, now: Duration) -> bool {
        self.has_majority(|peer| now < peer.answer_times[carrier as usize] + carrier.get_interval() * 5 / 4)
    }

    /// Returns whether `carrier` has worked throughout a probe. Older answers alone would hide the first seconds of an outage.
    fn is_silence_credible(&self, carrier: Carrier, start_time: Duration, now: Duration) -> bool {
        let answers = self.list_peers().filter(|(_, peer)| peer.answer_times[carrier as usize] > start_time);
        self.has_working_carrier(carrier, now)
            && self.outage_times[carrier as usize] < start_time
            && 4 * answers.count() > self.listed_count
    }

    /// Returns whether most peers are ready, and have claimed tips for `duration` that the monitor lacks.
    fn has_lagged_for(&self, duration: Duration, now: Duration) -> bool {
        self.has_majority(|peer| {
            peer.is_ready
                && peer.is_heard(now)
                && peer.ahead_since.is_some_and(|since| now >= since + duration)
        })
    }

    pub fn has_stale_tip(&self) -> bool {
        self.has_stale_tip
    }

    /// Returns whether the monitor has judged without interruption from `start_time` until `now`.
    fn has_judged_since(&self, start_time: Duration, now: Duration) -> bool {
        self.judging_since.is_some_and(|since| since <= start_time) && now < self.poll_time + PAUSE_DURATION
    }

    /// Returns whether the monitor's attestations are ready, provided that its node is.
    pub fn is_ready(&self, now: Duration) -> bool {
        self.has_judged_since(now, now) && self.judged_duration >= DETECTION_PERIOD && !self.has_stale_tip
    }

    /// Returns why `claim` would block or delay a wallet whose winner is the monitor's tip, unless it is ahead of that tip.
    fn find_cause(&self, claim: &Claim, known_tips: &[KnownTip], position: Position) -> Option<Cause> {
        let names_heavier_tip = known_tips.iter().any(|tip| tip.work > self.chain.get_work());
        let is_drained =
            matches!(known_tips, [entry] if entry.to_process_id().is_some()) && position != Position::Distant;
        match position {
            _ if !claim.is_ready && names_heavier_tip => Some(Cause::UnservedKnownTip),
            _ if !claim.is_ready && is_drained => Some(Cause::Drained),
            _ if !claim.is_ready => Some(Cause::Unready),
            Position::Behind => Some(Cause::Behind),
            Position::Distant => Some(Cause::OtherChain),
            Position::Ahead | Position::Overtaken | Position::Current | Position::Propagating => None,
        }
    }

    /// Records the answer of one machine of `key` to a direct probe that began at `start_time`, or `None` after its timeout.
    /// Returns whether the probe has passed.
    pub fn record_probe(
        &mut self,
        key: &PublicKey,
        carrier: Carrier,
        start_time: Duration,
        answer: Option<&SignedClaim>,
        now: Duration,
    ) -> bool {
        let claim = answer.map(|signed| (signed.get_unverified_claim(), signed.known_tips())).map(
            |((claim, details), known_tips)| {
                let position = self.chain.locate_claim(&claim, &details, start_time);
                (claim, details, position, self.find_cause(&claim, known_tips, position))
            },
        );
        let is_judged = self.has_judged_since(start_time, now);
        let is_counted =
            is_judged && (answer.is_some() || self.is_silence_credible(carrier, start_time, now));
        let Some(peer) = self.peers.get_mut(key).filter(|peer| peer.listing_time.is_some()) else {
            return true;
        };
        let (cause, duration) = match claim {
            None => {
                peer.silence_time = now;
                if is_judged {
                    peer.judged_silence_time = now;
                }
                (
                    Some(if carrier == Carrier::Udp { Cause::SilentUdp } else { Cause::SilentTcp }),
                    carrier.get_timeout(),
                )
            }
            Some((claim, details, position, cause)) => {
                (peer.answer_times[carrier as usize], peer.list_version) = (now, Some(details.list_version));
                peer.is_ready = claim.is_ready;
                peer.ahead_since = matches!(position, Position::Ahead | Position::Overtaken)
                    .then(|| peer.ahead_since.unwrap_or(now));
                match position {
                    Position::Ahead => peer.add_heavier_claim(&claim, start_time, false, now),
                    Position::Current => peer.current_time = now,
                    _ => {}
                }
                // On a fast chain the monitor overtakes each false tip in time, but the peer always has a new one.
                let stays_ahead =
                    peer.ahead_since.is_some_and(|since| now >= since.max(self.lag_time) + SERVICE_TIMEOUT);
                let is_tolerated = cause == Some(Cause::Behind) && now < peer.current_time + LAG_TOLERANCE;
                let cause = stays_ahead.then_some(Cause::UnservedClaim).or(cause.filter(|_| !is_tolerated));
                (cause, Carrier::Udp.get_timeout())
            }
        };
        let Some(cause) = cause else { return true };
        (peer.direct_failure_time, peer.anomaly_time) = (now, now);
        peer.omissions.clear();
        if is_counted {
            peer.record_failure(cause, (start_time, start_time + duration), self.severity, now);
        }
        false
    }

    /// Returns the mean time between two requests to one relay.
    pub fn get_relay_interval(&self) -> Duration {
        let rate = RELAY_RATE.max(self.listed_count / RELAY_RATE);
        (Duration::from_secs(self.listed_count as u64) / rate as u32).max(Duration::from_secs(1))
    }

    /// Returns the keys to name in a request to `relay`: none if it has another list, because it would omit the keys that it lacks.
    /// Of a long list, half are those that most relays omit.
    pub fn select_relayed_keys(&self, relay: &PublicKey, generator: &mut impl Rng) -> Vec<PublicKey> {
        if self.peers.get(relay).is_none_or(|peer| peer.list_version != Some(self.list_version)) {
            return Vec::new();
        }
        let mut peers = Vec::from_iter(self.list_peers());
        peers.shuffle(generator);
        peers.sort_by_key(|(_, peer)| Reverse(peer.omissions.len()));
        let priority_count = peers.len().min(MAXIMUM_RELAYED_PEERS / 2);
        peers[priority_count..].shuffle(generator);
        peers.truncate(MAXIMUM_RELAYED_PEERS);
        peers.shuffle(generator);
        peers.into_iter().map(|(key, _)| *key).collect()
    }

    /// Records what the answer of `relay` to a request of `start_time` had for `key`.
    pub fn record_relayed_claim(
        &mut self,
        relay: PublicKey,
        key: &PublicKey,
        start_time: Duration,
        answer: Option<(Claim, ClaimDetails)>,
        now: Duration,
    ) {
        let position =
            answer.map(|(claim, details)| (claim, self.chain.locate_claim(&claim, &details, start_time)));
        let is_bad =
            position.is_some_and(|(claim, position)| self.find_cause(&claim, &[], position).is_some());
        let interval = self.get_relay_interval();
        let Some(peer) = self.peers.get_mut(key).filter(|peer| peer.listing_time.is_some()) else { return };
        if let Some((claim, position)) = position {
            peer.answer_times[Carrier::Udp as usize] = now;
            if position == Position::Ahead {
                peer.add_heavier_claim(&claim, start_time, false, now);
            }
        }
        if is_bad {
            peer.anomaly_time = now;
        }
        // After an outage, a relay omits the key once more, because it does not wait for an unresponsive peer.
        if (is_bad || answer.is_none()) && start_time >= peer.direct_failure_time + interval {
            peer.omissions.insert(relay, start_time);
        } else {
            peer.omissions.remove(&relay);
        }
    }

    /// Returns whether `signed` could block a wallet only by its known tips.
    pub fn has_harmless_tip(&self, signed: &SignedClaim, earliest_time: Duration) -> bool {
        let (claim, details) = signed.get_unverified_claim();
        !matches!(
            self.chain.locate_claim(&claim, &details, earliest_time),
            Position::Ahead | Position::Distant
        )
    }

    /// Returns whether a complaint about `signed` would change anything. The caller checks this before the signature.
    pub fn accepts_complaint(
        &self,
        key: &PublicKey,
        signed: &SignedClaim,
        earliest_time: Duration,
        now: Duration,
    ) -> bool {
        let (claim, details) = signed.get_unverified_claim();
        let position = self.chain.locate_claim(&claim, &details, earliest_time);
        let cause =
            self.find_cause(&claim, signed.known_tips(), position).filter(|_| position != Position::Ahead);
        // A failure can last until the next probe, and a claim from that time would mark its key a second time. It may
        // raise the rank of a present mark, or a harmless failure would shield a blocking claim.
        let is_new = |peer: &&PeerState| {
            peer.listing_time.is_some()
                && (earliest_time > peer.offence_time + FAILING_DURATION
                    || peer.has_milder_mark(cause.unwrap_or(Cause::UnservedClaim)))
        };
        let Some(peer) =
            self.peers.get(key).filter(is_new).filter(|_| self.has_judged_since(earliest_time, now))
        else {
            return false;
        };
        match position {
            Position::Ahead => peer.accepts_heavier_claim(claim.tip.header.work),
            // A wallet accepts a near claim that it has received directly, and the probes see the relayed ones.
            position => !claim.is_ready || position == Position::Distant,
        }
    }

    /// Records the claim `signed` of `key`, which a wallet has received after `earliest_time`.
    pub fn record_complaint(
        &mut self,
        key: &PublicKey,
        signed: &SignedClaim,
        earliest_time: Duration,
        now: Duration,
    ) {
        let is_accepted = self.accepts_complaint(key, signed, earliest_time, now);
        let (claim, details) = signed.get_unverified_claim();
        let position = self.chain.locate_claim(&claim, &details, earliest_time);
        let cause = self.find_cause(&claim, signed.known_tips(), position);
        let Some(peer) = self.peers.get_mut(key).filter(|_| is_accepted) else { return };
        match cause.filter(|_| position != Position::Ahead) {
            Some(cause) => {
                if peer.anomaly_time < earliest_time || peer.has_milder_mark(cause) {
                    peer.record_concealment(cause);
                }
                // An honest restart can be too short for the probes to see, so an unready claim starts no long mark.
                let severity = if claim.is_ready {
                    peer.rate_complaint(earliest_time, self.severity)
                } else {
                    self.severity
                };
                peer.record_offence(cause, severity, now);
            }
            None => peer.add_heavier_claim(&claim, earliest_time, true, now),
        }
    }

    /// Records the result of an [`Action::Audit`].
    ///
    /// A failed audit counts only if the peer has answered every probe since its claim, most peers pass theirs, and the
    /// monitor still lacks that work. So neither a crash, an overload, a reorg nor a lagging monitor makes a key faulty.
    pub fn record_audit(&mut self, key: &PublicKey, has_passed: bool, now: Duration) {
        let Some(claim) = self.peers.get_mut(key).and_then(|peer| peer.audited_claim.take()) else { return };
        let is_counted = self.has_judged_since(claim.earliest_time, now)
            && self.severity != Severity::Widespread
            && claim.work > self.chain.get_work();
        let peer = self.peers.get_mut(key).expect("the peer had the audited claim");
        if !has_passed && is_counted && peer.silence_time < claim.earliest_time {
            peer.unserved_tips.retain(|(_, time)| now < *time + FAULTY_PERIOD);
            peer.unserved_tips.push((claim, now));
            if peer.unserved_tips.len() >= FAULTY_CLAIM_COUNT {
                peer.history.mark_faulty(now);
            }
        }
    }

    /// Advances the timers.
    pub fn poll_actions(&mut self, is_node_ready: bool, now: Duration) -> Vec<Action> {
        let is_paused = now >= self.poll_time + PAUSE_DURATION;
        let previous_time = std::mem::replace(&mut self.poll_time, now);
        let is_heard = self.has_majority(|peer| peer.is_heard(now));
        for carrier in [Carrier::Udp, Carrier::Tcp] {
            if !self.has_working_carrier(carrier, now) {
                self.outage_times[carrier as usize] = now;
            }
        }
        if self.has_lagged_for(PROPAGATION_DELAY, now) {
            self.lag_time = now;
        }
        self.has_stale_tip = self.has_lagged_for(STALE_TIP_TIMEOUT, now);
        let judging_since = self.judging_since.filter(|_| !is_paused).unwrap_or(now);
        self.judging_since = (is_node_ready && is_heard).then_some(judging_since);
        let interval = (previous_time.max(self.judging_since.unwrap_or(now)), now);
        self.judged_duration = DETECTION_PERIOD.min(self.judged_duration + (now - interval.0));
        if self.has_majority(|peer| peer.is_failing(now) || now < peer.direct_failure_time + FAILING_DURATION)
            || self.has_majority(|peer| now < peer.judged_silence_time + OVERLOAD_PERIOD)
        {
            self.widespread_time = now;
        }
        // The last peers to return from an outage are marked after most have recovered.
        let is_widespread = now < self.widespread_time + DETECTION_PERIOD;
        self.severity = if is_widespread { Severity::Widespread } else { Severity::Ordinary };

        let (mut actions, omission_lifetime) = (Vec::new(), 3 * self.get_relay_interval());
        for (&key, peer) in &mut self.peers {
            if peer.listing_time.is_none() {
                peer.history.remove_expired(now);
                continue;
            }
            let oldest_claim = peer.heavier_claims.first().copied();
            if oldest_claim
                .is_some_and(|claim| now >= peer.next_dial_time.max(claim.receipt_time + DIAL_DELAY))
            {
                peer.dial_backoff = (2 * peer.dial_backoff).clamp(INITIAL_DIAL_BACKOFF, MAXIMUM_DIAL_BACKOFF);
                peer.next_dial_time = now + peer.dial_backoff;
                actions.push(Action::Dial(key));
            }
            // A mark ends only if the monitor would have noticed a further failure.
            if self.judging_since.is_none_or(|since| since == now) {
                peer.history.prolong_down_mark(now);
                peer.ahead_since = None;
                continue;
            }
            if self.lag_time == now && oldest_claim.is_some() {
                peer.history.prolong_down_mark(now);
            }
            let start_time = judging_since.max(self.lag_time);
            if let Some(claim) =
                oldest_claim.filter(|claim| now >= claim.receipt_time.max(start_time) + SERVICE_TIMEOUT)
            {
                peer.heavier_claims.remove(0);
                peer.record_overdue_claim(claim, self.severity, now);
                let is_new = peer.unserved_tips.last().is_none_or(|(_, time)| claim.earliest_time > *time);
                if is_new && peer.audited_claim.is_none() && peer.history.get_status() != Status::Faulty {
                    peer.audited_claim = Some(claim);
                    actions.push(Action::Audit { key, work: claim.work });
                }
            }
            peer.omissions.retain(|_, time| now < *time + omission_lifetime);
            if 2 * peer.omissions.len() > self.listed_count {
                peer.anomaly_time = now;
                peer.record_failure(Cause::NotRelayed, interval, self.severity, now);
            }
            if peer.history.remove_expired(now) {
                peer.failures.clear();
                peer.overdue_claims.clear();
                peer.concealed_impact = None;
            }
            let status = peer.history.get_status();
            if peer.reported_status.replace(status).unwrap_or(Status::Healthy) != status {
                actions.push(Action::Report(peer.create_report(key, now)));
            }
        }
        actions
    }

    /// Returns the listed peers, by key.
    pub fn list_reports(&self, now: Duration) -> Vec<PeerReport> {
        self.list_peers().map(|(key, peer)| peer.create_report(*key, now)).collect()
    }

    /// Returns the marks for an attestation, in the order in which a wallet excludes them. Keys that may still fail come
    /// first, and in both groups the worst impact. A wallet excludes at most two fifths of the list, so beyond that number
    /// the keys that have stopped failing are left out, the one with the oldest failure first.
    pub fn select_marks(&self, now: Duration) -> Marks {
        let mut peers =
            Vec::from_iter(self.list_peers().filter(|(_, peer)| peer.history.get_mark().is_some()));
        let is_urgent = |peer: &PeerState| {
            peer.history.get_status() == Status::Faulty
                || peer.concealed_impact.is_some()
                || peer.is_failing(now)
        };
        // All monitors order the urgent keys alike.
        peers.sort_by_key(|(_, peer)| {
            let recovery_time = (!is_urgent(peer)).then_some(Reverse(peer.failure_time));
            (peer.history.get_status(), recovery_time.is_some(), peer.get_impact(), recovery_time)
        });
        let urgent_count = peers.iter().filter(|(_, peer)| is_urgent(peer)).count();
        let mut marks = Marks::default();
        for (key, peer) in peers
            .into_iter()
            .take(urgent_count.max((2 * self.listed_count).div_ceil(5)).min(MAXIMUM_MARK_COUNT))
        {
            let keys =
                if peer.history.get_status() == Status::Faulty { &mut marks.faulty } else { &mut marks.down };
            keys.push(shorten_key(key));
        }
        marks
    }

    /// Returns what must outlast a restart.
    pub fn list_histories(&self, now: Duration) -> BTreeMap<PublicKey, MarkHistory> {
        let peers = self.peers.iter().filter(|(_, peer)| !peer.history.is_empty(now));
        peers.map(|(key, peer)| (*key, peer.history.round_times())).collect()
    }
}

#[cfg(test)]
mod tests;
