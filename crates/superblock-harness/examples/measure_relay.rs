//! Measures one relay of a loopback devnet under open-loop relay requests, and prints one table row.
//!
//! `scripts/measure-relay` runs it with delay and loss between the nodes.

use std::{
    collections::HashSet,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use clap::Parser;
use quinn_udp::{Transmit, UdpSocketState};
use superblock_harness::devnet::{Devnet, DevnetNode, DevnetOptions};
use superblock_net::StoredFile;
use superblock_testkit::{generator::HistoryOptions, interrupt::Interrupt};
use superblock_wire::{
    Host, KeyPair, NetworkFile, PeerAddress,
    datagram::{Cookie, DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Tag},
    decode, encode,
    relay::{RelayRequest, RelayedClaims, shorten_key},
};

const NAMED_PEER_COUNT: usize = 7;
/// The time in which the probes register every address, and the idle links close.
const WARMUP_DURATION: Duration = Duration::from_secs(10);
/// A cookie outlives the run.
const RUN_DURATION: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Arguments {
    executable: PathBuf,
    /// Node 0 is the relay.
    #[arg(long, default_value_t = 8)]
    nodes: usize,
    /// Relay requests per second.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// Send this node up to 3 million claim requests per second.
    #[arg(long, value_name = "INDEX")]
    flood: Option<usize>,
    /// Remove the relay from the others' lists, so that they treat its requests like a client's.
    #[arg(long)]
    no_links: bool,
    /// Give nodes 1 and 2 one key, and pause each in turn for 2 s.
    #[arg(long)]
    failover: bool,
    /// The address at which the nodes reach each other.
    #[arg(long)]
    peer_host: Option<Host>,
    /// The local address to which `peer_host` leads.
    #[arg(long, default_value = "127.0.0.1", requires = "peer_host")]
    listen_ip: Ipv4Addr,
}

fn set_peer_host(node: &mut DevnetNode, host: &Host, listen_ip: Ipv4Addr) {
    let port = node.peer_address().port;
    let listen_arguments =
        node.arguments.iter_mut().filter(|argument| **argument == format!("127.0.0.1:{port}"));
    listen_arguments.for_each(|argument| *argument = format!("{listen_ip}:{port}"));
    let relayed_peers = node.network.iter_mut().flat_map(|network| &mut network.peers);
    node.peers.iter_mut().chain(relayed_peers).for_each(|peer| peer.host = host.clone());
}

fn bind_client(host_number: u8, target: SocketAddr) -> Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::new(127, 1, 0, host_number), 0))?;
    socket.connect(target)?;
    Ok(socket)
}

fn flood_node(destination: SocketAddr, start_time: Instant) -> Result<()> {
    let sockets = (2..=200).map(|number| bind_client(number, destination)).collect::<Result<Vec<_>>>()?;
    let request = DatagramRequest::Claim { tag: Tag::default(), nonce: [0; 16], stripe: None }.encode();
    let (state, contents) = (UdpSocketState::new((&sockets[0]).into())?, &request.repeat(60));
    let transmit =
        Transmit { destination, ecn: None, contents, segment_size: Some(request.len()), src_ip: None };
    for (index, socket) in
        (0..).zip(sockets.iter().cycle()).take_while(|_| start_time.elapsed() < RUN_DURATION)
    {
        thread::sleep((index * Duration::from_micros(20)).saturating_sub(start_time.elapsed()));
        state.try_send(socket.into(), &transmit).ok();
    }
    Ok(())
}

fn pause_node(node: &DevnetNode) -> Result<()> {
    thread::sleep(RUN_DURATION / 4);
    node.pause()?;
    thread::sleep(RUN_DURATION / 5);
    Ok(node.resume()?)
}

fn get_named_peer(network: &NetworkFile, request_index: u32, position: usize) -> &PeerAddress {
    &network.peers[1 + (request_index as usize + position) % (network.peers.len() - 1)]
}

fn fetch_cookie(socket: &UdpSocket) -> Result<Cookie> {
    let mut buffer = [0; MAXIMUM_DATAGRAM_SIZE];
    socket.send(&DatagramRequest::Claim { tag: Tag::default(), nonce: [0; 16], stripe: None }.encode())?;
    let length = socket.recv(&mut buffer)?;
    match DatagramReply::decode(&buffer[..length]) {
        Some(DatagramReply::Claim { cookie, .. }) => Ok(cookie),
        reply => bail!("the reply is {reply:?}, expected a claim"),
    }
}

/// Returns the latencies and the number of claims, all of which it verifies.
fn receive_replies(
    socket: &UdpSocket,
    network: &NetworkFile,
    get_send_time: impl Fn(u32) -> Instant,
) -> Result<(Vec<Duration>, usize)> {
    let (mut replies, mut buffer) = (Vec::new(), [0; MAXIMUM_DATAGRAM_SIZE]);
    while let Ok(length) = socket.recv(&mut buffer) {
        let Some(DatagramReply::Data { tag, chunk }) = DatagramReply::decode(&buffer[..length]) else {
            bail!("a reply has no data");
        };
        replies.push((tag.request, get_send_time(tag.request).elapsed(), chunk.bytes));
    }
    let (mut verified, mut claim_count) = (HashSet::new(), 0);
    for (index, _, body) in &replies {
        let reply: RelayedClaims = decode(body)?;
        let root = reply.compute_root(&u128::from(*index).to_be_bytes()).context("a path is invalid")?;
        for (position, signed) in reply.list_claims() {
            let PeerAddress { key, signing_key, .. } = get_named_peer(network, *index, position);
            if verified.insert(encode(&(key, root, &signed))) {
                signing_key
                    .and_then(|signing_key| signed.verify(&network.genesis_hash(), key, &signing_key, &root))
                    .context("a claim is invalid")?;
            }
            claim_count += 1;
        }
    }
    Ok((replies.iter().map(|(_, latency, _)| *latency).collect(), claim_count))
}

fn main() -> Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    if arguments.failover {
        let key_pair = KeyPair::generate();
        for node_directory in ["node-01", "node-02"].map(|name| directory.path().join(name)) {
            std::fs::create_dir(&node_directory)?;
            key_pair.save(&node_directory.join("node.key"))?;
        }
    }
    let options = DevnetOptions::new(
        &arguments.executable,
        directory.path(),
        HistoryOptions::new(1000, 1),
        arguments.nodes,
    );
    let mut devnet =
        Devnet::prepare(&DevnetOptions { mining_interval: None, ..options }, &Interrupt::default())?;
    if arguments.no_links {
        devnet.nodes.iter_mut().for_each(|node| node.peers.clear());
        devnet.nodes[0].peers.push(devnet.network.peers[1].clone());
    }
    if let Some(host) = &arguments.peer_host {
        devnet.nodes.iter_mut().for_each(|node| set_peer_host(node, host, arguments.listen_ip));
    }
    devnet.start_nodes(&Interrupt::default())?;
    thread::sleep(WARMUP_DURATION);

    let network = &devnet.network;
    let get_address = |index: usize| SocketAddr::from((arguments.listen_ip, network.peers[index].port));
    let socket = bind_client(1, get_address(0))?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket.set_read_timeout(Some(Duration::from_secs(2)))?;
    let read_counters = || {
        let names = ["process_cpu_seconds", "superblock_relay_batches", "superblock_relay_sent_requests"];
        names
            .iter()
            .map(|name| devnet.nodes[0].fetch_metric(&format!("{name}_total")))
            .collect::<Result<Vec<_>>>()
    };
    let (cookie, initial_counters, start_time) = (fetch_cookie(&socket)?, read_counters()?, Instant::now());
    let request_count = arguments.rate * RUN_DURATION.as_secs() as u32;
    let get_send_time = |index: u32| start_time + RUN_DURATION * index / request_count;
    let (mut latencies, claim_count) = thread::scope(|scope| {
        let flood =
            arguments.flood.map(|index| scope.spawn(move || flood_node(get_address(index), start_time)));
        let pauses =
            arguments.failover.then(|| scope.spawn(|| devnet.nodes[1..3].iter().try_for_each(pause_node)));
        let receiver = scope.spawn(|| receive_replies(&socket, network, get_send_time));
        for index in 0..request_count {
            thread::sleep(get_send_time(index).saturating_duration_since(Instant::now()));
            let peers = (0..NAMED_PEER_COUNT)
                .map(|position| shorten_key(&get_named_peer(network, index, position).key));
            let request = RelayRequest { nonce: u128::from(index).to_be_bytes(), peers: peers.collect() };
            socket.send(
                &DatagramRequest::Relay { tag: Tag { session: 0, request: index }, cookie, request }.encode(),
            )?;
        }
        flood
            .into_iter()
            .chain(pauses)
            .try_for_each(|fault| fault.join().expect("a fault does not panic"))?;
        receiver.join().expect("the receiver does not panic")
    })?;
    let counters =
        Vec::from_iter(read_counters()?.iter().zip(initial_counters).map(|(last, first)| last - first));
    latencies.sort();
    let [p50, p99, maximum] = [50, 99, 100].map(|percent| {
        latencies.get(latencies.len().saturating_sub(1) * percent / 100).map_or(0, Duration::as_millis)
    });
    println!(
        "{:.1}% answered | {:.3}% of claims omitted | p50 {p50} p99 {p99} max {maximum} ms | {:.1} us CPU per request | {:.1} peer requests per batch",
        100.0 * latencies.len() as f64 / f64::from(request_count),
        100.0 - 100.0 * claim_count as f64 / (NAMED_PEER_COUNT * latencies.len()) as f64,
        1e6 * counters[0] / f64::from(request_count),
        counters[2] / counters[1],
    );
    Ok(())
}
