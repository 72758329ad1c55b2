//! One sync as a state machine without I/O, clock or global random generator.
//!
//! [`superblock_verifier::decide`] says what evidence is needed, and this module obtains it: it chooses
//! peers and transports, repeats and paces requests, and measures the timeouts. It adopts nothing by
//! itself. The promises rest on three of its duties: it authenticates each claim, it passes on each
//! claim that arrives, and it reports no window or round as expired before its time.

mod clock;
mod contacts;
mod datagrams;
mod download;

mod link_check;
mod options;
mod pacing;
mod report;
mod requests;
mod rounds;
mod streams;
mod timing;

use std::{collections::VecDeque, time::Duration};

pub use crate::requests::{Action, Candidate, ConnectionId, Input, StateMachine};
pub(crate) use clock::SUSPENSION_THRESHOLD;
pub use clock::{CLOCK_POLL_INTERVAL, LinkClock};
pub use options::{SyncOptions, Transport};
use rand::{Rng, SeedableRng, rngs::StdRng};
pub use report::{ForkReport, PeerFault, PeerOutcome, PeerReport, SyncOutcome};
use superblock_chain::Consensus;
pub use superblock_verifier::Endpoint;
use superblock_verifier::{Decision, Evidence, Needs, PeerIndex, Policy, decide};
pub use superblock_verifier::{
    HEADER_BUDGET, MAXIMUM_ASKED_PEERS, RememberedAudit, StoredChain, StoredTipRelation, UndecidedReason,
    VerifiedChain,
};
use superblock_wire::datagram::Chunk;

use self::{
    contacts::Contact, datagrams::SentDatagram, download::Download, link_check::LinkCheck, pacing::Pacer,
    rounds::Assignment, streams::Stream, timing::Timing,
};
pub use crate::peers::{PeerMemory, draw_peers};

/// Duplicated replies stay far below this many unrequested bytes.
const FLOOD_BYTE_COUNT: usize = 1 << 17;

/// One sync.
#[derive(Debug)]
pub struct SyncMachine {
    options: SyncOptions,
    policy: Policy,
    candidates: Vec<Candidate>,
    start_unix_time: u64,
    evidence: Evidence,
    /// Draws nonces and tags, which peers see. It is independent of the generator of the samples.
    generator: StdRng,
    clock: LinkClock,
    timing: Timing,
    link_check: LinkCheck,
    pacer: Pacer,
    /// One for each asked peer.
    contacts: Vec<Contact>,
    /// One for each claim of the evidence.
    assignments: Vec<Assignment>,
    session: u32,
    has_datagram_answer: bool,
    sent_datagrams: Vec<SentDatagram>,
    /// The bytes of the datagrams that answered no request.
    unrequested_byte_count: usize,
    /// The data that came with claims, until a download takes it.
    early_chunks: Vec<(PeerIndex, Chunk)>,
    downloads: Vec<Download>,
    streams: Vec<Stream>,
    /// The number of connections and batches so far.
    serial: u32,
    round_trip_count: usize,
    actions: VecDeque<Action>,
    is_finished: bool,
    outcome: Option<SyncOutcome>,
}

impl SyncMachine {
    /// Starts a sync with `candidates`, the whole list in the order of the draw, with one entry per key.
    ///
    /// `seed` determines the nonces and the audit's samples, so no peer may be able to predict it.
    pub fn new(
        consensus: Consensus,
        options: SyncOptions,
        candidates: Vec<Candidate>,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
    ) -> Self {
        let mut generator = StdRng::from_seed(seed);
        let mut machine = Self {
            policy: options.to_policy(),
            timing: Timing::new(&options),
            evidence: Evidence::new(consensus, stored, candidates.len(), generator.random()),
            session: generator.random(),
            options,
            candidates,
            start_unix_time: unix_time,
            generator,
            clock: LinkClock::default(),
            link_check: LinkCheck::default(),
            pacer: Pacer::default(),
            contacts: Vec::new(),
            assignments: Vec::new(),
            has_datagram_answer: false,
            sent_datagrams: Vec::new(),
            unrequested_byte_count: 0,
            early_chunks: Vec::new(),
            downloads: Vec::new(),
            streams: Vec::new(),
            serial: 0,
            round_trip_count: 0,
            actions: VecDeque::new(),
            is_finished: false,
            outcome: None,
        };
        machine.advance();
        machine
    }

    /// Returns each peer that has claimed so far, with the version of its signed list.
    pub fn list_answers(&self) -> impl Iterator<Item = (Endpoint, u64)> {
        let has_claimed =
            |(peer, _): &(usize, &Contact)| self.evidence.find_heaviest_claim(PeerIndex(*peer)).is_some();
        let answers = self.contacts.iter().enumerate().filter(has_claimed);
        answers.map(|(peer, contact)| (Endpoint { peer, replica: contact.replica }, contact.list_version))
    }

    /// Derives all requests, timers and the outcome from the current state. It is idempotent.
    fn advance(&mut self) {
        loop {
            self.clock.clear_timers();
            self.expire_windows();
            self.expire_rounds();
            let unix_time = self.start_unix_time.saturating_add(self.clock.elapsed().as_secs());
            let needs = match decide(&self.evidence, &self.policy, unix_time) {
                Decision::Adopt(_) if self.is_remembered_peer_awaited() => Needs::default(),
                Decision::Adopt(chain) => return self.finish(Ok(*chain)),
                Decision::Refuse(UndecidedReason::NoReadyPeer) if self.is_replica_awaited() => {
                    Needs::default()
                }
                Decision::Refuse(reason) => return self.finish(Err(reason)),
                Decision::Query(needs) => needs,
            };
            if let Some(reason) = self.find_expiry(&needs) {
                return self.finish(Err(reason));
            }
            let action_count = self.actions.len();
            if !self.evidence.prepare(&needs) && !self.advance_downloads(&needs) {
                self.contact_peers(needs.peer_count);
                self.dispatch_rounds(&needs);
                self.check_link();
                if self.actions.len() == action_count {
                    return;
                }
            }
        }
    }

    /// Returns the refusal if the deadline has passed, or if slow claims have blocked a tip for too long.
    fn find_expiry(&mut self, needs: &Needs) -> Option<UndecidedReason> {
        let (elapsed, now) = (self.clock.elapsed(), self.clock.now());
        let has_stalled = needs.blocker.as_ref().is_some_and(|blocker| blocker.has_stalled)
            && needs.peer_count == 0
            && !self.evidence.has_open_window();
        let is_flooded = self.unrequested_byte_count > FLOOD_BYTE_COUNT;
        let has_liar =
            (0..self.contacts.len()).any(|peer| self.evidence.get_wrong_reply(PeerIndex(peer)).is_some());
        // On a link that is busy most of the time, the peers have had less than half of it.
        let age = if is_flooded { elapsed } else { elapsed.min(2 * now) };
        let remaining = self.timing.get_refusal_time(has_stalled).saturating_sub(age);
        let is_blocked = ((needs.blocker.is_some() && !self.pacer.is_congested_since_start())
            || is_flooded
            || (has_liar && !self.pacer.is_active()))
            && self.clock.has_reached(now + remaining);
        (is_blocked || elapsed >= self.options.deadline).then(|| match &needs.blocker {
            Some(blocker) => blocker.reason.clone(),
            None if self.evidence.rank_tips().is_empty() && elapsed >= self.timing.get_window() => {
                UndecidedReason::NoVerifiableProof { tried_count: self.contacts.len() }
            }
            None if elapsed < self.options.deadline => {
                UndecidedReason::Delayed { seconds: elapsed.as_secs() }
            }
            None => UndecidedReason::Deadline,
        })
    }

    fn get_stored_height(&self) -> Option<u64> {
        self.evidence.stored().map(|stored| stored.proof.tip().header.height)
    }

    fn finish(&mut self, result: Result<VerifiedChain, UndecidedReason>) {
        self.is_finished = true;
        self.close_streams(|stream| !stream.pending.is_empty());
        self.outcome = Some(self.build_outcome(result));
    }
}

impl StateMachine for SyncMachine {
    type Outcome = SyncOutcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        if self.is_finished {
            return;
        }
        if !self.clock.advance_to(now) {
            return self.finish(Err(UndecidedReason::Suspended));
        }
        match input {
            Input::Datagram(datagram) => self.receive_datagram(datagram),
            Input::DatagramError(endpoint) => self.record_datagram_error(endpoint),
            Input::Message(connection, message) => self.receive_message(connection, message),
            Input::Disconnect { connection, is_unreachable, cause } => {
                self.receive_disconnect(connection, is_unreachable, cause)
            }
            Input::Bytes { byte_count, .. } => {
                let busy_duration = self.record_read(byte_count);
                return self.link_check.unconfirmed_duration += busy_duration;
            }
            Input::ReplicaCount { peer, count } => self.candidates[peer].replica_count = count,
            Input::Connected(_) | Input::Timeout => {}
        }
        self.advance();
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Duration {
        self.clock.get_wake_time().min(self.options.deadline)
    }

    fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        self.outcome.take()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        let stream = self.streams.iter().find(|stream| stream.id == connection);
        stream.and_then(|stream| stream.pending.front()).map_or(0, |pending| self.compute_read_limit(pending))
    }
}
