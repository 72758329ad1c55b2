//! The client's decision as a state machine without I/O, clock or global random generator.
//!
//! The invariant: an honest peer that keeps answering is never eliminated, and no tip is adopted
//! until it is shown to have at least the work that every remaining peer committed to.
//! `docs/security.md` has the rules and the proof.

mod audit;
mod clock;
mod connections;
mod disputes;
mod download;
mod fork_search;
mod options;
mod outcome;
mod peer;
mod reconnects;
mod report;
mod requests;
mod requirements;
mod responses;
mod tip;
mod verdict;

use std::{
    collections::{BTreeMap, VecDeque},
    task::Poll,
    time::Duration,
};

pub use options::{HEADER_BUDGET, SyncOptions};
pub use outcome::{
    AdoptedChain, ForkReport, PeerOutcome, PeerReport, StoredChain, StoredTipRelation, SyncOutcome,
    UndecidedReason,
};
use rand::{SeedableRng, rngs::StdRng};
use superblock_chain::Consensus;
use superblock_proof::HeaderPool;

use self::{
    clock::LinkClock,
    fork_search::ForkSearch,
    peer::{Peer, PeerState},
    tip::Tip,
};

/// An input that comes this much later than [`SyncMachine::poll_timeout`] shows a suspension.
pub(crate) const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(5);

/// Identifies one connection to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// The index in the caller's candidate list. A peer has at most one open connection.
    pub peer: usize,
    /// Increases with each connection to that peer.
    pub generation: u32,
}

/// I/O that the caller must perform, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect, and send the first request in the handshake.
    Connect {
        /// The new connection.
        connection: ConnectionId,
        /// The index in the caller's candidate list.
        peer: usize,
        /// The encoded request.
        request: Vec<u8>,
    },
    /// Send a request on a connection whose first response has arrived.
    Send {
        /// The connection.
        connection: ConnectionId,
        /// The encoded request.
        request: Vec<u8>,
    },
    /// Start the TCP handshake of a connection whose claim came in a datagram, because a request is
    /// likely. It is only a hint.
    PrepareStream {
        /// The connection.
        connection: ConnectionId,
    },
    /// Close a connection and read nothing more from it.
    Close {
        /// The connection.
        connection: ConnectionId,
    },
}

/// One sync.
///
/// After creation and after each `handle_` call, drain [`Self::poll_action`], check
/// [`Self::poll_outcome`], and wait for input until [`Self::poll_timeout`]. Every `now` is the
/// monotonic time since creation, including any time that the process was suspended.
#[derive(Debug)]
pub struct SyncMachine {
    consensus: Consensus,
    options: SyncOptions,
    candidate_count: usize,
    stored: Option<StoredChain>,
    start_unix_time: u64,
    rng: StdRng,
    clock: LinkClock,
    peers: Vec<Peer>,
    claim_count: usize,
    tips: Vec<Tip>,
    /// By the indexes of two tips, the lower first.
    fork_searches: BTreeMap<(usize, usize), ForkSearch>,
    pool: HeaderPool,
    round_trip_count: usize,
    actions: VecDeque<Action>,
    is_finished: bool,
    outcome: Option<SyncOutcome>,
}

impl SyncMachine {
    /// Starts a sync with `candidate_count` peers, which the caller has put in random order.
    ///
    /// `seed` determines the audit's samples: no peer may be able to predict it.
    pub fn new(
        consensus: Consensus,
        options: SyncOptions,
        candidate_count: usize,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
    ) -> Self {
        let mut pool = HeaderPool::default();
        if let Some(stored) = &stored {
            pool.insert_headers(stored.proof.headers());
        }
        let mut machine = Self {
            consensus,
            options,
            candidate_count,
            stored,
            start_unix_time: unix_time,
            rng: StdRng::from_seed(seed),
            clock: LinkClock::default(),
            peers: Vec::new(),
            claim_count: 0,
            tips: Vec::new(),
            fork_searches: BTreeMap::new(),
            pool,
            round_trip_count: 0,
            actions: VecDeque::new(),
            is_finished: false,
            outcome: None,
        };
        machine.advance();
        machine
    }

    /// Handles one authenticated message.
    pub fn handle_message(&mut self, now: Duration, connection: ConnectionId, message: &[u8]) {
        self.handle_event(now, connection, |machine| {
            machine.receive_message(connection.peer, message, false)
        });
    }

    /// Handles an authenticated first message that came in a datagram. The connection counts as
    /// open, and the caller opens its stream for the claimed tip with the next [`Action::Send`].
    pub fn handle_datagram(&mut self, now: Duration, connection: ConnectionId, message: &[u8]) {
        self.handle_event(now, connection, |machine| machine.receive_message(connection.peer, message, true));
    }

    /// Handles a message whose announced length exceeds [`Self::get_read_limit`].
    pub fn handle_oversized_message(&mut self, now: Duration, connection: ConnectionId) {
        // A length is not authenticated, so anyone on the path can cause this.
        self.handle_event(now, connection, |machine| machine.fail_connection(connection.peer, true));
    }

    /// Handles a connection that failed to open, failed authentication or was closed by the peer.
    pub fn handle_disconnect(&mut self, now: Duration, connection: ConnectionId) {
        self.handle_event(now, connection, |machine| machine.fail_connection(connection.peer, false));
    }

    /// Records that `byte_count` bytes arrived on any connection, as part of a message or not.
    pub fn handle_bytes(&mut self, now: Duration, byte_count: usize) {
        if self.advance_clock(now) {
            self.clock.record_read(byte_count);
        }
    }

    /// Handles the passage of time.
    pub fn handle_timeout(&mut self, now: Duration) {
        if self.advance_clock(now) {
            self.advance();
        }
    }

    /// Returns the next I/O to perform. Connections that are open at the end stay open.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the time at which to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Duration {
        let timeout = self.find_next_timer().map(|time| self.clock.to_elapsed(time));
        timeout.map_or(self.options.deadline, |timeout| timeout.min(self.options.deadline))
    }

    /// Returns the outcome, once.
    pub fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        self.outcome.take()
    }

    /// Returns the size of the largest message that `connection` may deliver next; 0 if nothing is
    /// requested.
    pub fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.find_connected_peer(connection)
            .and_then(|peer| peer.pending.front())
            .map_or(0, |request| request.byte_limit)
    }

    fn find_connected_peer(&self, connection: ConnectionId) -> Option<&Peer> {
        let peer = self.peers.get(connection.peer)?;
        (peer.state == PeerState::Connected && peer.generation == connection.generation).then_some(peer)
    }

    fn handle_event(&mut self, now: Duration, connection: ConnectionId, apply_event: impl FnOnce(&mut Self)) {
        if self.advance_clock(now) && self.find_connected_peer(connection).is_some() {
            apply_event(self);
            self.advance();
        }
    }

    /// Returns whether the sync goes on.
    fn advance_clock(&mut self, now: Duration) -> bool {
        let was_suspended = now > self.clock.elapsed() + SUSPENSION_THRESHOLD
            && now > self.poll_timeout().saturating_add(SUSPENSION_THRESHOLD);
        if was_suspended && !self.is_finished {
            self.finish(Err(UndecidedReason::Suspended));
        }
        self.clock.advance_to(now);
        !self.is_finished
    }

    /// Derives all requests and the outcome from the current evidence. It is idempotent.
    fn advance(&mut self) {
        let is_past_deadline = self.clock.elapsed() >= self.options.deadline;
        self.expire_requests(is_past_deadline);
        let verdict = loop {
            self.check_claims();
            if !is_past_deadline {
                self.contact_peers();
            }
            let eliminated_count = self.count_eliminated_peers();
            let verdict = self.plan_verdict();
            if self.count_eliminated_peers() == eliminated_count {
                break verdict;
            }
        };
        match verdict {
            Poll::Ready(result) => self.finish(result),
            Poll::Pending if is_past_deadline => self.finish(Err(UndecidedReason::Deadline)),
            Poll::Pending => {
                self.dispatch_disputes();
                self.reconnect_required_peers();
                self.prepare_streams();
                if self.count_headers() + self.find_largest_header_limit() > HEADER_BUDGET {
                    self.finish(Err(UndecidedReason::HeaderBudget));
                }
            }
        }
    }

    fn get_stored_height(&self) -> Option<u64> {
        self.stored.as_ref().map(|stored| stored.proof.tip().header.height)
    }

    fn count_eliminated_peers(&self) -> usize {
        self.peers.iter().filter(|peer| matches!(peer.state, PeerState::Eliminated(_))).count()
    }

    fn count_headers(&self) -> usize {
        self.peers.iter().map(|peer| peer.header_count).sum()
    }

    fn finish(&mut self, result: Result<AdoptedChain, UndecidedReason>) {
        self.is_finished = true;
        self.actions.retain(|action| matches!(action, Action::Close { .. }));
        self.outcome = Some(SyncOutcome {
            peers: self.build_peer_reports(result.as_ref().ok()),
            result,
            header_count: self.count_headers(),
            round_trip_count: self.round_trip_count,
        });
    }
}
