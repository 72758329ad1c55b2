//! Many nodes that find each other through a few seeds. Every node advertises a proxy that delays
//! its connections. The two sides of the partition dial from different loopback addresses.

use std::{
    net::{IpAddr, Ipv4Addr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Context;
use rand::seq::IndexedRandom;
use superblock_chain::{ChainView, MemoryChain};
use superblock_checker::recording::get_unix_micros;
use superblock_harness::devnet::{Devnet, DevnetNode};
use superblock_net::dial::connect_tcp;
use superblock_node::{NodeEvent, peer::submit_chain};
use superblock_store::StoreView;
use superblock_testkit::{
    interrupt::Interrupt,
    link::{Link, LinkProfile},
};
use superblock_wire::PeerAddress;
use tokio::{io::copy_bidirectional, net::TcpListener, runtime::Runtime, sync::watch};

use crate::{TIMEOUT, mine_branch, read_events, read_private_memory, summarize_values};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long = "nodes", default_value_t = 1000)]
    pub node_count: usize,
    #[arg(long = "seeds", default_value_t = 8)]
    seed_count: usize,
    /// The round trip of every connection.
    #[arg(long, default_value = "100ms", value_parser = superblock_node::duration::parse_duration)]
    round_trip: Duration,
    /// The number of blocks whose propagation is timed.
    #[arg(long = "samples", default_value_t = 10)]
    sample_count: usize,
    #[arg(long, default_value = "60s", value_parser = superblock_node::duration::parse_duration)]
    partition_duration: Duration,
}

/// The state that all proxies share.
struct Proxies {
    link: Link,
    is_partitioned: watch::Sender<bool>,
    connection_count: AtomicU64,
    /// Each delays a connection. A burst of dials can reach the descriptor limit.
    accept_error_count: AtomicU64,
}

/// Even and odd nodes are the two sides.
fn get_side_ip(node_index: usize) -> IpAddr {
    Ipv4Addr::new(127, 0, 0, 2 + (node_index % 2) as u8).into()
}

/// Forwards connections to `target`. A partition closes and refuses those from the other side.
async fn run_proxy(proxies: Arc<Proxies>, listener: TcpListener, target: PeerAddress, side_ip: IpAddr) {
    loop {
        let Ok((mut stream, source)) = listener.accept().await else {
            proxies.accept_error_count.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        proxies.connection_count.fetch_add(1, Relaxed);
        let (link, target) = (proxies.link.clone(), target.clone());
        let mut is_partitioned = proxies.is_partitioned.subscribe();
        tokio::spawn(async move {
            let forward = async {
                stream.set_nodelay(true)?;
                copy_bidirectional(
                    &mut stream,
                    &mut link.connect(connect_tcp(&target), Duration::ZERO).await?,
                )
                .await
            };
            tokio::select! {
                biased;
                _ = is_partitioned.wait_for(|is_partitioned| *is_partitioned && source.ip() != side_ip) => {}
                _ = forward => {}
            }
        });
    }
}

/// Waits until `nodes` vouch for the tip of `chain`, and returns the milliseconds from
/// `start_micros` until each of them saved it.
fn time_adoption<'a>(
    nodes: impl Iterator<Item = &'a mut DevnetNode>,
    chain: &MemoryChain,
    start_micros: u64,
    interrupt: &Interrupt,
) -> anyhow::Result<Vec<f64>> {
    let tip = chain.read_tip()?.to_reference();
    let time_node = |node: &mut DevnetNode| {
        node.wait_until(|status| status.tip == tip, TIMEOUT, interrupt)?;
        let is_adoption =
            |event: &_| matches!(event, NodeEvent::TipChanged { state, .. } if state.tip == tip);
        let adoption = read_events(node)?.into_iter().find(|(_, event)| is_adoption(event));
        Ok(adoption.context("the log lacks the tip")?.0.saturating_sub(start_micros) as f64 / 1e3)
    };
    nodes.map(time_node).collect()
}

pub fn run(
    mut devnet: Devnet,
    arguments: &Arguments,
    runtime: &Runtime,
    interrupt: &Interrupt,
) -> anyhow::Result<()> {
    let link = Link::new(LinkProfile { round_trip: arguments.round_trip, ..LinkProfile::default() }, 1);
    let proxies = Arc::new(Proxies {
        link,
        is_partitioned: watch::Sender::new(false),
        connection_count: 0.into(),
        accept_error_count: 0.into(),
    });
    let mut advertised_peers = Vec::new();
    for (index, node) in devnet.nodes.iter_mut().enumerate() {
        node.release_udp_ports();
        // A relay's sockets could take the released port of a node that has not started.
        node.network.iter_mut().for_each(|network| network.peers.clear());
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (address, side_ip) = (listener.local_addr()?, get_side_ip(index));
        advertised_peers.push(PeerAddress::new(node.peer_address().key, address));
        runtime.spawn(run_proxy(proxies.clone(), listener, node.peer_address().clone(), side_ip));
        node.arguments.splice(..0, ["env".into(), "TOKIO_WORKER_THREADS=1".into()]);
        node.arguments.extend([format!("--advertise={address}"), format!("--source-ip={side_ip}")]);
    }
    devnet.nodes.iter_mut().for_each(|node| node.peers = advertised_peers[..arguments.seed_count].to_vec());
    let start_time = Instant::now();
    // Starting in groups bounds the unfinished connections, which need descriptors too.
    for nodes in devnet.nodes.chunks_mut(50) {
        nodes.iter_mut().try_for_each(DevnetNode::start)?;
        nodes.iter_mut().try_for_each(|node| node.wait_until(|_| true, TIMEOUT, interrupt).map(drop))?;
    }
    println!("{} nodes ready after {:.1?}", devnet.nodes.len(), start_time.elapsed());

    let history = StoreView::open(devnet.history_directory())?;
    let mut chain = MemoryChain::fork(history.clone(), history.tip_height())?;
    let (start_time, start_count) = (Instant::now(), proxies.connection_count.load(Relaxed));
    for _ in 0..arguments.sample_count {
        chain = mine_branch(Arc::new(chain.clone()), chain.tip_height(), 1, 1)?;
        let origin = devnet.nodes.choose(&mut rand::rng()).context("there is no node")?;
        let start_micros = get_unix_micros();
        runtime.block_on(submit_chain(origin.peer_address(), &chain, TIMEOUT))?;
        // Polling during the propagation would disturb it.
        sleep(Duration::from_secs(2));
        let delays = time_adoption(devnet.nodes.iter_mut(), &chain, start_micros, interrupt)?;
        println!("block to each node's disk: {}", summarize_values(delays, "ms"));
    }
    let connection_count = proxies.connection_count.load(Relaxed) - start_count;
    println!("new connections: {:.0}/s", connection_count as f64 / start_time.elapsed().as_secs_f64());

    proxies.is_partitioned.send_replace(true);
    let (trunk, start_time) = (Arc::new(chain), Instant::now());
    let mine_side = |block_count| mine_branch(trunk.clone(), trunk.tip_height(), block_count, 1);
    let branches = [mine_side(100)?, mine_side(120)?];
    for (side, branch) in branches.iter().enumerate() {
        let start_micros = get_unix_micros();
        runtime.block_on(submit_chain(devnet.nodes[side].peer_address(), branch, TIMEOUT))?;
        let delays =
            time_adoption(devnet.nodes.iter_mut().skip(side).step_by(2), branch, start_micros, interrupt)?;
        println!("branch within side {side}: {}", summarize_values(delays, "ms"));
    }
    sleep(arguments.partition_duration.saturating_sub(start_time.elapsed()));
    let is_separate = devnet.nodes[0].fetch_status()?.tip == branches[0].read_tip()?.to_reference();
    anyhow::ensure!(is_separate, "the heavier branch crossed the partition");
    let start_micros = get_unix_micros();
    proxies.is_partitioned.send_replace(false);
    let delays = time_adoption(devnet.nodes.iter_mut().step_by(2), &branches[1], start_micros, interrupt)?;
    println!("end of the partition to each losing node's reorg: {}", summarize_values(delays, "ms"));
    let memory = devnet.nodes.iter().map(read_private_memory).collect::<Result<_, _>>()?;
    println!("private memory: {}", summarize_values(memory, "MB"));
    println!("failed accepts in the proxies: {}", proxies.accept_error_count.load(Relaxed));
    Ok(())
}
