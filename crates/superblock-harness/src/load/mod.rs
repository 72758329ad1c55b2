//! Open-loop load of real clients, which verify every answer and are recorded in a history.

mod client;
mod connector;
mod contacts;
mod group;
mod messages;
mod metrics;
mod observer;
mod outages;
mod payments;
mod peers;
mod replies;
mod routes;
mod scheduler;
mod sockets;
mod stored_chains;
mod threads;
mod wallet;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow};
pub use connector::serve_connections;
pub use group::{ClientGroup, MAXIMUM_DURATION, MAXIMUM_RATE, check_duration, check_link, check_range};
pub use ipnet::Ipv4Net;
pub use metrics::{MetricsSampler, fetch_metrics};
pub(crate) use outages::UnreachableKeys;
pub use peers::LoadPeer;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_chain::ChainView;
use superblock_checker::recording::{LoadRecord, Record, Recorder};
use superblock_client::Environment;
use superblock_testkit::interrupt::Interrupt;
use superblock_wire::NetworkFile;
use tokio::sync::Semaphore;

use self::{
    client::{GroupContext, LoadContext},
    connector::Connector,
    observer::{Observer, compute_id},
    payments::Confirmations,
    peers::AddressBook,
    routes::create_cached_route_lookup,
    scheduler::{Arrivals, Command, Scheduler},
    stored_chains::StoredChains,
    threads::ClientThread,
};

/// A client thread needs about 5 descriptors, and must leave most of them to connections.
const DESCRIPTORS_PER_THREAD: usize = 24;
const MAXIMUM_RUNNING_CLIENTS: usize = 500_000;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Describes a load.
pub struct LoadOptions {
    /// The `superblock` executable, for the processes that hold further connections.
    pub executable: PathBuf,
    /// The network, with its monitors and entries. Its address book is not used.
    pub network: NetworkFile,
    /// The address book. Of a monitor or an entry in it, only the extra delay is used.
    pub peers: Vec<LoadPeer>,
    /// The client groups, whose settings have been checked.
    pub groups: Vec<ClientGroup>,
    /// The network's chain, from which returning clients' stored chains are built. Without it they
    /// hold a tip that their own group adopted during the run.
    pub chain: Option<Arc<dyn ChainView>>,
    /// Determines the arrival times and each client's stored chain, peers and link.
    pub seed: u64,
}

/// A running load. Dropping it cancels its clients.
pub struct Load {
    commands: Sender<(Instant, Command)>,
    scheduler: JoinHandle<()>,
    permits: Arc<Semaphore>,
    _threads: Vec<ClientThread>,
}

impl Load {
    /// Starts each group at its initial rate.
    pub fn start(options: LoadOptions, recorder: &Recorder) -> anyhow::Result<Self> {
        Self::start_with_outages(options, UnreachableKeys::default(), recorder)
    }

    /// Like [`Self::start`]. The caller may change `unreachable_keys` at any time.
    pub(crate) fn start_with_outages(
        options: LoadOptions,
        unreachable_keys: UnreachableKeys,
        recorder: &Recorder,
    ) -> anyhow::Result<Self> {
        superblock_wire::enable_signature_cache();
        let mut random = Pcg64Mcg::seed_from_u64(options.seed);
        let contexts = build_group_contexts(options, unreachable_keys, recorder, &mut random)?;
        let descriptor_limit = contexts.first().map_or(0, |context| context.load.connector.connection_limit);
        let thread_count =
            thread::available_parallelism()?.get().min(descriptor_limit / DESCRIPTORS_PER_THREAD);
        let threads = (0..thread_count.max(1)).map(|_| ClientThread::start());
        let threads =
            threads.collect::<Result<Vec<_>, _>>().context("cannot start a thread with a UDP socket")?;
        let runtimes = threads.iter().map(|thread| thread.runtime.clone()).collect();
        let start = Instant::now();
        let groups = contexts.into_iter().map(|context| {
            let (random, rate) = (Pcg64Mcg::seed_from_u64(random.random()), context.settings.rate);
            let mut arrivals = Arrivals { context: Arc::new(context), random, rate, next_time: start };
            arrivals.schedule_after(start);
            arrivals
        });
        let permits = Arc::new(Semaphore::new(MAXIMUM_RUNNING_CLIENTS));
        let scheduler = Scheduler { groups: groups.collect(), runtimes, permits: permits.clone() };
        let (commands, receiver) = mpsc::channel();
        Ok(Self {
            commands,
            scheduler: thread::spawn(move || scheduler.run(&receiver)),
            permits,
            _threads: threads,
        })
    }

    /// Changes the syncs per second of the group with index `group`.
    pub fn set_rate(&self, group: usize, rate: f64) {
        self.send_command(Command::SetRate { group, rate });
    }

    /// Starts `count` clients of the group with index `group` at once.
    pub(crate) fn start_burst(&self, group: usize, count: u64) {
        self.send_command(Command::StartBurst { group, count });
    }

    /// [`Self::finish`] reports a scheduler that has ended.
    fn send_command(&self, command: Command) {
        let _ = self.commands.send((Instant::now(), command));
    }

    /// Stops the arrivals and waits until every client has ended and is recorded.
    pub fn finish(self, interrupt: &Interrupt) -> anyhow::Result<()> {
        self.send_command(Command::Stop);
        self.scheduler.join().map_err(|_| anyhow!("the load's scheduler panicked"))?;
        while self.permits.available_permits() < MAXIMUM_RUNNING_CLIENTS {
            interrupt.check()?;
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

fn build_group_contexts(
    LoadOptions { executable, network, peers, groups, chain, .. }: LoadOptions,
    unreachable_keys: UnreachableKeys,
    recorder: &Recorder,
    random: &mut Pcg64Mcg,
) -> anyhow::Result<Vec<GroupContext>> {
    let id = compute_id([rand::random::<u64>()]);
    let address_book = Arc::new(AddressBook::new(peers, &network.roles)?);
    recorder.write_record(&Record::Load(LoadRecord {
        id,
        genesis_hash: network.genesis_hash(),
        k: network.consensus.suffix_length(),
        peers: address_book.list_addresses(),
        monitors: address_book.monitors.iter().map(|monitor| monitor.key).collect(),
    }));
    let load = Arc::new(LoadContext {
        id,
        connector: Arc::new(Connector::new(executable).context("cannot raise the descriptor limit")?),
        address_book,
        unreachable_keys,
        recorder: recorder.clone(),
        observer: Arc::new(Observer::new(network.consensus.clone(), recorder.clone())),
        network,
    });
    let adopted_chains: Vec<Arc<StoredChains>> = groups.iter().map(|_| Arc::default()).collect();
    let build_context = |(index, group): (usize, &ClientGroup)| {
        let stored_chains = match (&group.stored_from, &chain) {
            (Some(name), _) => adopted_chains[find_group(&groups, name)?].clone(),
            (None, Some(chain)) => Arc::new(StoredChains::build_from_chain(chain, group, random)?),
            (None, None) => adopted_chains[index].clone(),
        };
        Ok(GroupContext {
            load: load.clone(),
            settings: group.clone(),
            environment: Environment {
                route_lookup: Some(create_cached_route_lookup()),
                ..Environment::with_clock_offset(group.clock_offset_seconds)
            },
            stored_chains,
            confirmations: Confirmations::new(chain.as_ref(), group, random)?,
            adopted_chains: adopted_chains[index].clone(),
        })
    };
    groups.iter().enumerate().map(build_context).collect()
}

/// Returns the index of the group called `name`.
pub fn find_group(groups: &[ClientGroup], name: &str) -> anyhow::Result<usize> {
    groups
        .iter()
        .position(|group| group.name == name)
        .with_context(|| format!("no client group is named {name:?}"))
}
