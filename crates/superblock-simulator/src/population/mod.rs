//! Many phones on one virtual clock, against nodes of finite capacity. Each packet costs its node's core time.

mod admission;
mod node;
mod relay;
mod service;
mod wallet;

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_chain::BlockReference;
use superblock_client_core::sync::{
    Action, ConnectionFailure, ConnectionId, Input, StateMachine, SyncMachine, UndecidedReason,
};
use superblock_wire::NetworkFile;

use self::{
    node::Core,
    relay::{Relay, RelayEvent},
    wallet::WalletMachine,
};
use super::{Responder, SyncSetup, network::TIMEOUT_LIMIT};

/// The share of the phones that have no stored chain.
const NEW_PHONE_SHARE: f64 = 0.1;

/// The port of the first node.
pub(super) const FIRST_PORT: u16 = 7400;

/// Describes one run.
pub(super) struct PopulationSetup {
    /// The nodes and what all phones share. A node's outage is a power loss, in which it sends nothing.
    pub sync: SyncSetup,
    /// By node, with the monitors and the entries, the multiple of each cost that it pays. A node with 0 has no limit.
    pub cost_factors: Vec<f64>,
    /// The real phones that one simulated phone stands for, which is a factor of each of `cost_factors`.
    pub scale: u32,
    /// When each phone starts its one sync.
    pub start_times: Vec<Duration>,
    /// If it is set, each phone is a whole wallet with this file, in which a node's port is its index after [`FIRST_PORT`].
    pub network: Option<NetworkFile>,
}

/// What a run has measured.
pub(super) struct PopulationResults {
    pub syncs: Vec<PhoneResult>,
    /// When a node that has no outage dropped a phone's packet, because it had no time to receive it.
    pub drop_times: Vec<Duration>,
}

/// The sync of one phone.
#[derive(Clone, Copy, Debug)]
pub(super) struct PhoneResult {
    pub start_time: Duration,
    pub end_time: Duration,
    /// The adopted tip, or the code of the refusal.
    pub result: Result<BlockReference, &'static str>,
    /// The datagrams and the messages that it sent.
    pub request_count: usize,
    pub connection_count: usize,
}

/// One packet from a phone.
enum Packet {
    Datagram(Vec<u8>),
    Connect(ConnectionId),
    /// The connection's next message.
    Message(ConnectionId),
    /// An acknowledgement or a close, which only costs time.
    Control,
}

enum Reply {
    Datagram(Vec<u8>),
    Connected(ConnectionId),
    Message(ConnectionId, Vec<u8>),
    Reset(ConnectionId),
}

enum Event {
    Start {
        phone: usize,
    },
    Timeout {
        phone: usize,
    },
    Reply {
        phone: usize,
        reply: Reply,
    },
    /// TCP has sent `packet` `loss_count` times before.
    Packet {
        phone: usize,
        node: usize,
        packet: Packet,
        loss_count: u32,
    },
    /// The node may be free for its next job.
    Work {
        node: usize,
    },
    Relay {
        node: usize,
        event: RelayEvent,
    },
    PowerLoss {
        node: usize,
    },
}

#[derive(Default)]
struct Connection {
    /// All messages of the phone.
    messages: Vec<Vec<u8>>,
    sent_count: usize,
    received_count: usize,
    /// The messages that may have left: none before the connect, and one until the handshake's end.
    send_limit: usize,
    /// The node's side, with the node's restarts before it.
    responder: Option<(Responder, usize)>,
}

enum PhoneMachine {
    Sync(Box<SyncMachine>),
    Wallet(Box<WalletMachine>),
}

impl PhoneMachine {
    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        match self {
            Self::Sync(machine) => machine.handle_input(now, input),
            Self::Wallet(machine) => machine.handle_input(now, input),
        }
    }

    fn poll_action(&mut self) -> Option<Action> {
        match self {
            Self::Sync(machine) => machine.poll_action(),
            Self::Wallet(machine) => machine.poll_action(),
        }
    }

    fn poll_timeout(&self) -> Duration {
        match self {
            Self::Sync(machine) => machine.poll_timeout(),
            Self::Wallet(machine) => machine.poll_timeout(),
        }
    }

    fn poll_result(&mut self) -> Option<Result<BlockReference, UndecidedReason>> {
        Some(match self {
            Self::Sync(machine) => machine.poll_outcome()?.result.map(|adopted| adopted.tip()),
            Self::Wallet(machine) => machine.poll_outcome()?.result.map(|verified| verified.tip),
        })
    }
}

struct Phone {
    machine: PhoneMachine,
    /// The node of each candidate.
    nodes: Vec<usize>,
    start_time: Duration,
    /// The key of its [`Event::Timeout`].
    timer: Option<(Duration, u64)>,
    connections: BTreeMap<ConnectionId, Connection>,
    request_count: usize,
    connection_count: usize,
    timeout_count: usize,
}

struct Node {
    core: Core<service::Job>,
    relay: Relay,
    has_work_event: bool,
}

struct EventQueue<'a> {
    setup: &'a SyncSetup,
    now: Duration,
    /// By time, and then by the order of creation.
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

struct Population<'a> {
    setup: &'a SyncSetup,
    queue: EventQueue<'a>,
    scale: u32,
    network: Option<&'a NetworkFile>,
    random: Pcg64Mcg,
    nodes: Vec<Node>,
    /// The phones whose sync is running.
    phones: HashMap<usize, Phone>,
    results: PopulationResults,
}

impl PopulationSetup {
    /// Runs every sync to its outcome.
    pub fn run_syncs(&self) -> PopulationResults {
        let mut queue =
            EventQueue { setup: &self.sync, now: Duration::ZERO, events: BTreeMap::new(), event_count: 0 };
        for (phone, time) in self.start_times.iter().enumerate() {
            queue.schedule_event(*time, Event::Start { phone });
        }
        for node in 0..self.sync.count_nodes() {
            self.sync
                .get_node(node)
                .outages
                .iter()
                .for_each(|outage| _ = queue.schedule_event(outage.start, Event::PowerLoss { node }));
        }
        let mut population = Population {
            setup: &self.sync,
            queue,
            scale: self.scale,
            network: self.network.as_ref(),
            random: Pcg64Mcg::seed_from_u64(self.sync.seed),
            nodes: self
                .cost_factors
                .iter()
                .map(|factor| Node {
                    core: Core::new(*factor, self.scale),
                    relay: Relay::default(),
                    has_work_event: false,
                })
                .collect(),
            phones: HashMap::new(),
            results: PopulationResults { syncs: Vec::new(), drop_times: Vec::new() },
        };
        while let Some(((time, _), event)) = population.queue.events.pop_first() {
            population.queue.now = time;
            population.handle_event(event);
        }
        population.results
    }
}

impl EventQueue<'_> {
    fn schedule_event(&mut self, time: Duration, event: Event) -> (Duration, u64) {
        self.event_count += 1;
        let key = (time.max(self.now), self.event_count);
        self.events.insert(key, event);
        key
    }

    fn send_packet(&mut self, phone: usize, node: usize, packet: Packet) {
        let arrival_time = self.now + self.setup.get_node(node).round_trip / 2;
        self.schedule_event(arrival_time, Event::Packet { phone, node, packet, loss_count: 0 });
    }
}

impl Population<'_> {
    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Start { phone } => self.start_phone(phone),
            Event::Timeout { phone } => self.deliver_input(phone, Input::Timeout),
            Event::Reply { phone, reply } => _ = self.deliver_reply(phone, reply),
            Event::Packet { phone, node, packet, loss_count } => {
                self.receive_packet(phone, node, packet, loss_count)
            }
            Event::Work { node } => self.run_job(node),
            Event::Relay { node, event } => self.handle_relay_event(node, event),
            Event::PowerLoss { node } => {
                self.nodes[node].core.clear_jobs();
                self.nodes[node].relay = Relay::default();
            }
        }
    }

    fn start_phone(&mut self, index: usize) {
        let mut nodes = Vec::from_iter(0..self.nodes.len());
        let peers = &mut nodes[..self.setup.peers.len()];
        // A wallet has its own draw.
        if self.network.is_none() {
            peers.shuffle(&mut self.random);
        }
        let is_returning = !self.random.random_bool(NEW_PHONE_SHARE);
        let machine = if let Some(network) = self.network {
            let random = Pcg64Mcg::from_rng(&mut self.random);
            PhoneMachine::Wallet(Box::new(WalletMachine::new(
                self.setup,
                network.clone(),
                is_returning,
                self.queue.now,
                random,
            )))
        } else {
            let candidates =
                peers.iter().map(|node| self.setup.peers[*node].build_candidate(*node)).collect();
            PhoneMachine::Sync(Box::new(self.setup.create_machine(
                candidates,
                is_returning,
                self.queue.now,
                &mut self.random,
            )))
        };
        let (timer, connections, request_count, connection_count) = Default::default();
        let start_time = self.queue.now;
        self.phones.insert(
            index,
            Phone {
                machine,
                nodes,
                timeout_count: 0,
                start_time,
                timer,
                connections,
                request_count,
                connection_count,
            },
        );
        self.poll_phone(index);
    }

    fn deliver_input(&mut self, index: usize, input: Input) {
        let Some(phone) = self.phones.get_mut(&index) else { return };
        phone.timeout_count += usize::from(input == Input::Timeout);
        assert!(phone.timeout_count <= TIMEOUT_LIMIT, "phone {index} has set {TIMEOUT_LIMIT} timers");
        phone.machine.handle_input(self.queue.now - phone.start_time, input);
        self.poll_phone(index);
    }

    /// Returns `None` if the sync or the connection has ended.
    fn deliver_reply(&mut self, index: usize, reply: Reply) -> Option<()> {
        let phone = self.phones.get_mut(&index)?;
        let input = match &reply {
            Reply::Datagram(datagram) => Input::Datagram(datagram),
            Reply::Connected(id) => {
                phone.connections.get_mut(id)?.send_limit = 1;
                self.queue.send_packet(index, phone.nodes[id.endpoint.peer], Packet::Control);
                Input::Connected(*id)
            }
            Reply::Message(id, message) => {
                phone.connections.get_mut(id)?.send_limit = usize::MAX;
                self.queue.send_packet(index, phone.nodes[id.endpoint.peer], Packet::Control);
                let bytes = Input::Bytes { connection: Some(*id), byte_count: message.len() };
                phone.machine.handle_input(self.queue.now - phone.start_time, bytes);
                Input::Message(*id, message)
            }
            Reply::Reset(id) => {
                phone.connections.remove(id)?;
                Input::Disconnect {
                    connection: *id,
                    failure: ConnectionFailure::Reset,
                    cause: "the connection was reset".to_owned(),
                }
            }
        };
        self.deliver_input(index, input);
        Some(())
    }

    fn poll_phone(&mut self, index: usize) {
        let (phone, queue) =
            (self.phones.get_mut(&index).expect("the phone's sync is running"), &mut self.queue);
        while let Some(action) = phone.machine.poll_action() {
            match action {
                Action::SendDatagram { endpoint, datagram } => {
                    phone.request_count += 1;
                    queue.send_packet(index, phone.nodes[endpoint.peer], Packet::Datagram(datagram));
                }
                Action::Connect { connection } => {
                    phone.connection_count += 1;
                    phone.connections.insert(connection, Connection::default());
                    queue.send_packet(
                        index,
                        phone.nodes[connection.endpoint.peer],
                        Packet::Connect(connection),
                    );
                }
                Action::Send { connection, request } => {
                    phone
                        .connections
                        .entry(connection)
                        .and_modify(|connection| connection.messages.push(request));
                }
                Action::Close { connection } => {
                    if phone.connections.remove(&connection).is_some_and(|closed| closed.send_limit > 0) {
                        queue.send_packet(index, phone.nodes[connection.endpoint.peer], Packet::Control);
                    }
                }
            }
        }
        for (id, connection) in &mut phone.connections {
            while connection.sent_count < connection.messages.len().min(connection.send_limit) {
                connection.sent_count += 1;
                phone.request_count += 1;
                queue.send_packet(index, phone.nodes[id.endpoint.peer], Packet::Message(*id));
            }
        }
        phone.timer.and_then(|key| queue.events.remove(&key));
        let Some(result) = phone.machine.poll_result() else {
            let timeout = phone.start_time + phone.machine.poll_timeout();
            return phone.timer = Some(queue.schedule_event(timeout, Event::Timeout { phone: index }));
        };
        self.results.syncs.push(PhoneResult {
            start_time: phone.start_time,
            end_time: queue.now,
            result: result.map_err(|reason| reason.get_code()),
            request_count: phone.request_count,
            connection_count: phone.connection_count,
        });
        self.phones.remove(&index);
    }
}
