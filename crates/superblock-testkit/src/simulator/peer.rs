//! The behaviour and the network path of one simulated peer.

use std::{ops::Range, sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_wire::{Request, respond};

use crate::adversary::{Action, Adversary, Session};

/// Turns each request of one connection into the steps that answer it.
pub type Responder = Box<dyn FnMut(&Request) -> Vec<Action>>;

/// What a peer knows when it accepts a connection.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionContext {
    /// The virtual time since the start of the sync.
    pub now: Duration,
    /// The number of earlier connections to this peer in this sync.
    pub connection_index: usize,
    /// Differs between connections.
    pub seed: u64,
}

/// What a peer does with datagrams.
#[derive(Clone)]
pub enum DatagramService {
    /// A responder answers the claim and then the resumed stream, unless the peer restarts in between.
    Answered,
    /// The claim is answered, but its snapshot is evicted, so the resumed stream is closed.
    NotResumed,
    /// The UDP port is closed.
    Refused,
    /// A firewall drops them.
    Dropped,
    /// The adversary answers probes, claims and resumed streams.
    Hostile(Arc<Adversary>),
}

/// One candidate of a sync. Change its fields with struct update syntax.
#[derive(Clone)]
pub struct SimulatedPeer {
    /// Returns the responder of a new connection.
    pub accept_connection: Arc<dyn Fn(ConnectionContext) -> Responder + Send + Sync>,
    /// What it does with datagrams; they are answered by default.
    pub datagrams: DatagramService,
    /// The round-trip time to the client; 100 ms by default.
    pub round_trip: Duration,
    /// The upper bound of a uniform extra delay for each request.
    pub jitter: Duration,
    /// An extra delay for a claim datagram, and for the first response of each stream.
    pub first_response_delay: Duration,
    /// The times at which the peer is down. Each range resets the connections that are open at its
    /// start, so an empty range is a reset and any other is a restart.
    pub outages: Vec<Range<Duration>>,
}

/// Returns the steps of an honest node's answer to `request`.
pub fn build_honest_actions(prover: &Prover, is_ready: bool, request: &Request) -> Vec<Action> {
    match respond(prover, is_ready, request) {
        Ok(messages) => messages.into_iter().map(Action::Send).collect(),
        Err(_) => vec![Action::Close],
    }
}

impl SimulatedPeer {
    /// Returns a peer that creates a responder for each connection, which may hold state.
    pub fn new(accept_connection: impl Fn(ConnectionContext) -> Responder + Send + Sync + 'static) -> Self {
        Self {
            accept_connection: Arc::new(accept_connection),
            datagrams: DatagramService::Answered,
            round_trip: Duration::from_millis(100),
            jitter: Duration::ZERO,
            first_response_delay: Duration::ZERO,
            outages: Vec::new(),
        }
    }

    /// Returns a peer that answers every request of every connection with `build_actions`.
    pub fn from_function(
        build_actions: impl Fn(ConnectionContext, &Request) -> Vec<Action> + Send + Sync + 'static,
    ) -> Self {
        let build_actions = Arc::new(build_actions);
        Self::new(move |context| {
            let build_actions = build_actions.clone();
            Box::new(move |request| build_actions(context, request))
        })
    }

    /// Returns a ready node that follows the protocol for the chain of `prover`.
    pub fn from_prover(prover: &Arc<Prover>) -> Self {
        Self::from_tip_change(prover, Duration::MAX, prover)
    }

    /// Returns a node that is catching up, with the chain of `prover`.
    pub fn from_syncing_prover(prover: &Arc<Prover>) -> Self {
        let prover = prover.clone();
        Self::from_function(move |_, request| build_honest_actions(&prover, false, request))
    }

    /// Returns a ready node whose connections answer for `old` if they open before `change_time`,
    /// and otherwise for `new`.
    pub fn from_tip_change(old: &Arc<Prover>, change_time: Duration, new: &Arc<Prover>) -> Self {
        let (old, new) = (old.clone(), new.clone());
        Self::from_function(move |context, request| {
            build_honest_actions(if context.now < change_time { &old } else { &new }, true, request)
        })
    }

    /// Returns a peer that runs the strategy of `adversary`.
    pub fn from_adversary(adversary: &Arc<Adversary>) -> Self {
        let (adversary, datagrams) = (adversary.clone(), DatagramService::Hostile(adversary.clone()));
        let peer = Self::new(move |context| {
            let mut session = Session::new(adversary.clone(), context.seed);
            Box::new(move |request| session.respond(request))
        });
        Self { datagrams, ..peer }
    }

    /// Returns a peer that accepts connections and never sends.
    pub fn new_silent() -> Self {
        Self::from_function(|_, _| vec![Action::StaySilent])
    }

    /// Returns a peer that refuses every connection.
    pub fn new_unreachable() -> Self {
        Self { outages: vec![Duration::ZERO..Duration::MAX], ..Self::new_silent() }
    }

    pub(super) fn is_down(&self, time: Duration) -> bool {
        self.outages.iter().any(|outage| outage.contains(&time))
    }
}
