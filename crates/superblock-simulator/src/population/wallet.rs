//! A whole wallet as one state machine, so that a phone of a population fetches a newer list as a real one does.

use std::{
    collections::VecDeque,
    future::{pending, poll_fn},
    io,
    path::Path,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use superblock_chain::Consensus;
use superblock_client_core::{
    TrafficBudget,
    sync::{
        Action, Candidate, CandidateList, ConnectionId, Endpoint, Input, StateMachine, StoredChain,
        SyncMachine, SyncOptions, Transport,
    },
    wallet::{
        Carrier, DeadlineCheck, Flag, NetworkFailure, NetworkMonitor, Platform, Session, Storage, SyncReport,
        Wallet, WalletOptions,
    },
};
use superblock_wire::{NetworkFile, PeerAddress, Roles};

use super::FIRST_PORT;
use crate::{FOREVER, SyncSetup};

/// The serial numbers of connections that each machine of a wallet has.
const SERIAL_COUNT: u32 = 1 << 16;

/// What the wallet's future exchanges with the population. The `peer` of an endpoint is a node's index.
struct Mailbox {
    now: Duration,
    /// The bytes are those of a datagram or a message, whose input has none.
    input: Option<(Input<'static>, Vec<u8>)>,
    actions: VecDeque<Action>,
    /// The earliest time for which the last poll of the future has waited.
    timeout: Duration,
    machine_count: u32,
    random: Pcg64Mcg,
}

/// One call of [`Wallet::sync`].
pub(super) struct WalletMachine {
    mailbox: Arc<Mutex<Mailbox>>,
    call: Pin<Box<dyn Future<Output = SyncReport>>>,
    report: Option<SyncReport>,
}

impl WalletMachine {
    pub fn new(
        setup: &SyncSetup,
        network: NetworkFile,
        is_returning: bool,
        start_time: Duration,
        random: Pcg64Mcg,
    ) -> Self {
        let (now, input, actions, timeout, machine_count) = Default::default();
        let mailbox = Arc::new(Mutex::new(Mailbox { now, input, actions, timeout, machine_count, random }));
        let platform = SimulatedPlatform {
            mailbox: mailbox.clone(),
            start_unix_time: Duration::from_secs(setup.unix_time) + start_time,
        };
        let sync = SyncOptions { has_used_datagrams: false, ..setup.options.clone() };
        let (timeout, stored) = (sync.deadline, setup.stored.clone().filter(|_| is_returning));
        let wallet = Wallet::new(platform, network, None, WalletOptions { sync, ..WalletOptions::default() });
        let call = Box::pin(async move {
            let wallet = wallet.expect("the network file has peers");
            wallet.replace_chain(stored).await;
            wallet.sync(timeout).await.expect("the wallet has no state file")
        });
        let mut machine = Self { mailbox, call, report: None };
        machine.poll_call();
        machine
    }

    /// The call waits only for inputs and for times, so it needs no waker.
    fn poll_call(&mut self) {
        self.mailbox.lock().timeout = FOREVER;
        if let Poll::Ready(report) = self.call.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            self.report = Some(report);
        }
    }
}

impl StateMachine for WalletMachine {
    type Outcome = SyncReport;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        let input = match input {
            Input::Datagram(bytes) => (Input::Datagram(&[]), bytes.to_vec()),
            Input::Message(id, bytes) => (Input::Message(id, &[]), bytes.to_vec()),
            Input::Connected(id) => (Input::Connected(id), Vec::new()),
            Input::Bytes { connection, byte_count } => (Input::Bytes { connection, byte_count }, Vec::new()),
            Input::Disconnect { connection, failure, cause } => {
                (Input::Disconnect { connection, failure, cause }, Vec::new())
            }
            Input::Timeout => (Input::Timeout, Vec::new()),
            _ => unreachable!("a population has no {input:?}"),
        };
        if self.report.is_none() {
            let mut mailbox = self.mailbox.lock();
            (mailbox.now, mailbox.input) = (now, Some(input));
            drop(mailbox);
            self.poll_call();
        }
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.mailbox.lock().actions.pop_front()
    }

    fn poll_timeout(&self) -> Duration {
        self.mailbox.lock().timeout
    }

    fn poll_outcome(&mut self) -> Option<SyncReport> {
        self.report.take()
    }

    fn get_read_limit(&self, _: ConnectionId) -> usize {
        usize::MAX
    }
}

#[derive(Clone)]
struct SimulatedPlatform {
    mailbox: Arc<Mutex<Mailbox>>,
    start_unix_time: Duration,
}

impl Platform for SimulatedPlatform {
    type Session = SimulatedSession;
    type Storage = NoStorage;

    fn get_time(&self) -> Duration {
        self.mailbox.lock().now
    }

    fn get_unix_time(&self) -> u64 {
        (self.start_unix_time + self.get_time()).as_secs()
    }

    fn draw_seed(&self) -> [u8; 32] {
        self.mailbox.lock().random.random()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> {
        let time = self.get_time() + duration;
        poll_fn(move |_| {
            let mut mailbox = self.mailbox.lock();
            if mailbox.now >= time {
                return Poll::Ready(());
            }
            mailbox.timeout = mailbox.timeout.min(time);
            Poll::Pending
        })
    }

    fn select_transport(&self, preferred: Transport) -> Transport {
        preferred
    }

    fn create_session(
        &self,
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> SimulatedSession {
        let entries = Vec::from_iter(roles.entries.iter().map(|entry| entry.node.clone()));
        let groups = [peers, &roles.monitors, &entries];
        let [peers, monitors, entries] = groups.map(|group| group.iter().map(build_candidate).collect());
        SimulatedSession {
            platform: self.clone(),
            consensus: consensus.clone(),
            addresses: groups.concat(),
            list: CandidateList { peers, monitors, entries, ..CandidateList::default() },
            budget,
        }
    }
}

fn build_candidate(address: &PeerAddress) -> Candidate {
    Candidate { key: address.key, signing_key: address.signing_key, replica_count: 1, is_remembered: false }
}

/// Each key has one machine.
struct SimulatedSession {
    platform: SimulatedPlatform,
    consensus: Consensus,
    /// By candidate.
    addresses: Vec<PeerAddress>,
    list: CandidateList,
    budget: TrafficBudget,
}

impl Session for SimulatedSession {
    type Monitor = WorkingNetwork;

    async fn run_machine<M: StateMachine>(&mut self, mut machine: M, _: &Flag) -> M::Outcome {
        let (mailbox, start) = (&self.platform.mailbox, self.platform.get_time());
        let first_serial = mailbox.lock().machine_count * SERIAL_COUNT;
        mailbox.lock().machine_count += 1;
        let find_node =
            |endpoint| Endpoint { peer: (self.get_address(endpoint).port - FIRST_PORT).into(), replica: 0 };
        let export_id = |id: ConnectionId| ConnectionId {
            endpoint: find_node(id.endpoint),
            serial: first_serial + id.serial,
        };
        let mut connections = Vec::new();
        poll_fn(|_| {
            let input = mailbox.lock().input.take();
            let now = self.platform.get_time() - start;
            // The connections of earlier machines are closed, and so have no input.
            let import_id = |id| *connections.iter().find(|own| export_id(**own) == id).expect("it is open");
            match input {
                None => {}
                Some((Input::Timeout, _)) if now < machine.poll_timeout() => {}
                Some((mut input, bytes)) => {
                    if let Input::Connected(id)
                    | Input::Message(id, _)
                    | Input::Bytes { connection: Some(id), .. }
                    | Input::Disconnect { connection: id, .. } = &mut input
                    {
                        *id = import_id(*id);
                    }
                    let input = match input {
                        Input::Datagram(_) => Input::Datagram(&bytes),
                        Input::Message(id, _) => Input::Message(id, &bytes),
                        input => input,
                    };
                    machine.handle_input(now, input);
                }
            }
            while let Some(mut action) = machine.poll_action() {
                if let Action::Connect { connection } = action {
                    connections.push(connection);
                }
                match &mut action {
                    Action::SendDatagram { endpoint, .. } => *endpoint = find_node(*endpoint),
                    Action::Connect { connection }
                    | Action::Send { connection, .. }
                    | Action::Close { connection } => *connection = export_id(*connection),
                }
                mailbox.lock().actions.push_back(action);
            }
            let Some(outcome) = machine.poll_outcome() else {
                let timeout = start + machine.poll_timeout();
                let mut mailbox = mailbox.lock();
                mailbox.timeout = mailbox.timeout.min(timeout);
                return Poll::Pending;
            };
            mailbox
                .lock()
                .actions
                .extend(connections.iter().map(|id| Action::Close { connection: export_id(*id) }));
            Poll::Ready(outcome)
        })
        .await
    }

    fn build_candidate_list(&self) -> CandidateList {
        self.list.clone()
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        self.addresses.iter().map(build_candidate).collect()
    }

    fn get_address(&self, endpoint: Endpoint) -> &PeerAddress {
        &self.addresses[endpoint.peer]
    }

    fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        let peer = self.addresses.iter().position(|known| known == address).unwrap_or_else(|| {
            self.addresses.push(address.clone());
            self.addresses.len() - 1
        });
        Endpoint { peer, replica: 0 }
    }

    fn get_budget(&self) -> &TrafficBudget {
        &self.budget
    }

    /// No result of a population has bytes.
    fn count_bytes(&self) -> u64 {
        0
    }

    fn get_stream_carrier(&self) -> Carrier {
        Carrier::Tcp
    }

    fn create_sync(
        &self,
        options: SyncOptions,
        list: CandidateList,
        stored: Option<StoredChain>,
    ) -> SyncMachine {
        let (platform, consensus) = (&self.platform, self.consensus.clone());
        let budget = self.budget.clone_at(platform.get_time());
        SyncMachine::new(
            consensus,
            options,
            list,
            stored,
            platform.get_unix_time(),
            platform.draw_seed(),
            budget,
        )
    }

    fn has_been_suspended(&self) -> bool {
        false
    }

    fn create_monitor(&self) -> WorkingNetwork {
        WorkingNetwork
    }
}

/// A phone's own network, which never fails in a population.
struct WorkingNetwork;

impl NetworkMonitor for WorkingNetwork {
    fn record_answer(&self) {}

    fn has_answer(&self) -> bool {
        true
    }

    fn diagnose_network(&self, _: Duration) -> Option<NetworkFailure> {
        None
    }

    fn diagnose_early(&self, _: Duration) -> Option<NetworkFailure> {
        None
    }

    fn wait_for_failure(&self) -> impl Future<Output = ()> {
        pending()
    }
}

/// The storage of a wallet that keeps its state in memory. It has no value.
enum NoStorage {}

impl Storage for NoStorage {
    fn get_path(&self) -> &Path {
        match *self {}
    }

    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        match *self {}
    }

    async fn compare_and_swap(&self, _: Option<&[u8]>, _: &[u8]) -> io::Result<bool> {
        match *self {}
    }

    fn load_index(&self) -> io::Result<Option<Vec<u8>>> {
        match *self {}
    }

    async fn swap_index(&self, _: Option<&[u8]>, _: &[u8]) -> io::Result<bool> {
        match *self {}
    }

    fn back_up_corruption(&self, _: &[u8]) -> io::Result<()> {
        match *self {}
    }

    fn run_write<R: Send + 'static>(
        self: Arc<Self>,
        _: DeadlineCheck,
        _: impl AsyncFnOnce() -> R + Send + 'static,
    ) -> Pin<Box<dyn Future<Output = io::Result<R>> + Send>> {
        match *self {}
    }

    fn run_write_now(self: Arc<Self>, _: DeadlineCheck, _: impl AsyncFnOnce() + Send + 'static) {
        match *self {}
    }
}
