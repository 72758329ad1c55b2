//! Decides which peers to dial, evict and refuse. This module performs no I/O.
//!
//! - Seeds are preferred until they hold half of the outbound connections.
//! - A public network group gets one discovered outbound peer, so that one operator cannot supply them all.
//! - A seed's key gets one outbound peer. *Probes* of its other machines replace that peer only with a better one.
//! - A node with an old tip and only discovered outbound peers probes its seeds, and keeps one that has other work.
//! - An inbound peer beyond the limit evicts one of the newer half of the largest network group.

use std::{
    collections::{HashMap, HashSet},
    net::IpAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::seq::{IndexedRandom, IteratorRandom};
use superblock_chain::Work;
use superblock_wire::{PeerAddress, PublicKey};
use tokio::time::Instant;

use super::{
    Peer,
    address_book::{AddressBook, select_largest_group},
    network_group::NetworkGroup,
    protocol::{Announcement, SyncStatus},
};
use crate::PeerConfig;

const BAN_DURATION: Duration = Duration::from_secs(600);
const MAXIMUM_BAN_COUNT: usize = 4096;
/// An attempt that takes longer no longer counts toward the outbound limit.
const SLOW_DIAL_DURATION: Duration = Duration::from_secs(1);
const MAXIMUM_SEED_BACKOFF: Duration = Duration::from_secs(1);
const MAXIMUM_DISCOVERED_BACKOFF: Duration = Duration::from_secs(30);

/// What identifies a banned peer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Identity {
    Outbound(PublicKey),
    Inbound(IpAddr),
}

/// The end time of each ban.
#[derive(Default)]
struct Bans(HashMap<Identity, Instant>);

impl Bans {
    fn contains(&self, identity: Identity, now: Instant) -> bool {
        self.0.get(&identity).is_some_and(|deadline| *deadline > now)
    }
}

/// What the connections and the unfinished dials occupy. Outbound peers have distinct keys, and discovered ones also
/// distinct network groups.
#[derive(Default)]
struct Conflicts {
    keys: Vec<PublicKey>,
    /// The addresses with this node's key, each of which is a peer of its own.
    replicas: Vec<PeerAddress>,
    groups: Vec<NetworkGroup>,
}

impl Conflicts {
    fn permits_dial(&self, address: &PeerAddress) -> bool {
        !self.keys.contains(&address.key)
            && !self.replicas.contains(address)
            && get_network_group(address).is_none_or(|group| !self.groups.contains(&group))
    }
}

fn get_network_group(address: &PeerAddress) -> Option<NetworkGroup> {
    NetworkGroup::from_ip_address(address.to_socket_address()?.ip())
}

pub(super) struct PeerSelector {
    config: PeerConfig,
    pub book: AddressBook,
    /// The unfinished outbound attempts with their start times.
    pub dials: HashMap<PeerAddress, Instant>,
    bans: Bans,
    next_rotation_time: Instant,
    next_probe_time: Instant,
    next_seed_probe_time: Instant,
    /// The work of the node's tip, while that is old.
    pub old_tip_work: Option<Work>,
    /// The member of `dials` that is a probe.
    pub probed_address: Option<PeerAddress>,
    /// The connections that seeds ended and that have not been replaced.
    lost_seed_count: usize,
    /// The keys that a poll or a monitor has requested. They evict no other peer, because their claims may be false.
    requested_keys: HashSet<PublicKey>,
}

impl PeerSelector {
    pub fn new(config: PeerConfig, book: AddressBook, now: Instant) -> Self {
        let next_rotation_time = now + draw_rotation_delay(&config);
        Self {
            config,
            book,
            dials: HashMap::new(),
            bans: Bans::default(),
            next_rotation_time,
            next_probe_time: now + draw_rotation_delay(&config),
            next_seed_probe_time: now,
            old_tip_work: None,
            probed_address: None,
            lost_seed_count: 0,
            requested_keys: HashSet::new(),
        }
    }

    /// Returns the next address to dial and records the attempt. Seeds come first until they hold
    /// half of the outbound slots, so that gossiped addresses cannot eclipse the node.
    pub fn begin_dial(&mut self, peers: &[Arc<Peer>], now: Instant) -> Option<PeerAddress> {
        if let Some(address) = self.rotate_replica_name(peers, now).or_else(|| self.begin_probe(peers, now)) {
            self.dials.insert(address.clone(), now);
            return Some(address);
        }
        let recent_dials = self.dials.iter().filter(|(_, time)| now < **time + SLOW_DIAL_DURATION);
        let slots: Vec<_> = peers
            .iter()
            .filter_map(|peer| peer.address.as_ref())
            .chain(recent_dials.map(|(address, _)| address))
            .collect();
        let prefers_seed = if slots.len() < self.config.outbound_limit {
            self.count_seeds(slots) * 2 < self.config.outbound_limit && self.lost_seed_count == 0
        } else if now >= self.next_rotation_time {
            self.next_rotation_time = now + draw_rotation_delay(&self.config);
            rand::random()
        } else if self.count_seeds(slots) == 0 {
            return self.begin_seed_probe(peers, now);
        } else {
            return None;
        };
        let address = [prefers_seed, !prefers_seed].into_iter().find_map(|is_seed| {
            let backoff = if is_seed { MAXIMUM_SEED_BACKOFF } else { MAXIMUM_DISCOVERED_BACKOFF };
            let conflicts = self.list_conflicts(is_seed, peers);
            self.book.choose_address(is_seed, now, backoff, |address| {
                conflicts.permits_dial(address) && !self.bans.contains(Identity::Outbound(address.key), now)
            })
        })?;
        self.lost_seed_count = self.lost_seed_count.saturating_sub(1);
        self.dials.insert(address.clone(), now);
        Some(address)
    }

    /// Returns the next time at which [`Self::begin_dial`] may succeed, after it has failed at `now`. The end of a ban, and
    /// an address beyond one scan of the book, have no deadline.
    pub fn take_dial_deadline(&mut self, now: Instant) -> Option<Instant> {
        let slow_dial_times = self.dials.values().map(|time| *time + SLOW_DIAL_DURATION);
        let times = [self.next_rotation_time, self.next_probe_time, self.next_seed_probe_time];
        slow_dial_times.chain(times).chain(self.book.retry_time.take()).filter(|time| *time > now).min()
    }

    /// Records the attempt at `address` that a monitor needs, unless that key is connected, being dialed or banned.
    pub fn begin_requested_dial(&mut self, address: &PeerAddress, peers: &[Arc<Peer>], now: Instant) -> bool {
        let can_dial = !self.dials.contains_key(address)
            && self.list_conflicts(true, peers).permits_dial(address)
            && !self.bans.contains(Identity::Outbound(address.key), now);
        if can_dial {
            self.dials.insert(address.clone(), now);
            self.requested_keys.insert(address.key);
        }
        can_dial
    }

    /// Returns a connected name of replicas that is due for a new connection, which may reach another of them.
    fn rotate_replica_name(&mut self, peers: &[Arc<Peer>], now: Instant) -> Option<PeerAddress> {
        let idle_addresses = peers
            .iter()
            .filter(|peer| !peer.is_leader.load(Relaxed))
            .filter_map(|peer| peer.address.as_ref());
        let address = idle_addresses
            .filter(|address| {
                now >= self.next_rotation_time
                    && self.book.is_replica_name(address)
                    && !self.dials.contains_key(address)
            })
            .choose(&mut rand::rng())?;
        self.next_rotation_time = now + draw_rotation_delay(&self.config);
        Some(address.clone())
    }

    /// Returns a seed that may lead to another machine of a connected key. Without probes, the nodes of a site that has a
    /// machine of each key would never dial another site.
    fn begin_probe(&mut self, peers: &[Arc<Peer>], now: Instant) -> Option<PeerAddress> {
        if now < self.next_probe_time || self.probed_address.is_some() {
            return None;
        }
        self.next_probe_time = now + draw_rotation_delay(&self.config);
        let sockets =
            Vec::from_iter(peers.iter().filter_map(|peer| Some((peer.get_key()?, peer.socket_address))));
        let is_candidate = |seed: &&PeerAddress| {
            sockets.iter().any(|(key, socket)| *key == seed.key && seed.to_socket_address() != Some(*socket))
                && !self.book.has_own_key(seed)
                && !self.dials.contains_key(seed)
        };
        self.probed_address = self.book.list_seeds().filter(is_candidate).choose(&mut rand::rng()).cloned();
        self.probed_address.clone()
    }

    /// Returns a seed to probe, and records the attempt. The tip may be old because that seed is the only miner. If it returns
    /// with an old disk and knows no peer, it must hear this node before it mines.
    fn begin_seed_probe(&mut self, peers: &[Arc<Peer>], now: Instant) -> Option<PeerAddress> {
        if self.old_tip_work.is_none() || now < self.next_seed_probe_time || self.probed_address.is_some() {
            return None;
        }
        self.next_seed_probe_time = now + MAXIMUM_SEED_BACKOFF;
        let (conflicts, own_key) = (self.list_conflicts(true, peers), self.book.own_key);
        let address = self.book.choose_address(true, now, Duration::ZERO, |seed| {
            seed.key != own_key
                && conflicts.permits_dial(seed)
                && !self.bans.contains(Identity::Outbound(seed.key), now)
        })?;
        self.dials.insert(address.clone(), now);
        Some(self.probed_address.insert(address).clone())
    }

    /// Records the end of the dial of `address`, where a machine may have sent `announcement`. Returns false for a probe
    /// that found no better machine than the connected one, or a seed with the work of the old tip. A tip after `latest_timestamp` is worse than any other,
    /// unless its machine vouches for it: the local clock may be the wrong one.
    pub fn finish_dial(
        &mut self,
        address: &PeerAddress,
        announcement: Option<&Announcement>,
        peers: &[Arc<Peer>],
        latest_timestamp: u64,
    ) -> bool {
        self.dials.remove(address);
        let is_probe = self.probed_address.take_if(|probed| probed == address).is_some();
        let Some(peer) = peers.iter().find(|peer| is_probe && peer.get_key() == Some(address.key)) else {
            let has_same_work = announcement.is_some_and(|other| Some(other.tip.work) == self.old_tip_work);
            return !(is_probe && has_same_work);
        };
        let get_rank = |announcement: &Announcement| {
            (
                announcement.recent.headers.last().is_none_or(|tip| tip.timestamp <= latest_timestamp)
                    || announcement.status != SyncStatus::Behind,
                announcement.tip.work,
                announcement.status != SyncStatus::Behind,
                announcement.status == SyncStatus::Ready,
            )
        };
        !peer.is_leader.load(Relaxed)
            && announcement
                .is_some_and(|announcement| get_rank(announcement) > get_rank(&peer.announcement.borrow()))
    }

    /// Records that the peer at `address` ended an established connection. A lost seed is replaced
    /// with a discovered peer: a full seed admits one node by evicting another, so replacing it with
    /// another seed would continue without end.
    pub fn record_lost_peer(&mut self, address: &PeerAddress) {
        self.lost_seed_count += usize::from(self.book.is_seed(address));
    }

    /// Returns what a dial of a seed, or else of a discovered address, must differ from.
    fn list_conflicts(&self, is_seed: bool, peers: &[Arc<Peer>]) -> Conflicts {
        let connections = peers.iter().filter_map(|peer| {
            Some((peer.address.as_ref()?, NetworkGroup::from_ip_address(peer.socket_address.ip())))
        });
        // A gossiped address that pairs a seed's key with a silent host must not block that seed.
        let dials = self.dials.keys().filter(|address| !is_seed || self.book.is_seed(address));
        let mut conflicts = Conflicts::default();
        for (address, group) in connections.chain(dials.map(|address| (address, get_network_group(address))))
        {
            match self.book.has_own_key(address) {
                true => conflicts.replicas.push(address.clone()),
                false => conflicts.keys.push(address.key),
            }
            conflicts.groups.extend(group.filter(|_| !is_seed));
        }
        conflicts
    }

    fn count_seeds<'a>(&self, addresses: impl IntoIterator<Item = &'a PeerAddress>) -> usize {
        addresses.into_iter().filter(|address| self.book.is_seed(address)).count()
    }

    /// Returns the member of `peers` that must make room for `new_peer`, if any.
    pub fn select_eviction<'a>(
        &self,
        peers: &'a [Arc<Peer>],
        new_peer: &Peer,
        tip_work: Work,
    ) -> Option<&'a Arc<Peer>> {
        let rivals: Vec<_> =
            peers.iter().filter(|peer| peer.is_outbound() == new_peer.is_outbound()).collect();
        if let Some(address) = &new_peer.address {
            let duplicate = rivals.iter().find(|peer| {
                peer.address.as_ref().is_some_and(|other| self.book.is_same_peer(address, other))
            });
            if duplicate.is_some()
                || rivals.len() < self.config.outbound_limit
                || self.requested_keys.contains(&address.key)
            {
                return duplicate.copied();
            }
            self.select_outbound_eviction(rivals, Some(address), tip_work)
        } else if rivals.len() >= self.config.inbound_limit {
            // The older half of every source keeps its slots, and any new peer gets one.
            let mut group =
                select_largest_group(rivals.into_iter().map(|peer| (peer.socket_address.ip().into(), peer)));
            group.sort_by_key(|peer| peer.id);
            group[group.len() / 2..].choose(&mut rand::rng()).copied()
        } else {
            None
        }
    }

    /// Returns an outbound member of `peers` that exceeds the limit. A requested peer does not count while it claims more work.
    pub fn select_surplus_peer<'a>(&self, peers: &'a [Arc<Peer>], tip_work: Work) -> Option<&'a Arc<Peer>> {
        let is_requested = |peer: &Peer| peer.get_key().is_some_and(|key| self.requested_keys.contains(&key));
        let rivals = Vec::from_iter(peers.iter().filter(|peer| {
            peer.is_outbound() && !(is_requested(peer) && peer.announcement.borrow().tip.work > tip_work)
        }));
        (rivals.len() > self.config.outbound_limit)
            .then(|| self.select_outbound_eviction(rivals, None, tip_work))?
    }

    /// Returns one of the least protected `rivals`, beside which the node may have connected to `new_address`.
    fn select_outbound_eviction<'a>(
        &self,
        rivals: Vec<&'a Arc<Peer>>,
        new_address: Option<&PeerAddress>,
        tip_work: Work,
    ) -> Option<&'a Arc<Peer>> {
        let seed_count =
            self.count_seeds(rivals.iter().filter_map(|peer| peer.address.as_ref()).chain(new_address));
        let get_protection = |peer: &Peer| {
            let is_reserved =
                seed_count * 2 <= self.config.outbound_limit && self.count_seeds(&peer.address) > 0;
            (is_reserved, peer.announcement.borrow().tip.work > tip_work, peer.is_leader.load(Relaxed))
        };
        let least_protection = rivals.iter().map(|peer| get_protection(peer)).min()?;
        rivals.into_iter().filter(|peer| get_protection(peer) == least_protection).choose(&mut rand::rng())
    }

    /// Bans the key of an outbound peer or the IP address of an inbound peer. Loopback is exempt,
    /// because all nodes of one machine share it.
    pub fn ban_peer(&mut self, address: Option<&PeerAddress>, ip_address: Option<IpAddr>, now: Instant) {
        let inbound_identity =
            ip_address.filter(|ip_address| !ip_address.is_loopback()).map(Identity::Inbound);
        self.bans.0.retain(|_, deadline| *deadline > now);
        if let Some(identity) = address.map(|address| Identity::Outbound(address.key)).or(inbound_identity)
            && (self.bans.0.len() < MAXIMUM_BAN_COUNT
                || address.is_some_and(|address| self.book.is_seed(address)))
        {
            self.bans.0.insert(identity, now + BAN_DURATION);
        }
    }

    pub fn accepts_inbound(&self, ip_address: IpAddr, now: Instant) -> bool {
        self.config.inbound_limit > 0 && !self.bans.contains(Identity::Inbound(ip_address), now)
    }
}

fn draw_rotation_delay(config: &PeerConfig) -> Duration {
    config.rotation_interval.mul_f64(rand::random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, MemoryChain, Parameters};

    use super::*;
    use crate::peer::protocol::GossipAddress;

    /// Returns a selector with seeds 1 to `seed_count`, and `discovered_ips` under other keys.
    fn create_selector(seed_count: u8, discovered_ips: impl Iterator<Item = [u8; 4]>) -> PeerSelector {
        let create_seed = |index| PeerAddress::new(PublicKey([index; 32]), ([20, index, 0, 1], 1).into());
        let mut book =
            AddressBook::new(PublicKey([0; 32]), &Vec::from_iter((1..=seed_count).map(create_seed)));
        for (index, ip) in (100..).zip(discovered_ips) {
            let gossip = GossipAddress { key: PublicKey([index; 32]), socket_address: (ip, 1).into() };
            book.insert_discovered(gossip, [21, 0, 0, 1].into());
        }
        PeerSelector::new(PeerConfig::default(), book, Instant::now())
    }

    fn begin_dials(selector: &mut PeerSelector, now: Instant) -> Vec<PeerAddress> {
        std::iter::from_fn(|| selector.begin_dial(&[], now)).collect()
    }

    fn create_peer(id: u64, ip: [u8; 4], address: Option<PeerAddress>) -> Arc<Peer> {
        let chain = MemoryChain::new(Consensus::new(Parameters::default()).unwrap());
        let announcement = Announcement::read(&chain, SyncStatus::Ready).unwrap();
        Peer::new(id, (ip, 1).into(), address, announcement, Duration::ZERO).0
    }

    #[test]
    fn seeds_get_half_of_the_slots_and_a_lost_seed_is_replaced_with_a_discovered_peer() {
        let now = Instant::now();
        let mut selector = create_selector(10, (0..100).map(|index| [30, index, 0, 1]));
        let addresses = begin_dials(&mut selector, now);
        assert_eq!((addresses.len(), selector.count_seeds(&addresses)), (8, 4));
        selector.dials.remove(&addresses[0]);
        selector.record_lost_peer(&addresses[0]);
        let replacements = begin_dials(&mut selector, now);
        assert_eq!((replacements.len(), selector.count_seeds(&replacements)), (1, 0));
    }

    #[test]
    fn node_with_an_old_tip_and_no_seed_probes_one_each_second_and_keeps_only_one_with_other_work() {
        let create_discovered_peer = |index: u8| {
            let ip = [30, index, 0, 1];
            create_peer(
                index.into(),
                ip,
                Some(PeerAddress::new(PublicKey([100 + index; 32]), (ip, 1).into())),
            )
        };
        let peers = Vec::from_iter((0..8).map(create_discovered_peer));
        let announcement = peers[0].announcement.borrow().clone();
        let (start, mut selector) = (Instant::now(), create_selector(1, std::iter::empty()));
        assert_eq!(selector.begin_dial(&peers, start + MAXIMUM_SEED_BACKOFF), None);
        for (seconds, lead) in [(2, 0), (3, 1)] {
            let now = start + Duration::from_secs(seconds);
            selector.old_tip_work = Some(announcement.tip.work + lead);
            let seed = selector.begin_dial(&peers, now).unwrap();
            assert_eq!(selector.probed_address.as_ref(), Some(&seed));
            assert_eq!(selector.finish_dial(&seed, Some(&announcement), &peers, u64::MAX), lead > 0);
            assert_eq!(selector.begin_dial(&peers, now + MAXIMUM_SEED_BACKOFF / 2), None);
        }
    }

    #[test]
    fn next_dial_is_due_when_the_pending_dials_become_slow_or_a_backoff_ends() {
        let (mut selector, now) = (create_selector(9, std::iter::empty()), Instant::now());
        let first_seed = begin_dials(&mut selector, now).remove(0);
        let deadline = selector.take_dial_deadline(now).unwrap();
        assert_eq!((deadline, begin_dials(&mut selector, deadline).len()), (now + SLOW_DIAL_DURATION, 1));
        selector.dials.remove(&first_seed);
        selector.book.record_disconnection(&first_seed, false, deadline);
        assert_eq!(begin_dials(&mut selector, deadline), []);
        let retry_time = selector.take_dial_deadline(deadline).unwrap();
        assert_eq!(retry_time - deadline, Duration::from_millis(100));
        assert_eq!(begin_dials(&mut selector, retry_time), [first_seed]);
    }

    #[test]
    fn one_network_group_gets_one_outbound_slot() {
        let mut selector = create_selector(1, (0..100).map(|index| [30, 0, index, 1]));
        assert_eq!(begin_dials(&mut selector, Instant::now()).len(), 2);
    }

    #[test]
    fn requested_peers_exceed_the_outbound_limit_only_while_they_claim_more_work() {
        let (mut selector, mut peers) = (create_selector(0, std::iter::empty()), Vec::new());
        for index in 1..=29 {
            let address = PeerAddress::new(PublicKey([index; 32]), ([30, index, 0, 1], 1).into());
            assert!(index <= 8 || selector.begin_requested_dial(&address, &peers, Instant::now()));
            peers.push(create_peer(index.into(), [30, index, 0, 1], Some(address)));
        }
        peers.iter().for_each(|peer| peer.announcement.send_modify(|claim| claim.tip.work = 2));
        assert!(selector.select_surplus_peer(&peers, 1).is_none());
        while let Some(id) = selector.select_surplus_peer(&peers, 2).map(|peer| peer.id) {
            peers.retain(|peer| peer.id != id);
        }
        assert_eq!(peers.len(), 8);
    }

    #[test]
    fn bans_expire_and_exempt_loopback() {
        let (mut selector, now) = (create_selector(1, std::iter::empty()), Instant::now());
        let seed = selector.book.choose_address(true, now, Duration::ZERO, |_| true).unwrap();
        let (public_ip, loopback_ip) = ([30, 0, 0, 1].into(), [127, 0, 0, 1].into());
        selector.ban_peer(Some(&seed), None, now);
        selector.ban_peer(None, Some(public_ip), now);
        selector.ban_peer(None, Some(loopback_ip), now);
        assert!(selector.accepts_inbound(loopback_ip, now) && !selector.accepts_inbound(public_ip, now));
        assert_eq!(begin_dials(&mut selector, now), []);
        assert!(selector.accepts_inbound(public_ip, now + BAN_DURATION));
        assert_eq!(begin_dials(&mut selector, now + BAN_DURATION), [seed]);
    }

    #[test]
    fn inbound_flood_from_one_network_group_evicts_only_its_own_connections() {
        let selector = create_selector(0, std::iter::empty());
        let mut peers =
            Vec::from_iter((0..62).map(|index| create_peer(index.into(), [30, 0, index, 1], None)));
        peers.extend([create_peer(62, [31, 0, 0, 1], None), create_peer(63, [32, 0, 0, 1], None)]);
        let new_peer = create_peer(64, [30, 0, 64, 1], None);
        assert!(selector.select_eviction(&peers[1..], &new_peer, 0).is_none());
        for _ in 0..200 {
            assert!((31..62).contains(&selector.select_eviction(&peers, &new_peer, 0).unwrap().id));
        }
    }
}
