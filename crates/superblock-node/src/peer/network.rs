//! The task that opens, accepts and ends peer connections, and announces the node's state.

use std::{
    collections::{HashMap, HashSet},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use rand::seq::SliceRandom;
use superblock_chain::ChainView;
use superblock_net::transport::{Connection, TransportError};
use superblock_wire::{PeerAddress, PublicKey};
use tokio::{
    sync::{mpsc, watch},
    task::{AbortHandle, JoinError, JoinSet},
    time::{Instant, sleep_until},
};

use super::{
    LocalFeeds, Peer, PeerError,
    address_book::{AddressBook, is_usable_by, select_largest_group},
    link::{Link, resolve_targets},
    observe_peer,
    own_key_seeds::{LOCAL_SEED_DIAL_INTERVAL, OwnKeySeeds},
    protocol::{Announcement, GossipAddress, Hello, MAXIMUM_ADDRESS_COUNT, Message, SyncStatus},
    relay::TransactionRelay,
    remembered_peers::RememberedPeers,
    selection::PeerSelector,
};
use crate::{
    NodeConfig, PeerConfig,
    clock::compute_aligned_deadline,
    descriptors::fit_reserved_count,
    readiness::{ChainEvent, ReadinessMonitor},
    sync::{SyncContext, follow_peer, follow_peer_download},
};

/// The longest time between two attempts to begin a dial.
const MAXIMUM_DIAL_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that lasted this long resets its address's backoff.
const STABLE_DURATION: Duration = Duration::from_secs(30);
/// How often the known peers return to the address book, from which failures remove them.
const LIST_INTERVAL: Duration = Duration::from_secs(2);
/// The inbound connections that may wait for their `Hello`. A further one replaces the oldest of the source with most.
const MAXIMUM_OPENING_COUNT: usize = 256;

/// The far end of an attempt or a connection.
#[derive(Clone)]
enum Endpoint {
    Outbound(PeerAddress),
    Inbound(SocketAddr),
}

/// A connection after the peer's `Hello`.
struct OpenedLink {
    link: Link,
    socket_address: SocketAddr,
    hello: Hello,
    /// A probe sends its `Hello` only if it keeps the connection, because a full node evicts an inbound peer for it.
    unsent_hello: Option<Hello>,
    feeds: LocalFeeds,
    latency: Duration,
}

enum ConnectionEvent {
    Opened(Endpoint, Result<Box<OpenedLink>, PeerError>),
    Closed {
        peer_id: u64,
        endpoint: Endpoint,
        error: PeerError,
        duration: Duration,
    },
    FollowerEnded,
    /// An inbound peer violated the protocol before its session.
    Rejected(SocketAddr, PeerError, Box<Link>),
    RejectedLinkClosed,
}

pub(crate) struct PeerNetwork {
    context: Arc<SyncContext>,
    config: PeerConfig,
    advertised_address: Option<GossipAddress>,
    selector: PeerSelector,
    seeds: watch::Receiver<Vec<PeerAddress>>,
    own_key_seeds: Arc<OwnKeySeeds>,
    monitor: ReadinessMonitor,
    remembered_peers: RememberedPeers,
    /// The listed and remembered peers that are no seeds, which a node with discovery dials until it has been ready.
    known_peers: Vec<PeerAddress>,
    relay: Arc<TransactionRelay>,
    announcement: watch::Sender<Announcement>,
    tasks: JoinSet<ConnectionEvent>,
    inbound_openings: Vec<(IpAddr, AbortHandle)>,
    next_peer_id: u64,
    next_list_time: Instant,
}

impl PeerNetwork {
    /// Returns the network of a node that listens on `listen_address`. `chain_events` receives those of `context`. A node that
    /// knows no peers is ready when this returns, unless it mines and its tip is old.
    pub fn new(
        context: Arc<SyncContext>,
        chain_events: mpsc::UnboundedReceiver<ChainEvent>,
        node_config: &NodeConfig,
        listen_address: SocketAddr,
    ) -> Self {
        let (config, key) = (node_config.peers, node_config.key_pair.public_key());
        context.chain.handle.replace_seeds(node_config.network.peers.clone());
        let socket_address = config.advertised_address.unwrap_or(listen_address);
        let mut network = Self {
            config,
            advertised_address: config.is_discovery_enabled.then_some(GossipAddress { key, socket_address }),
            selector: PeerSelector::new(config, AddressBook::new(key, &[]), Instant::now()),
            seeds: context.chain.handle.subscribe_seeds(),
            own_key_seeds: Arc::new(OwnKeySeeds::new(
                key,
                listen_address,
                socket_address,
                config.can_have_replicas,
            )),
            monitor: ReadinessMonitor::new(context.clone(), chain_events, node_config),
            remembered_peers: RememberedPeers::load(context.chain.clone(), key),
            known_peers: Vec::new(),
            announcement: watch::Sender::new(Announcement::from_genesis(&node_config.network.consensus)),
            relay: Arc::default(),
            tasks: JoinSet::new(),
            inbound_openings: Vec::new(),
            next_peer_id: 0,
            next_list_time: Instant::now(),
            context,
        };
        network.monitor.set_own_marker(network.own_key_seeds.marker);
        network.apply_seeds();
        network.begin_dials(&[]);
        network.update_status(&[]);
        network
    }

    pub async fn run(mut self, mut inbound_peers: mpsc::Receiver<(Connection, SocketAddr)>) {
        let handle = self.context.chain.handle.clone();
        let operation = handle.progress().peer_network.begin_operation();
        loop {
            operation.record_progress();
            while let Some(peer) =
                self.selector.select_surplus_peer(&self.list_peers(), handle.load_snapshot().tip().work)
            {
                self.evict_peer(peer);
            }
            let peers = self.list_peers();
            let dial_deadline = self.begin_dials(&peers);
            if !self.monitor.is_starting_miner() {
                let has_name = |key: &PublicKey| {
                    let listed_peers = handle.peer_list().get_peers();
                    let mut known_peers = self.selector.book.list_seeds().chain(&*listed_peers);
                    known_peers.any(|peer| peer.key == *key && peer.to_socket_address().is_none())
                };
                self.remembered_peers.update_peers(&peers, has_name, Instant::now());
            }
            self.update_status(&peers);
            drop(peers);
            tokio::select! {
                () = self.monitor.wait_for_change() => {}
                Ok(()) = self.seeds.changed() => self.apply_seeds(),
                addresses = handle.take_requested_dials() => for address in addresses {
                    if self.selector.begin_requested_dial(&address, &self.list_peers(), Instant::now()) {
                        self.open_outbound(address);
                    }
                },
                Some((connection, address)) = inbound_peers.recv() => self.open_inbound(connection, address),
                Some(result) = self.tasks.join_next() => match result.map_err(JoinError::try_into_panic) {
                    Ok(event) => self.handle_event(event),
                    Err(Ok(panic)) => std::panic::resume_unwind(panic),
                    Err(Err(_)) => {}
                },
                () = sleep_until(dial_deadline) => {}
            }
        }
    }

    fn list_peers(&self) -> Vec<Arc<Peer>> {
        self.context.chain.handle.list_connections()
    }

    fn evict_peer(&self, peer: &Peer) {
        self.context.chain.handle.remove_peer(peer.id);
        peer.close(PeerError::Evicted);
    }

    /// Returns the time of the next call, unless an event precedes it.
    fn begin_dials(&mut self, peers: &[Arc<Peer>]) -> Instant {
        self.add_known_peers(peers);
        let (now, latest_time) = (Instant::now(), compute_aligned_deadline(MAXIMUM_DIAL_INTERVAL));
        while let Some(address) = self.selector.begin_dial(peers, now) {
            self.open_outbound(address);
        }
        self.selector.take_dial_deadline(now).map_or(latest_time, |time| time.min(latest_time))
    }

    /// Lets a starting node hear the peers that it knows, and a node whose seeds are gone, as after their keys were replaced,
    /// find the peers of the signed list.
    fn add_known_peers(&mut self, peers: &[Arc<Peer>]) {
        let (book, now) = (&mut self.selector.book, Instant::now());
        if !self.config.is_discovery_enabled || now < self.next_list_time {
            return;
        }
        self.next_list_time = now + LIST_INTERVAL;
        if !self.monitor.has_been_ready() {
            book.insert_known(&self.known_peers);
        }
        if book.have_all_seeds_failed()
            && !peers.iter().filter_map(|peer| peer.address.as_ref()).any(|address| book.is_seed(address))
        {
            book.insert_known(&self.context.chain.handle.peer_list().get_signed_peers());
        }
    }

    fn update_known_peers(&mut self) {
        let seeds = self.selector.book.list_seeds();
        let excluded_keys =
            HashSet::<_>::from_iter(seeds.map(|seed| seed.key).chain([self.own_key_seeds.key]));
        let listed_peers = self.context.chain.handle.peer_list().get_peers();
        self.known_peers = (listed_peers.iter().chain(self.remembered_peers.list_addresses()))
            .filter(|peer| self.config.is_discovery_enabled && !excluded_keys.contains(&peer.key))
            .cloned()
            .collect();
        self.monitor.set_remembered_peers(self.remembered_peers.list_addresses());
    }

    fn apply_seeds(&mut self) {
        let (peers, book) = (self.list_peers(), &mut self.selector.book);
        let is_seed =
            |book: &AddressBook, peer: &Peer| peer.address.as_ref().is_some_and(|seed| book.is_seed(seed));
        let old_seeds = Vec::from_iter(peers.iter().filter(|peer| is_seed(book, peer)));
        self.own_key_seeds.record_reload();
        book.replace_seeds(&self.own_key_seeds.select_seeds(&self.seeds.borrow_and_update()));
        old_seeds.iter().filter(|peer| !is_seed(book, peer)).for_each(|peer| peer.close(PeerError::Evicted));
        self.publish_seed_keys();
        self.update_known_peers();
    }

    /// Makes the readiness depend on the seeds that may be other machines.
    fn publish_seed_keys(&self) {
        let seeds = self.selector.book.list_seeds().filter(|seed| !self.own_key_seeds.is_local(seed));
        self.context.chain.handle.lock_seed_reports().replace_seeds(seeds.map(|seed| seed.key));
    }

    /// Decides the readiness, publishes it to clients and announces it with the tip.
    fn update_status(&mut self, peers: &[Arc<Peer>]) {
        let chain = &self.context.chain;
        let (snapshot, status) = self.monitor.update_status(peers, !self.selector.dials.is_empty());
        self.selector.old_tip_work = (!self.monitor.is_tip_recent(&snapshot)).then(|| snapshot.tip().work);
        let is_current = |old: &Announcement| (old.tip, old.status) == (snapshot.tip(), status);
        if !is_current(&self.announcement.borrow()) {
            match Announcement::read(&**snapshot.view(), status) {
                Ok(announcement) => drop(self.announcement.send_replace(announcement)),
                Err(error) => {
                    chain.handle.report_read_error(&error);
                    // The previous announcement must not confirm a peer's tip.
                    self.announcement.send_if_modified(|old| {
                        std::mem::replace(&mut old.status, SyncStatus::Behind) != SyncStatus::Behind
                    });
                }
            }
        }
    }

    /// Returns the peers that the node at `receiver` must hear, if it is a miner that knows none. Only a seed learns their
    /// addresses, and only with discovery.
    fn list_known_addresses(&self, receiver: &PeerAddress) -> Vec<GossipAddress> {
        let (book, unknown_socket) = (&self.selector.book, SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)));
        let listed_peers = self.context.chain.handle.peer_list().get_peers();
        let peers = book.list_seeds().chain(&*listed_peers).chain(self.remembered_peers.list_addresses());
        let mut sockets = HashMap::new();
        for peer in peers.filter(|peer| ![receiver.key, book.own_key].contains(&peer.key)) {
            let socket = peer.to_socket_address().or_else(|| self.remembered_peers.find_socket(&peer.key));
            sockets.entry(peer.key).or_insert(socket.unwrap_or(unknown_socket));
            if sockets.len() > MAXIMUM_ADDRESS_COUNT
                || !book.is_seed(receiver)
                || !self.config.is_discovery_enabled
            {
                return vec![GossipAddress { key: book.own_key, socket_address: unknown_socket }];
            }
        }
        sockets.into_iter().map(|(key, socket_address)| GossipAddress { key, socket_address }).collect()
    }

    fn open_outbound(&mut self, address: PeerAddress) {
        let genesis_hash = self.context.chain.store.view().consensus().genesis().hash;
        let (endpoint, source_ip) = (Endpoint::Outbound(address.clone()), self.config.source_ip);
        let own_key_seeds = (address.key == self.own_key_seeds.key).then(|| self.own_key_seeds.clone());
        let addresses = match &own_key_seeds {
            Some(seeds) => vec![seeds.marker],
            None if self.selector.old_tip_work.is_some() => self.list_known_addresses(&address),
            None => Vec::new(),
        };
        let connected_socket = self
            .list_peers()
            .iter()
            .find(|peer| peer.get_key() == Some(address.key))
            .map(|peer| peer.socket_address);
        let remembered_targets = self.remembered_peers.find_socket(&address.key).map(|socket| vec![socket]);
        self.spawn_opening(endpoint, addresses, async move {
            let targets =
                resolve_targets(source_ip, &address).await.or_else(|error| remembered_targets.ok_or(error));
            let mut targets = targets.map_err(TransportError::from)?;
            if let Some(seeds) = own_key_seeds {
                targets = seeds.select_targets(&address, targets);
            } else if let Some(connected_socket) = connected_socket {
                targets.shuffle(&mut rand::rng());
                targets.sort_by_key(|target| *target == connected_socket);
            }
            Ok(Link::connect_sockets(&targets, &address.key, source_ip, &genesis_hash).await?)
        });
    }

    fn open_inbound(&mut self, connection: Connection, remote_address: SocketAddr) {
        let ip_address = remote_address.ip().to_canonical();
        let socket_address = SocketAddr::new(ip_address, remote_address.port());
        if !self.selector.accepts_inbound(ip_address, Instant::now()) {
            return self.close_rejected_link(ip_address, connection.into());
        }
        let mut addresses = match self.config.is_discovery_enabled {
            true => self.selector.book.sample_addresses(ip_address),
            false => Vec::new(),
        };
        if self.monitor.is_polling_miner()
            || self.selector.dials.keys().any(|address| address.key == self.own_key_seeds.key)
        {
            addresses.truncate(MAXIMUM_ADDRESS_COUNT - 1);
            addresses.push(self.own_key_seeds.marker);
        }
        let link = async move { Ok((connection.into(), socket_address)) };
        let opening = self.spawn_opening(Endpoint::Inbound(socket_address), addresses, link);
        self.record_opening(ip_address, opening);
    }

    /// The link counts as an opening until it is closed, and has the same timeout.
    fn close_rejected_link(&mut self, ip_address: IpAddr, link: Link) {
        let close = tokio::time::timeout(self.config.timeout / 2, link.close_gracefully());
        let opening = self.tasks.spawn(async move {
            close.await.ok();
            ConnectionEvent::RejectedLinkClosed
        });
        self.record_opening(ip_address, opening);
    }

    fn record_opening(&mut self, ip_address: IpAddr, opening: AbortHandle) {
        self.inbound_openings.retain(|(_, opening)| !opening.is_finished());
        self.inbound_openings.push((ip_address, opening));
        if self.inbound_openings.len() > fit_reserved_count(MAXIMUM_OPENING_COUNT) {
            let sources = self.inbound_openings.iter().map(|(ip_address, _)| (*ip_address).into());
            let oldest_index = select_largest_group(sources.zip(0..))[0];
            self.inbound_openings.remove(oldest_index).1.abort();
        }
    }

    fn spawn_opening(
        &mut self,
        endpoint: Endpoint,
        addresses: Vec<GossipAddress>,
        connect: impl Future<Output = Result<(Link, SocketAddr), PeerError>> + Send + 'static,
    ) -> AbortHandle {
        let node = Some(self.context.chain.handle.clone());
        let mut feeds = LocalFeeds { announcement: self.announcement.subscribe(), node };
        let (advertised_address, start_time) = (self.advertised_address, Instant::now());
        let is_probe = matches!(&endpoint, Endpoint::Outbound(address) if self.selector.probed_address.as_ref() == Some(address));
        let inbound_limit = matches!(endpoint, Endpoint::Inbound(_)).then_some(self.config.inbound_limit);
        let handle = self.context.chain.handle.clone();
        let timeout = self.config.timeout / 2;
        self.tasks.spawn(async move {
            let mut pending_link = None;
            let open = PeerError::apply_timeout("Hello", timeout, async {
                let (link, socket_address) = connect.await?;
                let link = pending_link.insert(link);
                let announcement = feeds.announcement.borrow_and_update().clone();
                let own_hello = Hello { advertised_address, addresses, announcement };
                let (hello, unsent_hello) = match is_probe {
                    true => (link.read_hello().await?, Some(own_hello)),
                    false => (link.exchange_hello(own_hello).await?, None),
                };
                let latency = start_time.elapsed() / 2;
                let count_inbound_peers =
                    || handle.list_connections().iter().filter(|peer| !peer.is_outbound()).count();
                let can_be_survey = hello.announcement.tip.height == 0 && hello.advertised_address.is_none();
                if can_be_survey && inbound_limit.is_some_and(|limit| count_inbound_peers() >= limit) {
                    link.answer_survey(handle.clock().read_time().as_secs()).await?;
                }
                let link = pending_link.take().expect("the link was inserted above");
                Ok(Box::new(OpenedLink { link, socket_address, hello, unsent_hello, feeds, latency }))
            });
            let result = open.await;
            match (endpoint, result, pending_link) {
                (Endpoint::Inbound(address), Err(error @ PeerError::Violation(_)), Some(link)) => {
                    ConnectionEvent::Rejected(address, error, Box::new(link))
                }
                (endpoint, result, _) => ConnectionEvent::Opened(endpoint, result),
            }
        })
    }

    /// Returns false for a probe that found no better machine than the connected one.
    fn finish_dial(&mut self, address: &PeerAddress, announcement: Option<&Announcement>) -> bool {
        let (handle, peers) = (&self.context.chain.handle, self.list_peers());
        let is_clock_disputed =
            handle.lock_seed_reports().disputes_time(&address.key, handle.clock().take_sample());
        let latest_timestamp = if is_clock_disputed { u64::MAX } else { self.context.get_latest_timestamp() };
        let is_probe = self.selector.probed_address.as_ref() == Some(address);
        let is_kept = self.selector.finish_dial(address, announcement, &peers, latest_timestamp);
        if is_probe && is_kept && announcement.is_some() {
            handle.lock_seed_reports().record_machine_change(address.key);
        }
        is_kept
    }

    fn handle_event(&mut self, event: ConnectionEvent) {
        match event {
            ConnectionEvent::Opened(endpoint, result) => {
                if let Endpoint::Outbound(address) = &endpoint {
                    if !self
                        .finish_dial(address, result.as_ref().ok().map(|opened| &opened.hello.announcement))
                    {
                        return;
                    }
                    if address.key == self.own_key_seeds.key {
                        let answer =
                            result.as_ref().ok().map(|opened| (opened.socket_address, &opened.hello));
                        self.own_key_seeds.record_dial(address, answer);
                        self.publish_seed_keys();
                    }
                    if self.own_key_seeds.is_local(address) {
                        return self
                            .selector
                            .book
                            .postpone_dial(address, Instant::now() + LOCAL_SEED_DIAL_INTERVAL);
                    }
                }
                match result {
                    Ok(opened) if self.own_key_seeds.has_marker(&opened.hello) => {
                        if let Endpoint::Outbound(address) = &endpoint {
                            let needs_dial = self.own_key_seeds.needs_more_markers(address);
                            let failure_count =
                                self.selector.book.record_disconnection(address, needs_dial, Instant::now());
                            if failure_count >= 4 && failure_count.is_power_of_two() {
                                let advice = "if no other machine has this key, set `no_replicas`; otherwise add their addresses as seeds";
                                tracing::warn!(peer = %address, advice, "a seed leads back to this node");
                            }
                        }
                    }
                    Ok(opened) => self.start_session(endpoint, *opened),
                    Err(error) => self.record_failure(&endpoint, &error, Duration::ZERO),
                }
            }
            ConnectionEvent::Closed { peer_id, endpoint, error, duration } => {
                self.context.chain.handle.record_disconnection(peer_id, &error);
                if let Endpoint::Outbound(address) = &endpoint
                    && !matches!(error, PeerError::Evicted)
                {
                    self.selector.record_lost_peer(address);
                }
                self.record_failure(&endpoint, &error, duration);
            }
            ConnectionEvent::Rejected(address, error, link) => {
                self.record_failure(&Endpoint::Inbound(address), &error, Duration::ZERO);
                self.close_rejected_link(address.ip(), *link);
            }
            ConnectionEvent::FollowerEnded | ConnectionEvent::RejectedLinkClosed => {}
        }
    }

    fn record_failure(&mut self, endpoint: &Endpoint, error: &PeerError, duration: Duration) {
        let (name, address, ip_address): (_, _, Option<IpAddr>) = match endpoint {
            Endpoint::Outbound(address) => (address.to_string(), Some(address), None),
            Endpoint::Inbound(socket_address) => {
                (socket_address.to_string(), None, Some(socket_address.ip()))
            }
        };
        if let Some(address) = address {
            let was_stable = duration >= STABLE_DURATION || matches!(error, PeerError::Evicted);
            let failure_count = self.selector.book.record_disconnection(address, was_stable, Instant::now());
            if duration.is_zero() {
                self.context.chain.handle.record_failed_dial(address, error);
            }
            if self.selector.book.is_seed(address) && failure_count >= 4 && failure_count.is_power_of_two() {
                let advice = (address.key == self.own_key_seeds.key)
                    .then_some("it has this node's key; if it is this node, set `no_replicas`, and `advertise` to its address");
                tracing::warn!(peer = name, failure_count, %error, advice, "cannot stay connected to a seed");
            }
        }
        if let PeerError::Violation(violation) = error {
            tracing::warn!(peer = name, %violation, "banned a peer");
            self.context.chain.handle.metrics().penalty_count.inc();
            self.selector.ban_peer(address, ip_address, Instant::now());
        } else {
            tracing::debug!(peer = name, %error, "a peer connection ended");
        }
    }

    /// Only outbound peers supply lists of addresses. An inbound peer can add only itself.
    fn learn_addresses(&mut self, hello: &Hello, source_ip: IpAddr, is_outbound: bool) {
        if is_outbound {
            hello
                .addresses
                .iter()
                .for_each(|gossip| self.selector.book.insert_discovered(*gossip, source_ip));
        } else if let Some(mut gossip) = hello.advertised_address {
            if gossip.socket_address.ip().is_unspecified() {
                gossip.socket_address.set_ip(source_ip);
            }
            self.selector.book.insert_advertised(gossip, source_ip, Instant::now());
        }
    }

    fn start_session(&mut self, endpoint: Endpoint, opened: OpenedLink) {
        let OpenedLink { mut link, socket_address, hello, unsent_hello, feeds, latency } = opened;
        let address = match &endpoint {
            Endpoint::Outbound(address) => Some(address.clone()),
            Endpoint::Inbound(_) => None,
        };
        if self.config.is_discovery_enabled {
            self.learn_addresses(&hello, socket_address.ip(), address.is_some());
        }
        let to_peer = |gossip: &GossipAddress| {
            is_usable_by(gossip.socket_address, socket_address.ip())
                .then(|| PeerAddress::new(gossip.key, gossip.socket_address))
        };
        if address.is_none()
            && let Some(peers) = hello.addresses.iter().map(to_peer).collect()
        {
            self.monitor.record_hello(&hello.announcement, peers);
        }
        self.next_peer_id += 1;
        let (peer, driver) =
            Peer::new(self.next_peer_id, socket_address, address, hello.announcement, latency);
        hello.advertised_address.map(|gossip| peer.advertised_address.set(gossip));
        let (context, relay, timeout) = (self.context.clone(), self.relay.clone(), self.config.timeout);
        let tip_work = context.chain.handle.load_snapshot().tip().work;
        if let Some(evicted) = self.selector.select_eviction(&self.list_peers(), &peer, tip_work) {
            self.evict_peer(evicted);
        }
        context.chain.handle.insert_peer(peer.clone());
        tracing::debug!(%socket_address, is_outbound = peer.is_outbound(), "a peer connected");
        let (follower_context, followed_peer) = (context.clone(), peer.clone());
        self.tasks.spawn(async move {
            follow_peer(&follower_context, &followed_peer).await;
            ConnectionEvent::FollowerEnded
        });
        self.tasks.spawn(async move {
            let (handle, start_time) = (&context.chain.handle, Instant::now());
            let respond = |request| context.responder.respond(&peer, request);
            let run_connection = async {
                if let Some(hello) = unsent_hello.map(Message::Hello) {
                    PeerError::apply_timeout("completed write", timeout, link.writer.write_message(&hello))
                        .await?;
                }
                Err(driver.run(link, feeds, timeout, respond).await)
            };
            let Err(error) = tokio::select! {
                result = run_connection => result,
                result = observe_peer(handle, &peer) => result,
                result = follow_peer_download(&context, &peer) => result,
                result = relay.pull_transactions(handle, &peer) => result,
            };
            ConnectionEvent::Closed { peer_id: peer.id, endpoint, error, duration: start_time.elapsed() }
        });
    }
}
