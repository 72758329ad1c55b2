//! The requests of a monitor. Their times are random, and their nonces look like a wallet's.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use superblock_chain::{ChainView, Hash};
use superblock_net::{
    dial::has_route,
    transport::{self, ByteCounter},
};
use superblock_wire::{
    NonceSeed, PeerAddress, PublicKey, Request, Response,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Nonce, SignedClaim, Tag},
    decode, encode,
    message::{MAXIMUM_SIGNED_CLAIM_BYTES, encode_batch},
    relay::{MAXIMUM_RELAYED_CLAIMS_BYTES, RelayRequest, RelayedClaims, shorten_key},
};
use tokio::{
    net::UdpSocket,
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::judge::Carrier;
use crate::{
    NodeHandle,
    descriptors::fit_reserved_count,
    peer::link::connect_from,
    server::{ListedMachine, ListedMachines},
};

/// The attempts of one direct probe, which start at equal intervals within its timeout.
const ATTEMPT_COUNT: u32 = 3;
/// Covers two round trips, and two batches of a relay.
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than the period of a challenge.
const CHALLENGE_INTERVAL: Duration = Duration::from_secs(1);
/// The probes that have sockets of their own at one time.
const OPEN_PROBE_LIMIT: usize = 64;

fn draw_nonce() -> Nonce {
    NonceSeed { salt: rand::random(), challenges: Vec::new() }.derive_nonce()
}

fn draw_interval(mean: Duration) -> Duration {
    mean.mul_f64(rand::random_range(0.75..1.25))
}

/// Returns the first result of [`ATTEMPT_COUNT`] overlapping calls of `attempt`, or `None` after `duration`.
async fn repeat_attempts<T, F: Future<Output = Option<T>>>(
    duration: Duration,
    attempt: impl Fn() -> F,
) -> Option<T> {
    let attempt = &attempt;
    let mut attempts = FuturesUnordered::from_iter((0..ATTEMPT_COUNT).map(|index| async move {
        sleep(duration * index / ATTEMPT_COUNT).await;
        attempt().await
    }));
    let find_result = async {
        while let Some(result) = attempts.next().await {
            if let Some(result) = result {
                return result;
            }
        }
        std::future::pending().await
    };
    timeout(duration, find_result).await.ok()
}

pub(super) struct Prober {
    node: NodeHandle,
    machines: ListedMachines,
    genesis_hash: Hash,
    source_ip: Option<IpAddr>,
    open_probes: Semaphore,
}

impl Prober {
    pub fn new(node: NodeHandle, machines: ListedMachines, source_ip: Option<IpAddr>) -> Self {
        let genesis_hash = node.load_snapshot().view().consensus().genesis().hash;
        Self {
            node,
            machines,
            genesis_hash,
            source_ip,
            open_probes: Semaphore::new(fit_reserved_count(OPEN_PROBE_LIMIT)),
        }
    }

    /// Returns the tasks for the monitor's current list: none if the node is no monitor.
    pub fn start_probes(self: &Arc<Self>, local_key: PublicKey) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        let Some((state, _)) = self.node.monitor().lock_state() else { return tasks };
        for peer in state.peers.values() {
            tasks.spawn(self.clone().probe_peer(peer.clone(), Carrier::Udp));
            tasks.spawn(self.clone().probe_peer(peer.clone(), Carrier::Tcp));
            tasks.spawn(self.clone().probe_relay(peer.key, state.judge.get_relay_interval()));
        }
        for key in state.monitors.iter().filter(|key| **key != local_key) {
            tasks.spawn(self.clone().follow_challenges(*key));
        }
        tasks
    }

    /// Returns the machines of `key` to which this host can send. The lack of a route or of an address is no peer's silence.
    fn list_routable_machines(&self, key: &PublicKey) -> Vec<ListedMachine> {
        let mut machines = self.machines.list_machines(key);
        machines.retain(|machine| {
            let address = machine.get_address();
            self.source_ip.is_none_or(|ip| ip.is_ipv4() == address.is_ipv4())
                && has_route(address.ip(), address.port())
        });
        machines
    }

    /// Probes every routable machine of `peer`. If it has none, only the relays and complaints can mark it.
    async fn probe_peer(self: Arc<Self>, peer: PeerAddress, carrier: Carrier) {
        sleep(carrier.get_interval().mul_f64(rand::random())).await;
        loop {
            let permit = if carrier == Carrier::Tcp { self.open_probes.acquire().await.ok() } else { None };
            let (start_time, machines) = (Instant::now(), self.list_routable_machines(&peer.key));
            let probes = machines.iter().map(|machine| self.probe_machine(&peer, machine, carrier));
            let has_failed = join_all(probes).await.contains(&false);
            drop(permit);
            let delay =
                if has_failed { carrier.get_timeout() } else { draw_interval(carrier.get_interval()) };
            sleep_until(start_time + delay).await;
        }
    }

    /// Returns whether the probe has passed.
    async fn probe_machine(&self, peer: &PeerAddress, machine: &ListedMachine, carrier: Carrier) -> bool {
        let (monitor, start_time) = (self.node.monitor(), self.node.monitor().read_time());
        let attempt = || async move {
            match carrier {
                Carrier::Udp => machine.request_statement(draw_nonce()).await.as_claim().cloned(),
                Carrier::Tcp => self.fetch_claim(peer, machine.get_address()).await,
            }
        };
        let answer = repeat_attempts(carrier.get_timeout(), attempt).await;
        let has_passed = monitor.lock_state().is_none_or(|(mut state, now)| {
            state.judge.record_probe(&peer.key, carrier, start_time, answer.as_ref(), now)
        });
        monitor.metrics.record_probe(carrier.get_code(), has_passed);
        has_passed
    }

    /// Returns the verified claim of `peer` from a new connection to `address`. The request is a batch, like a wallet's.
    async fn fetch_claim(&self, peer: &PeerAddress, address: SocketAddr) -> Option<SignedClaim> {
        let (stream, nonce) =
            (connect_from(self.source_ip, &PeerAddress::new(peer.key, address)).await.ok()?, draw_nonce());
        let (request, counter) =
            (encode_batch(None, &mut vec![encode(&Request::SignedClaim { nonce })]), ByteCounter::default());
        let exchange = transport::connect(
            stream,
            &self.genesis_hash,
            &peer.key,
            &request,
            MAXIMUM_SIGNED_CLAIM_BYTES,
            counter,
        );
        let Response::SignedClaim { signed, known_tips } = decode(&exchange.await.ok()?.1).ok()? else {
            return None;
        };
        let signed = signed.with_known_tips(known_tips);
        signed.verify(&self.genesis_hash, &peer.key, &peer.signing_key?, &nonce).map(|_| signed)
    }

    /// Asks `relay` for the claims of the peers, as a wallet does. A request without an answer shows nothing.
    async fn probe_relay(self: Arc<Self>, relay: PublicKey, interval: Duration) {
        sleep(interval.mul_f64(rand::random())).await;
        loop {
            let next_time = Instant::now() + draw_interval(interval);
            let has_answer = self.record_relayed_claims(relay).await.is_some();
            self.node.monitor().metrics.record_probe("relay", has_answer);
            sleep_until(next_time).await;
        }
    }

    async fn record_relayed_claims(&self, relay: PublicKey) -> Option<()> {
        let (monitor, _permit) = (self.node.monitor(), self.open_probes.acquire().await.ok()?);
        let (peers, start_time) = {
            let (state, now) = monitor.lock_state()?;
            let keys = state.judge.select_relayed_keys(&relay, &mut rand::rng());
            (Vec::from_iter(keys.iter().filter_map(|key| state.peers.get(&shorten_key(key)).cloned())), now)
        };
        let (nonce, prefixes) = (draw_nonce(), peers.iter().map(|peer| shorten_key(&peer.key)).collect());
        let mut machines = self.list_routable_machines(&relay);
        let machine = (!machines.is_empty() && !peers.is_empty())
            .then(|| machines.swap_remove(rand::random_range(..machines.len())))?;
        let fetch = fetch_relayed_claims(&machine, RelayRequest { nonce, peers: prefixes });
        let relayed = timeout(RELAY_TIMEOUT, fetch).await.ok()??;
        let (root, mut claims) = (relayed.compute_root(&nonce)?, BTreeMap::from_iter(relayed.list_claims()));
        for (position, peer) in peers.iter().enumerate() {
            let verify_claim =
                |signed: SignedClaim| signed.verify(&self.genesis_hash, &peer.key, &peer.signing_key?, &root);
            let answer = claims.remove(&position).and_then(verify_claim);
            let (mut state, now) = monitor.lock_state()?;
            state.judge.record_relayed_claim(relay, &peer.key, start_time, answer, now);
        }
        Some(())
    }

    /// Records the challenges of the monitor with `key`, so that a wallet which has not heard this monitor can complain to it.
    async fn follow_challenges(self: Arc<Self>, key: PublicKey) {
        loop {
            let (next_time, machines) =
                (Instant::now() + CHALLENGE_INTERVAL, self.machines.list_machines(&key));
            join_all(machines.iter().map(|machine| self.record_challenge(key, machine))).await;
            sleep_until(next_time).await;
        }
    }

    async fn record_challenge(&self, key: PublicKey, machine: &ListedMachine) -> Option<()> {
        let request_time = self.node.monitor().read_time();
        let attempt = || async move { Some(machine.request_statement(rand::random()).await) };
        let statement = repeat_attempts(CHALLENGE_INTERVAL, attempt).await?;
        let challenge = statement.as_attestation()?.get_unverified_attestation().challenge;
        self.node.monitor().lock_state()?.0.challenges.record_challenge(key, challenge, request_time);
        Some(())
    }
}

async fn receive_reply(socket: &UdpSocket, expected_tag: Tag) -> Option<DatagramReply> {
    let mut buffer = [0; MAXIMUM_DATAGRAM_SIZE];
    let length = socket.recv(&mut buffer).await.ok()?;
    DatagramReply::decode(&buffer[..length]).filter(|reply| {
        matches!(reply, DatagramReply::Claim { tag, .. } | DatagramReply::Data { tag, .. } if *tag == expected_tag)
    })
}

/// Sends `request` once, from a new socket. It ends at the first unexpected datagram, so `machine` cannot keep it busy.
async fn fetch_relayed_claims(machine: &ListedMachine, request: RelayRequest) -> Option<RelayedClaims> {
    let (socket, tag) =
        (machine.open_socket().ok()?, Tag { session: rand::random(), request: rand::random() });
    socket.send(&machine.encode_cookie_request(tag, draw_nonce())).await.ok()?;
    let DatagramReply::Claim { cookie, .. } = receive_reply(&socket, tag).await? else { return None };
    socket.send(&DatagramRequest::Relay { tag, cookie, request }.encode()).await.ok()?;
    let mut chunks = BTreeMap::new();
    // Each chunk but the last fills most of a datagram.
    for _ in 0..=MAXIMUM_RELAYED_CLAIMS_BYTES / (MAXIMUM_DATAGRAM_SIZE / 2) {
        let DatagramReply::Data { chunk, .. } = receive_reply(&socket, tag).await? else { return None };
        chunks.insert(chunk.offset, chunk.bytes);
        if chunks.values().map(Vec::len).sum::<usize>() >= chunk.body_length as usize {
            return decode(&Vec::from_iter(chunks.into_values().flatten())).ok();
        }
    }
    None
}
