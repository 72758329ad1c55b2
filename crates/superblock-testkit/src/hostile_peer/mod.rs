//! Hostile members of the peer network. They run in this process, on loopback, and serve no phones.

mod behaviour;
mod script;

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
pub use behaviour::Behaviour;
use parking_lot::Mutex;
pub use script::{PeerScript, ScriptPlayer};
use superblock_chain::{ChainView, Hash};
use superblock_wire::PeerAddress;
use tokio::{
    net::TcpListener,
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use crate::branch::BranchObserver;

/// The time between two readings of the honest chain, and before a closed connection is reopened.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The connections to each node in a flood, twice its default limit on inbound peers.
const FLOOD_CONNECTION_COUNT: usize = 128;
/// Slower than other reconnects, because each admitted connection evicts another.
const FLOOD_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the current honest chain.
pub type ChainSource = Box<dyn Fn() -> anyhow::Result<Arc<dyn ChainView>> + Send>;

/// Derives the script from the honest chain and the behaviour.
struct ScriptBuilder {
    read_chain: ChainSource,
    behaviour: Behaviour,
    /// The honest tip and the behaviour of the published script.
    published: Option<(Hash, Behaviour)>,
    scripts: watch::Sender<PeerScript>,
    silent_socket: SocketAddr,
    observer: Option<BranchObserver>,
}

impl ScriptBuilder {
    fn update_script(&mut self) -> anyhow::Result<()> {
        let chain = (self.read_chain)()?;
        let inputs = Some((chain.read_tip()?.hash, self.behaviour));
        if self.published != inputs {
            self.scripts.send_replace(self.behaviour.build_script(
                chain,
                self.silent_socket,
                self.observer.as_ref(),
            )?);
            self.published = inputs;
        }
        Ok(())
    }
}

/// Peers that act together. They are honest until [`Self::set_behaviour`]. Dropping them closes
/// their connections.
pub struct HostilePeers {
    addresses: Vec<PeerAddress>,
    builder: Arc<Mutex<ScriptBuilder>>,
    peer: ScriptPlayer,
    connections: JoinSet<()>,
    _tasks: JoinSet<()>,
    /// Never accepts, so that every gossiped address is a socket of this process.
    _silent_listener: TcpListener,
}

impl HostilePeers {
    /// Starts `count` listeners that follow `read_chain`. `observer` receives the valid blocks that they mine.
    pub async fn start(
        count: usize,
        read_chain: ChainSource,
        observer: Option<BranchObserver>,
    ) -> anyhow::Result<Self> {
        let silent_listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (behaviour, silent_socket) = (Behaviour::None, silent_listener.local_addr()?);
        let (scripts, receiver) =
            watch::channel(behaviour.build_script(read_chain()?, silent_socket, None)?);
        let (peer, mut tasks, mut addresses) = (ScriptPlayer::from(receiver), JoinSet::new(), Vec::new());
        for _ in 0..count {
            let (address, server) = peer.clone().bind_listener().await?;
            addresses.push(address);
            tasks.spawn(server);
        }
        let builder =
            ScriptBuilder { read_chain, behaviour, published: None, scripts, silent_socket, observer };
        let builder = Arc::new(Mutex::new(builder));
        tasks.spawn(follow_chain(builder.clone()));
        Ok(Self {
            addresses,
            builder,
            peer,
            connections: JoinSet::new(),
            _tasks: tasks,
            _silent_listener: silent_listener,
        })
    }

    /// Returns the addresses to give to nodes as seeds.
    pub fn addresses(&self) -> &[PeerAddress] {
        &self.addresses
    }

    /// Applies `behaviour` to every connection, and replaces the peers' own connections with new ones
    /// to `targets`. Returns when each target has received the new `Hello`.
    pub async fn set_behaviour(
        &mut self,
        behaviour: Behaviour,
        targets: &[PeerAddress],
    ) -> anyhow::Result<()> {
        self.connections.shutdown().await;
        {
            let mut builder = self.builder.lock();
            builder.behaviour = behaviour;
            builder.update_script()?;
        }
        let (connection_count, delay) = match behaviour {
            Behaviour::None => return Ok(()),
            Behaviour::ConnectionFlood => (FLOOD_CONNECTION_COUNT, FLOOD_RECONNECT_DELAY),
            _ => (self.addresses.len(), POLL_INTERVAL),
        };
        let mut receivers = Vec::new();
        for target in targets {
            let (is_connected, receiver) = watch::channel(false);
            receivers.push((target, receiver));
            for _ in 0..connection_count {
                self.connections.spawn(keep_connected(
                    self.peer.clone(),
                    target.clone(),
                    delay,
                    is_connected.clone(),
                ));
            }
        }
        for (target, mut receiver) in receivers {
            let wait = timeout(CONNECT_TIMEOUT, receiver.wait_for(|is_connected| *is_connected));
            wait.await
                .with_context(|| format!("no hostile peer reached {target} in {CONNECT_TIMEOUT:?}"))??;
        }
        Ok(())
    }
}

/// A failed reading keeps the last script: the honest node may be between two disks.
async fn follow_chain(builder: Arc<Mutex<ScriptBuilder>>) {
    loop {
        sleep(POLL_INTERVAL).await;
        let builder = builder.clone();
        if let Ok(Err(error)) = spawn_blocking(move || builder.lock().update_script()).await {
            tracing::debug!("the hostile peers cannot read the honest chain: {error:#}");
        }
    }
}

async fn keep_connected(
    peer: ScriptPlayer,
    target: PeerAddress,
    delay: Duration,
    is_connected: watch::Sender<bool>,
) {
    loop {
        if let Ok(link) = peer.connect(&target).await {
            is_connected.send_replace(true);
            let _ = peer.run_session(link).await;
        }
        sleep(delay).await;
    }
}
