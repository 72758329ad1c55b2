//! The tips of the listed machines that have answered the call, but whose keys are not drawn: entries, relays and marked peers.
//!
//! Such a tip is *advisory*. The winner must beat it only while its machine serves it promptly, so a hostile machine has no veto.
//! It counts for no quorum, and its known tips block nothing. A *promoted* claim stands like that of a drawn peer.
//! The tip in a drawn machine's hello reply is advisory too, if it is far ahead of all claims of that peer.

use std::time::Duration;

use superblock_chain::{Header, Work};
use superblock_wire::{
    Attestation, Claim, ClaimDetails, Complaint,
    message::{ShortHash, shorten_hash},
};

use crate::{
    ClaimRecord, Endpoint, Evidence, Fork, PeerIndex, RequestId, Requirement, TipIndex,
    evidence::{Origin, list_claim_ancestors},
};

/// The most machines of one undrawn node that a sync asks. The client may have no route to most of a name's addresses.
pub const ADVISORY_MACHINE_LIMIT: usize = 8;
/// The time that a round gets beyond a round trip.
const ROUND_SERVICE_DURATION: Duration = Duration::from_millis(250);
/// The most timeouts that the requests to one machine take together, unless the caller extends that.
const TOTAL_TIMEOUT_COUNT: u32 = 5;
/// The most times that one machine is asked for its claim, or answers a round with another tip.
const CLAIM_REQUEST_LIMIT: u32 = 4;
/// The shares of the winner's work after the fork that it shows in place of a lighter tip's work, if the headers do not suffice for that.
const REDUCED_RATIOS: [f64; 4] = [0.8, 0.6, 0.3, 0.0];

/// The unauthenticated tip in the reply to a hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatedTip {
    /// The start of its hash.
    pub hash: ShortHash,
    /// Its cumulative work.
    pub work: Work,
    /// Whether the machine has caught up.
    pub is_ready: bool,
}

/// What a tip lacks against one undrawn machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvisoryGap {
    /// The machine's claim.
    Claim,
    /// The machine claims this heavier tip.
    Heavier(TipIndex),
    /// An audit against this tip, which is neither heavier nor near.
    Lighter(TipIndex),
}

#[derive(Clone, Debug)]
struct AdvisoryClaim {
    record: ClaimRecord,
    claim: Claim,
    details: Option<ClaimDetails>,
}

/// One undrawn machine that has answered, or has been asked for its claim.
#[derive(Clone, Debug, Default)]
pub(crate) struct AdvisoryMachine {
    /// The tip of its latest hello reply, and whether a claim has arrived since.
    stated_tip: Option<StatedTip>,
    pub(crate) has_current_claim: bool,
    /// Its heaviest claim that it has not lost.
    claim: Option<AdvisoryClaim>,
    /// Whether the monitors' floor replaces the audit against a tip with no more work.
    pub(crate) accepts_floor: bool,
    /// Whether its claim is only a monitor's attestation. That counts if it is heavier and not near: each new block or shallow reorg
    /// that reaches a monitor first would otherwise send all clients to it.
    is_attestation: bool,
    request: Option<AdvisoryRequest>,
    /// The time that its ended requests have taken.
    used_duration: Duration,
    /// The longest extension of any of its requests, which also applies to their total.
    extension: Duration,
    /// From the answer for its claim, or else its first direct answer. `None` while only relays have heard it.
    round_trip: Option<Duration>,

    claim_request_count: u32,
    /// The deadline that it has missed. An answer that still arrives before the adoption clears that.
    missed_deadline: Option<Duration>,
    /// Whether it has given a wrong reply, or has lost too many tips.
    has_failed: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct AdvisoryRequest {
    pub(crate) id: RequestId,
    pub(crate) start_time: Duration,
    /// For a claim, the round trips that its answer takes. `None` for a round.
    pub(crate) round_trip_count: Option<u32>,
    pub(crate) extension: Duration,
    /// For a round, the time until the machine's first direct answer, such as the one with its cookie.
    pub(crate) setup_duration: Duration,
}

impl AdvisoryMachine {
    /// Returns whether the winner need not beat its tip.
    fn is_dismissed(&self) -> bool {
        self.missed_deadline.is_some() || self.has_failed
    }

    fn may_get_claim_request(&self) -> bool {
        !self.has_current_claim && (self.claim_request_count < CLAIM_REQUEST_LIMIT || self.request.is_some())
    }

    /// Returns its open request with its deadline, unless it is dismissed. `round_trip` is the lowest of all machines.
    pub(crate) fn find_deadline(
        &self,
        claim_timeout: Duration,
        round_trip: Duration,
    ) -> Option<(RequestId, Duration)> {
        let request = self.request.filter(|_| !self.is_dismissed())?;
        let round_timeout = round_trip.max(self.round_trip.unwrap_or_default()) + ROUND_SERVICE_DURATION;
        let timeout = match (request.round_trip_count, self.round_trip) {
            (Some(_), _) => claim_timeout,
            (None, None) => claim_timeout.max(round_timeout),
            (None, Some(_)) => request.setup_duration + round_timeout,
        };
        let total = claim_timeout.max(round_timeout).max(self.extension).saturating_mul(TOTAL_TIMEOUT_COUNT);
        let (timeout, total) =
            (timeout.saturating_add(request.extension), total.saturating_add(self.extension));
        Some((
            request.id,
            request.start_time.saturating_add(timeout.min(total.saturating_sub(self.used_duration))),
        ))
    }

    /// If `request` replaces an open one, the time of that does not count.
    pub(crate) fn start_request(&mut self, request: AdvisoryRequest) {
        self.claim_request_count += u32::from(request.round_trip_count.is_some());
        self.request = Some(request);
    }

    /// After a relayed claim, the first direct answer gives the round trip, of at most `claim_timeout`, and starts the round's timeout.
    pub(crate) fn record_direct_answer(&mut self, now: Duration, claim_timeout: Duration) {
        if let Some(request) = &mut self.request
            && request.round_trip_count.is_none()
            && self.round_trip.is_none()
        {
            request.setup_duration = now.saturating_sub(request.start_time).min(claim_timeout);
            self.round_trip = Some(request.setup_duration);
        }
    }

    /// Stops the timer, if it is that of `id`.
    pub(crate) fn end_request(&mut self, id: RequestId, now: Duration, is_answered: bool) {
        let Some(request) = self.request.take_if(|own| own.id == id) else { return };
        // The sync has waited for it only until the deadline.
        let duration = self.missed_deadline.unwrap_or(now).saturating_sub(request.start_time);
        self.used_duration += duration;
        self.missed_deadline.take_if(|_| is_answered);
        if let Some(count) = request.round_trip_count.filter(|_| is_answered) {
            self.round_trip = Some(duration / count);
        }
    }

    pub(crate) fn get_request(&self) -> Option<RequestId> {
        self.request.map(|own| own.id)
    }

    pub(crate) fn record_timeout(&mut self, deadline: Duration) {
        self.missed_deadline = Some(deadline);
    }

    pub(crate) fn has_request(&self, id: RequestId) -> bool {
        self.get_request() == Some(id)
    }

    pub(crate) fn extend_deadline(&mut self, extension: Duration) {
        self.extension = self.extension.max(extension);
        self.request.iter_mut().for_each(|request| request.extension = request.extension.max(extension));
    }

    pub(crate) fn record_stated_tip(&mut self, tip: StatedTip) {
        self.has_current_claim &= self.stated_tip.replace(tip) == Some(tip);
    }

    /// Records that it lacks `tip`, and has sent another claim.
    pub(crate) fn record_unknown_tip(&mut self, tip: TipIndex) {
        self.claim_request_count += 1;
        self.claim.take_if(|claim| claim.record.tip == tip);
        self.has_failed |= self.claim_request_count > CLAIM_REQUEST_LIMIT;
    }

    pub(crate) fn record_wrong_reply(&mut self) {
        (self.has_failed, self.request) = (true, None);
    }
}

impl Evidence {
    /// Adds the authenticated `claim` of the undrawn `endpoint`. A first claim is examined even if it is late.
    pub(crate) fn add_advisory_claim(
        &mut self,
        endpoint: Endpoint,
        request: RequestId,
        claim: &Claim,
        details: Option<&ClaimDetails>,
        complaint: Option<Box<Complaint>>,
    ) -> bool {
        let Ok(tip) = self.insert_tip(claim.tip.header, claim.tip.compute_hash()) else { return false };
        let ancestors = list_claim_ancestors(&self.consensus, claim, details);
        let record =
            ClaimRecord { complaint, ..ClaimRecord::new(PeerIndex(endpoint.peer), tip, ancestors, request) };
        let machine = self.advisory_machines.entry(endpoint).or_default();
        if machine.request.is_none()
            && machine.claim.is_none()
            && machine.claim_request_count <= CLAIM_REQUEST_LIMIT
        {
            machine.missed_deadline = None;
        }
        machine.has_current_claim = true;
        if machine.claim.as_ref().is_none_or(|own| own.claim.tip.header.work < claim.tip.header.work) {
            machine.claim = Some(AdvisoryClaim { record, claim: *claim, details: details.copied() });
        }
        // The key may have been drawn since the request.
        self.move_advisory_claims(PeerIndex(endpoint.peer));
        true
    }

    /// Adds the ready `attestation` of the monitor with the node index `peer` as the claim of each of its machines.
    pub(crate) fn add_attested_claim(&mut self, peer: usize, attestation: &Attestation) {
        if self.peers.get(peer).is_none_or(|node| node.is_promoted) {
            return;
        }
        for replica in 0..self.peers[peer].windows.len().min(ADVISORY_MACHINE_LIMIT) {
            let (endpoint, Attestation { claim, details, .. }) = (Endpoint { peer, replica }, attestation);
            self.advisory_machines
                .entry(endpoint)
                .or_insert(AdvisoryMachine { is_attestation: true, ..AdvisoryMachine::default() });
            self.add_advisory_claim(endpoint, RequestId::default(), claim, Some(details), None);
        }
    }

    /// Makes the advisory claims of `peer` stand, if it is drawn or promoted. They end no window.
    pub(crate) fn move_advisory_claims(&mut self, peer: PeerIndex) {
        if self.find_drawn_peer(Endpoint { peer: peer.0, replica: 0 }).is_none() {
            return;
        }
        let endpoints = self.advisory_machines.keys().copied().filter(|endpoint| endpoint.peer == peer.0);
        for endpoint @ Endpoint { replica, .. } in Vec::from_iter(endpoints) {
            let machine = self.advisory_machines.remove(&endpoint).expect("the endpoint is a key");
            let Some(AdvisoryClaim { record, claim, details }) = machine.claim else { continue };
            self.add_claim(peer, Origin::AnyMachine, record.request, &claim, details.as_ref())
                .expect("the header has been validated");
            let index = self.find_claim(peer, record.tip).expect("the claim has been added");
            self.peers[peer.0].is_asked = true;
            let own = &mut self.claims[index];
            (own.replica, own.complaint) = (Some(replica), own.complaint.take().or(record.complaint));
        }
    }

    /// Makes the claims of `tip` stand whose machines are not dismissed.
    pub(crate) fn promote_advisory_claims(&mut self, tip: TipIndex) {
        let is_claimant = |machine: &AdvisoryMachine| {
            !machine.is_dismissed() && machine.claim.as_ref().is_some_and(|claim| claim.record.tip == tip)
        };
        let claimants = self.advisory_machines.iter().filter(|(_, machine)| is_claimant(machine));
        for peer in Vec::from_iter(claimants.map(|(endpoint, _)| PeerIndex(endpoint.peer))) {
            self.peers[peer.0].is_promoted = true;
            self.move_advisory_claims(peer);
        }
    }

    /// Returns whether `tip`, which the drawn `peer` has stated, leads all its claims: by over k blocks' work if any was ready.
    pub(crate) fn supersedes_claims(&self, peer: PeerIndex, tip: StatedTip) -> bool {
        let headers = self.list_peer_claims(peer).map(|claim| self.get_tip(claim.tip).header());
        headers.max_by_key(|header| header.work).is_some_and(|header| {
            let was_ready = self.list_peer_claims(peer).any(|claim| claim.ready_request.is_some());
            tip.is_ready
                && tip.work.saturating_sub(header.work)
                    > self.compute_suffix_work(header) * Work::from(was_ready)
        })
    }

    /// Returns the work of k blocks with the difficulty of `header`.
    pub fn compute_suffix_work(&self, header: &Header) -> Work {
        self.consensus.compute_block_work(header).saturating_mul(self.consensus.suffix_length().into())
    }

    fn list_open_machines(&self) -> impl Iterator<Item = (Endpoint, &AdvisoryMachine)> {
        let machines = self.advisory_machines.iter().map(|(endpoint, machine)| (*endpoint, machine));
        machines.filter(|(_, machine)| !machine.is_dismissed())
    }

    /// Returns the undrawn machines that must be asked for their claims whichever tip wins, because they have stated none.
    pub fn list_unheard_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.list_open_machines()
            .filter(|(_, machine)| machine.stated_tip.is_none() && machine.may_get_claim_request())
            .map(|(endpoint, _)| endpoint)
    }

    /// Returns the machine whose claim `relay` gives for `node`, if that is certain: itself, or the only one of a peer.
    pub fn find_relayed_machine(&self, relay: Endpoint, node: PeerIndex) -> Option<Endpoint> {
        match node.0 == relay.peer {
            true => Some(relay),
            false => (node.0 < self.peers().len() && self.has_one_machine(node))
                .then_some(Endpoint { peer: node.0, replica: 0 }),
        }
    }

    /// Returns whether `endpoint` is not drawn, and has given no claim since its last stated tip.
    pub fn lacks_advisory_claim(&self, endpoint: Endpoint) -> bool {
        self.find_drawn_peer(endpoint).is_none()
            && self.advisory_machines.get(&endpoint).is_none_or(|machine| !machine.has_current_claim)
    }

    /// Returns whether the undrawn `endpoint` has stated a tip, in this sync or an earlier one of the call.
    pub fn has_stated_tip(&self, endpoint: Endpoint) -> bool {
        self.advisory_machines.get(&endpoint).is_some_and(|machine| machine.stated_tip.is_some())
    }

    /// Returns the undrawn machines that have stated a tip and are not dismissed, each with its heaviest.
    pub(crate) fn list_stated_tips(&self) -> impl Iterator<Item = (Endpoint, StatedTip)> {
        self.list_open_machines().filter(|(_, machine)| !machine.is_attestation).filter_map(
            |(endpoint, machine)| {
                let claimed = machine.claim.as_ref().map(|own| StatedTip::from_claim(&own.claim));
                Some((endpoint, machine.stated_tip.into_iter().chain(claimed).max_by_key(|tip| tip.work)?))
            },
        )
    }

    /// Returns the gaps that are probable if the winner has about the work of `expected`: those against the tips that are too far
    /// ahead to name it, and against the stated tips that are 2k blocks behind it. A tip that a drawn peer claims may yet win.
    pub fn list_probable_gaps(&self, expected: &Header) -> impl Iterator<Item = (Endpoint, AdvisoryGap)> {
        let (work, block_work) = (expected.work, self.consensus.compute_block_work(expected));
        let margin = block_work.saturating_mul(2 * Work::from(self.consensus.suffix_length()));
        let named_work = work.saturating_add(block_work.saturating_mul(4));
        self.list_open_machines().filter_map(move |(endpoint, machine)| {
            let is_claimed = |tip: StatedTip| {
                self.list_valid_claims()
                    .any(|claim| shorten_hash(&self.get_tip(claim.tip).block.hash) == tip.hash)
            };
            let is_distant = |tip: StatedTip| {
                (tip.work > named_work || (tip.is_ready && work.saturating_sub(tip.work) > margin))
                    && !is_claimed(tip)
            };
            let gap = match &machine.claim {
                Some(own) => (own.claim.tip.header.work
                    > if machine.is_attestation { work.saturating_add(margin) } else { named_work })
                .then_some(AdvisoryGap::Heavier(own.record.tip)),
                None => (machine.may_get_claim_request() && machine.stated_tip.is_some_and(is_distant))
                    .then_some(AdvisoryGap::Claim),
            };
            Some((endpoint, gap?))
        })
    }

    /// Returns the machines whose claims `expected` will need although its proof is missing: by its work, each one's stated tip is at most
    /// three blocks behind, so the claims of `expected` would name it if it were an ancestor.
    pub fn list_sibling_machines(&self, expected: TipIndex) -> impl Iterator<Item = Endpoint> {
        let tip = self.get_tip(expected);
        let margin = (self.consensus.compute_block_work(tip.header()) / 2).saturating_mul(7);
        let is_sibling = move |stated: StatedTip| {
            let mut ancestors = self.list_claims(expected).flat_map(|claim| claim.ancestors);
            tip.block.work.checked_sub(stated.work).is_some_and(|lead| lead < margin)
                && !ancestors.any(|(_, hash)| hash == stated.hash)
        };
        self.list_open_machines()
            .filter(move |(_, machine)| {
                machine.stated_tip.is_some_and(is_sibling) && self.lacks_claim(expected, machine)
            })
            .map(|(endpoint, _)| endpoint)
    }

    /// Returns what `winner`, whose proof is complete, lacks against each undrawn machine.
    pub fn list_advisory_gaps(&self, winner: TipIndex) -> Vec<(Endpoint, AdvisoryGap)> {
        let find_gap = |machine: &AdvisoryMachine| {
            self.find_claim_gap(winner, machine)
                .or_else(|| self.lacks_claim(winner, machine).then_some(AdvisoryGap::Claim))
        };
        self.list_open_machines()
            .filter_map(|(endpoint, machine)| Some((endpoint, find_gap(machine)?)))
            .collect()
    }

    /// A stated tip needs no claim if it is among the last k blocks of `winner`, or is a lighter one of an unready machine.
    fn lacks_claim(&self, winner: TipIndex, machine: &AdvisoryMachine) -> bool {
        let tip = self.get_tip(winner);
        let is_beaten = |stated: StatedTip| {
            let mut headers = tip.walk().headers().iter().take(self.consensus.suffix_length() as usize + 1);
            stated.hash == shorten_hash(&tip.block.hash)
                || headers.any(|header| shorten_hash(&header.hash) == stated.hash)
                || (!stated.is_ready && stated.work <= tip.block.work)
                || machine.claim.as_ref().is_some_and(|own| stated.work <= own.claim.tip.header.work)
        };
        machine.may_get_claim_request() && !machine.stated_tip.is_some_and(is_beaten)
    }

    /// The named ancestors are the machine's own, so a false one can only weaken its own claim.
    fn find_claim_gap(&self, winner: TipIndex, machine: &AdvisoryMachine) -> Option<AdvisoryGap> {
        let AdvisoryClaim { record, claim, .. } = machine.claim.as_ref()?;
        let (own, other) = (self.get_tip(winner), self.get_tip(record.tip));
        let is_ignored =
            machine.is_attestation && (other.block.work <= own.block.work || self.is_near(winner, record));
        if is_ignored || other.contradiction.is_some() || self.is_on_chain(winner, record.tip) {
            return None;
        }
        if other.block.work > own.block.work {
            return (!self.names_recent_ancestor(record, winner)).then_some(AdvisoryGap::Heavier(record.tip));
        }
        let meets_requirement = || {
            self.has_located_fork(winner, record.tip)
                && (self.find_advisory_requirement(winner, record.tip))
                    .is_none_or(|requirement| self.meets_requirement(winner, &requirement))
        };
        let is_beaten = !claim.is_ready
            || other.block.height == 0
            || self.is_near(winner, record)
            || (machine.accepts_floor && self.is_below_floor(other.block.work))
            || self.is_audit_remembered(winner, record.tip)
            || self.find_audited_tip(winner, record.tip).is_some()
            || meets_requirement();
        (!is_beaten).then_some(AdvisoryGap::Lighter(record.tip))
    }

    fn has_located_fork(&self, leader: TipIndex, rival: TipIndex) -> bool {
        let Fork { common_height, uncertainty, .. } = self.locate_fork(leader, rival);
        uncertainty <= ((self.get_tip(leader).block.height - common_height) / 4).max(1)
    }

    /// Returns what `leader` must show against the lighter advisory tip `rival`: its work, or else the most that the optional
    /// headers allow. So such a tip causes neither a close race nor an exhausted budget.
    pub fn find_advisory_requirement(&self, leader: TipIndex, rival: TipIndex) -> Option<Requirement> {
        let full = self.build_requirement(leader, rival);
        let lead = self.get_tip(leader).block.work - full.start.work;
        let reduce = |ratio| Requirement {
            work: full.work.min(full.start.work + (lead as f64 * ratio) as Work),
            ..full
        };
        [full]
            .into_iter()
            .chain(REDUCED_RATIOS.map(reduce))
            .find(|requirement| self.is_affordable(leader, requirement))
    }
}

impl StatedTip {
    /// Returns the tip of `claim`.
    pub fn from_claim(claim: &Claim) -> Self {
        Self {
            hash: shorten_hash(&claim.tip.compute_hash()),
            work: claim.tip.header.work,
            is_ready: claim.is_ready,
        }
    }
}
