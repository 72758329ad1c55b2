//! The behaviour and the network path of one simulated peer.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use rand::Rng;
use superblock_client_core::sync::Candidate;
use superblock_testkit::adversary::{Action, Adversary, AttestationFault, RelayFault, Session};
use superblock_wire::{KeyPair, Request};

/// A time after the end of every sync.
pub const FOREVER: Duration = Duration::from_secs(1 << 30);
/// The longest list.
pub(super) const PEER_LIMIT: usize = 256;
/// The keys of monitors and entries follow those of the peers.
const KEY_LIMIT: usize = 2 * PEER_LIMIT;

/// Turns each message of one connection, which may be a batch, into the steps that answer it.
pub type Responder = Box<dyn FnMut(PeerContext, &Request) -> Vec<Action>>;
type DatagramHandler = dyn Fn(PeerContext, &[u8]) -> Vec<Action> + Send + Sync;

/// What a peer knows when it answers.
#[derive(Clone, Copy, Debug)]
pub struct PeerContext {
    /// The virtual time since the start of the sync.
    pub now: Duration,
    /// The number of earlier connections to this peer, or of earlier datagrams.
    pub index: usize,
    /// The number of earlier rounds of queries to this peer. A round is the queries that were first sent at one time.
    pub query_round_index: usize,
    /// The number of this machine's restarts before the connection or datagram.
    pub restart_count: usize,
    /// Differs between connections and between datagrams.
    pub seed: u64,
    /// The peer's keys.
    pub key_pair: &'static KeyPair,
}

/// What happens to the datagrams that are sent to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramService {
    /// They reach it.
    Answered,
    /// The UDP port is closed. The client does not learn that, because its socket is not connected.
    Refused,
    /// A firewall drops them.
    Dropped,
}

/// One candidate of a sync. Change its fields with struct update syntax.
#[derive(Clone)]
pub struct SimulatedPeer {
    /// Returns the responder of a new connection.
    pub accept_connection: Arc<dyn Fn(PeerContext) -> Responder + Send + Sync>,
    /// Returns the steps that answer a datagram: `Delay`, and `Send` or `SendRaw` for each reply.
    pub answer_datagram: Arc<DatagramHandler>,
    /// What happens to datagrams; they are answered by default.
    pub datagrams: DatagramService,
    /// How it relays claims; properly by default.
    pub relay_fault: RelayFault,
    /// Whether its relay says that every omitted or unready claim is pending; false by default.
    pub marks_all_pending: bool,
    /// How it relays attestations; properly by default.
    pub attestation_fault: AttestationFault,
    /// Whether the client's lookup of its name succeeds; true by default.
    pub has_address: bool,
    /// Whether its TCP port is open; true by default.
    pub accepts_streams: bool,
    /// The time for which it holds back its answer to each connect.
    pub connect_delay: Duration,
    /// The round-trip time to the client; 100 ms by default.
    pub round_trip: Duration,
    /// An extra delay for each datagram and message.
    pub response_delay: Duration,
    /// The upper bound of a further, uniform delay.
    pub jitter: Duration,
    /// The times at which its ports are closed. Each range resets the connections that are open at its
    /// start, so an empty range is a reset and any other is a restart.
    pub outages: Vec<Range<Duration>>,
    /// The times, in order, at which its process does not run. Requests wait in its sockets.
    pub pauses: Vec<Range<Duration>>,
    /// The times, in order, at which no packet reaches or leaves it. Datagrams are lost, and TCP retransmits.
    pub partitions: Vec<Range<Duration>>,
    /// Its side of a partition between the nodes; 0 by default. It relays only for that side. The client reaches every side.
    pub side: usize,
    /// Selects its keys. By default, its index in the list does.
    pub key_index: Option<usize>,
    /// Whether the client knows its signing key; true by default. If not, it claims over Noise.
    pub is_signing_key_known: bool,
    /// Whether the client remembers a fault of it, so that the draw may skip it.
    pub is_remembered: bool,
    /// Further machines with the same key.
    pub replicas: Vec<SimulatedPeer>,
}

/// Returns the keys of the candidate with `index`, which are derived once per process.
pub(super) fn get_key_pair(index: usize) -> &'static KeyPair {
    static KEY_PAIRS: [OnceLock<KeyPair>; KEY_LIMIT] = [const { OnceLock::new() }; KEY_LIMIT];
    let mut private_key = [index as u8; 32];
    private_key[1] ^= (index / PEER_LIMIT) as u8;
    KEY_PAIRS[index].get_or_init(|| KeyPair::from_private_key(private_key))
}

impl SimulatedPeer {
    /// Returns a peer on a 100 ms link with the given behaviour.
    pub fn new(
        accept_connection: impl Fn(PeerContext) -> Responder + Send + Sync + 'static,
        answer_datagram: impl Fn(PeerContext, &[u8]) -> Vec<Action> + Send + Sync + 'static,
    ) -> Self {
        Self {
            accept_connection: Arc::new(accept_connection),
            answer_datagram: Arc::new(answer_datagram),
            datagrams: DatagramService::Answered,
            relay_fault: RelayFault::None,
            marks_all_pending: false,
            attestation_fault: AttestationFault::None,
            has_address: true,
            accepts_streams: true,
            connect_delay: Duration::ZERO,
            round_trip: Duration::from_millis(100),
            response_delay: Duration::ZERO,
            jitter: Duration::ZERO,
            outages: Vec::new(),
            pauses: Vec::new(),
            partitions: Vec::new(),
            side: 0,
            key_index: None,
            is_signing_key_known: true,
            is_remembered: false,
            replicas: Vec::new(),
        }
    }

    /// Returns a peer that runs the strategy of `adversary`.
    pub fn from_adversary(adversary: &Arc<Adversary>) -> Self {
        let (stream_adversary, datagram_adversary) = (adversary.clone(), adversary.clone());
        let peer = Self::new(
            move |context| {
                let mut session =
                    Session::new(stream_adversary.clone(), context.key_pair.clone(), context.seed);
                Box::new(move |_, request| session.respond(request))
            },
            move |context, datagram| {
                let replies =
                    datagram_adversary.respond_to_datagram(context.key_pair, datagram, context.seed);
                Action::schedule_datagrams(replies)
            },
        );
        Self {
            accepts_streams: adversary.accepts_streams(),
            relay_fault: adversary.relay_fault(),
            attestation_fault: adversary.attestation_fault(),
            ..peer
        }
    }

    /// Returns a peer that never sends, like a machine that is off.
    pub fn new_silent() -> Self {
        let peer = Self::new(|_| Box::new(|_, _| vec![Action::StaySilent]), |_, _| Vec::new());
        Self { connect_delay: FOREVER, ..peer }
    }

    /// Returns a peer whose ports are closed.
    pub fn new_unreachable() -> Self {
        Self { connect_delay: Duration::ZERO, ..Self::new_silent() }.add_outage(Duration::ZERO..FOREVER)
    }

    /// Returns this peer with one more element of [`Self::outages`].
    pub fn add_outage(mut self, outage: Range<Duration>) -> Self {
        self.outages.push(outage);
        self
    }

    /// Returns this peer with one more element of [`Self::pauses`].
    pub fn add_pause(mut self, pause: Range<Duration>) -> Self {
        self.pauses.push(pause);
        self
    }

    /// Returns this peer with one more element of [`Self::partitions`].
    pub fn add_partition(mut self, partition: Range<Duration>) -> Self {
        self.partitions.push(partition);
        self
    }

    pub(super) fn build_candidate(&self, key_index: usize) -> Candidate {
        let key_pair = get_key_pair(key_index);
        Candidate {
            key: key_pair.public_key(),
            signing_key: self.is_signing_key_known.then(|| key_pair.signing_key()),
            replica_count: 1 + self.replicas.len(),
            is_remembered: self.is_remembered,
        }
    }

    pub(super) fn get_replica(&self, index: usize) -> &Self {
        index.checked_sub(1).map_or(self, |index| &self.replicas[index])
    }

    pub(super) fn is_down(&self, time: Duration) -> bool {
        self.outages.iter().any(|outage| outage.contains(&time))
    }

    pub(super) fn is_partitioned(&self, time: Duration) -> bool {
        self.partitions.iter().any(|partition| partition.contains(&time))
    }

    pub(super) fn is_reachable(&self, time: Duration) -> bool {
        !self.is_down(time) && !self.is_partitioned(time)
    }

    pub(super) fn is_running(&self, time: Duration) -> bool {
        self.is_reachable(time) && skip_ranges(&self.pauses, time) == time
    }

    pub(super) fn count_restarts(&self, time: Duration) -> usize {
        self.outages.iter().filter(|outage| !outage.is_empty() && outage.start <= time).count()
    }

    /// Returns the time at which it answers a request that arrives at `arrival_time`.
    pub(super) fn draw_service_time(&self, arrival_time: Duration, random: &mut impl Rng) -> Duration {
        let start_time = skip_ranges(&self.pauses, skip_ranges(&self.partitions, arrival_time));
        start_time + self.response_delay + self.jitter.mul_f64(random.random())
    }
}

/// Returns the first time from `time` on that is in none of the ordered `ranges`.
pub(super) fn skip_ranges(ranges: &[Range<Duration>], time: Duration) -> Duration {
    ranges.iter().fold(time, |time, range| if range.contains(&time) { range.end } else { time })
}
