//! The addresses that a node can dial, with their backoff.
//!
//! Neither the cost of a choice nor the rate of retries depends on the number of addresses. See `journal/large-lists.md`.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rand::seq::{IteratorRandom, SliceRandom};
use superblock_wire::{PeerAddress, PublicKey};
use tokio::time::Instant;

use super::{
    network_group::NetworkGroup,
    protocol::{GossipAddress, MAXIMUM_ADDRESS_COUNT},
};
use crate::token_bucket::TokenBucket;

/// The limit on discovered addresses.
const CAPACITY: usize = 1024;
/// The consecutive failures after which a discovered address is removed.
const MAXIMUM_FAILURE_COUNT: u32 = 8;
/// The limit on the addresses that the inbound peers of one public network group advertise as their own,
/// and the age at which a further one replaces such an address.
const ADVERTISED_LIMIT: usize = 4;
const ADVERTISED_LIFETIME: Duration = Duration::from_secs(60);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
/// The addresses of one queue that one choice examines.
const MAXIMUM_SCAN_LENGTH: usize = 64;
/// Failed seeds get 32 dials per second in total, and so do failed discovered addresses.
const RETRY_INTERVAL: Duration = Duration::from_micros(31_250);
const RETRY_BURST_COUNT: u32 = 128;
/// The retries that share one wake-up at that rate.
const RETRY_BATCH_LENGTH: u32 = 8;

#[derive(Default)]
struct Entry {
    /// Who supplied a discovered address; `None` for a seed.
    source: Option<Source>,
    /// When an inbound peer advertised the address.
    advertisement_time: Option<Instant>,
    failure_count: u32,
    last_failure_time: Option<Instant>,
}

/// Who supplied an address: the network group of a public peer, the IP address of another peer, or the node's own files.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Source {
    Public(NetworkGroup),
    Private(IpAddr),
    Known,
}

impl From<IpAddr> for Source {
    fn from(ip_address: IpAddr) -> Self {
        NetworkGroup::from_ip_address(ip_address).map_or(Self::Private(ip_address), Self::Public)
    }
}

/// Returns the elements of the most frequent key.
pub(super) fn select_largest_group<T>(elements: impl Iterator<Item = (Source, T)>) -> Vec<T> {
    let mut groups: HashMap<Source, Vec<T>> = HashMap::new();
    elements.for_each(|(source, element)| groups.entry(source).or_default().push(element));
    groups.into_values().max_by_key(Vec::len).unwrap_or_default()
}

/// Addresses in random order. One that has been examined moves to the back.
type AddressQueue = VecDeque<PeerAddress>;

fn insert_at_random_index(queue: &mut AddressQueue, address: PeerAddress) {
    queue.push_back(address);
    queue.swap(rand::random_range(..queue.len()), queue.len() - 1);
}

/// Seeds, which no failure removes, and discovered addresses.
pub(super) struct AddressBook {
    pub own_key: PublicKey,
    entries: HashMap<PeerAddress, Entry>,
    /// These two partition the keys of `entries`. No queue of a source is empty.
    seeds: AddressQueue,
    sources: HashMap<Source, AddressQueue>,
    /// For discovered addresses and for seeds.
    retry_limits: [TokenBucket; 2],
    /// The earliest time at which an address that a choice has skipped may be dialed.
    pub retry_time: Option<Instant>,
}

impl AddressBook {
    pub fn new(own_key: PublicKey, seeds: &[PeerAddress]) -> Self {
        let mut book = Self {
            own_key,
            entries: HashMap::new(),
            seeds: AddressQueue::new(),
            sources: HashMap::new(),
            retry_limits: [TokenBucket::new(RETRY_INTERVAL, RETRY_BURST_COUNT); 2],
            retry_time: None,
        };
        book.replace_seeds(seeds);
        book
    }

    /// Forgets the previous seeds.
    pub fn replace_seeds(&mut self, seeds: &[PeerAddress]) {
        self.entries.retain(|_, entry| entry.source.is_some());
        self.seeds.clear();
        for seed in seeds {
            self.remove_discovered(seed);
            if self.entries.insert(seed.clone(), Entry::default()).is_none() {
                insert_at_random_index(&mut self.seeds, seed.clone());
            }
        }
    }

    pub fn list_seeds(&self) -> impl Iterator<Item = &PeerAddress> {
        self.seeds.iter()
    }

    /// Returns whether two addresses are one peer. Each machine with this node's key is a peer of its own,
    /// or two stale replicas would hear only each other.
    pub fn is_same_peer(&self, address: &PeerAddress, other: &PeerAddress) -> bool {
        address.key == other.key && (address.key != self.own_key || address == other)
    }

    /// Returns whether `address` has this node's key and a name, which may lead to several replicas.
    pub fn is_replica_name(&self, address: &PeerAddress) -> bool {
        address.key == self.own_key && address.to_socket_address().is_none()
    }

    pub fn has_own_key(&self, address: &PeerAddress) -> bool {
        address.key == self.own_key
    }

    pub fn is_seed(&self, address: &PeerAddress) -> bool {
        self.entries.get(address).is_some_and(|entry| entry.source.is_none())
    }

    /// Adds an address from the peer at `source_ip`.
    pub fn insert_discovered(&mut self, gossip: GossipAddress, source_ip: IpAddr) {
        if is_usable_by(gossip.socket_address, source_ip) {
            self.insert_entry(PeerAddress::new(gossip.key, gossip.socket_address), source_ip.into(), None);
        }
    }

    /// Adds the address that the inbound peer at `source_ip` states as its own.
    pub fn insert_advertised(&mut self, gossip: GossipAddress, source_ip: IpAddr, now: Instant) {
        let (address, source) =
            (PeerAddress::new(gossip.key, gossip.socket_address), Source::from(source_ip));
        if self.entries.contains_key(&address) || !is_usable_by(gossip.socket_address, source_ip) {
            return;
        }
        let addresses = self.sources.get(&source).into_iter().flatten();
        let mut rivals = Vec::from_iter(
            addresses.filter_map(|address| Some((self.entries[address].advertisement_time?, address))),
        );
        if rivals.len() >= ADVERTISED_LIMIT && matches!(source, Source::Public(_)) {
            rivals.sort();
            let (oldest_time, oldest_address) = (rivals[0].0, rivals[0].1.clone());
            if now < oldest_time + ADVERTISED_LIFETIME {
                return;
            }
            self.remove_discovered(&oldest_address);
        }
        self.insert_entry(address, source, Some(now));
    }

    /// Adds listed or remembered `peers`. Failures remove them like other discovered addresses.
    pub fn insert_known(&mut self, peers: &[PeerAddress]) {
        for peer in peers {
            self.insert_entry(peer.clone().remove_signing_key(), Source::Known, None);
        }
    }

    /// Returns whether there are seeds, and the last attempt or connection of each has failed.
    pub fn have_all_seeds_failed(&self) -> bool {
        !self.seeds.is_empty() && self.seeds.iter().all(|seed| self.entries[seed].failure_count > 0)
    }

    /// A full book evicts from its largest source, so one source cannot displace the others' addresses.
    fn insert_entry(&mut self, address: PeerAddress, source: Source, advertisement_time: Option<Instant>) {
        if address.key == self.own_key || self.entries.contains_key(&address) {
            return;
        }
        if self.entries.len() >= self.seeds.len() + CAPACITY {
            let largest_queue = self.sources.values().max_by_key(|queue| queue.len());
            let evicted = largest_queue.and_then(|queue| queue.iter().choose(&mut rand::rng())).cloned();
            self.remove_discovered(&evicted.expect("a full book holds discovered addresses"));
        }
        insert_at_random_index(self.sources.entry(source).or_default(), address.clone());
        self.entries.insert(address, Entry { source: Some(source), advertisement_time, ..Entry::default() });
    }

    /// Does nothing if `address` is a seed or unknown.
    fn remove_discovered(&mut self, address: &PeerAddress) {
        let Some(source) = self.entries.get(address).and_then(|entry| entry.source) else { return };
        self.entries.remove(address);
        let queue = self.sources.entry(source).or_default();
        queue.retain(|other| other != address);
        if queue.is_empty() {
            self.sources.remove(&source);
        }
    }

    /// Returns random addresses without recent failures that the peer at `receiver_ip` can use, with one of each source
    /// before the second of any. Each seed is a source.
    pub fn sample_addresses(&self, receiver_ip: IpAddr) -> Vec<GossipAddress> {
        let rng = &mut rand::rng();
        let seed_indexes =
            rand::seq::index::sample(rng, self.seeds.len(), self.seeds.len().min(4 * MAXIMUM_ADDRESS_COUNT));
        let mut groups = Vec::from_iter(
            (seed_indexes.iter().map(|index| vec![&self.seeds[index]]))
                .chain(self.sources.values().map(Vec::from_iter)),
        );
        groups.shuffle(rng);
        let (mut groups, mut sample) = (VecDeque::from(groups), Vec::new());
        while sample.len() < MAXIMUM_ADDRESS_COUNT
            && let Some(mut group) = groups.pop_front()
        {
            while !group.is_empty() {
                let address = group.swap_remove(rand::random_range(..group.len()));
                if let Some(socket_address) = address.to_socket_address()
                    && self.entries[address].failure_count < MAXIMUM_FAILURE_COUNT / 2
                    && is_usable_by(socket_address, receiver_ip)
                {
                    sample.push(GossipAddress { key: address.key, socket_address });
                    groups.push_back(group);
                    break;
                }
            }
        }
        sample
    }

    /// Returns the next seed, or the next address of a random source, that `is_eligible` and whose backoff,
    /// capped at `maximum_backoff`, has passed. A failed address at the front of a queue blocks it until the retry limit permits a dial.
    pub fn choose_address(
        &mut self,
        is_seed: bool,
        now: Instant,
        maximum_backoff: Duration,
        is_eligible: impl Fn(&PeerAddress) -> bool,
    ) -> Option<PeerAddress> {
        let (entries, retry_limit) = (&self.entries, &mut self.retry_limits[usize::from(is_seed)]);
        let mut record_retry =
            |time: Instant| self.retry_time = self.retry_time.into_iter().chain([time]).min();
        let mut take_address = |queue: &mut AddressQueue| {
            for _ in 0..queue.len().min(MAXIMUM_SCAN_LENGTH) {
                let entry = &entries[&queue[0]];
                let backoff = (INITIAL_BACKOFF * (1 << entry.failure_count.min(16))).min(maximum_backoff);
                let retry_time =
                    entry.last_failure_time.map(|time| time + backoff).filter(|time| now < *time);
                retry_time.map(&mut record_retry);
                let is_chosen = retry_time.is_none() && is_eligible(&queue[0]);
                if is_chosen && entry.failure_count > 0 && !retry_limit.take_token(now) {
                    record_retry(now + RETRY_BATCH_LENGTH * RETRY_INTERVAL);
                    return None;
                }
                queue.rotate_left(1);
                if is_chosen {
                    return queue.back().cloned();
                }
            }
            None
        };
        if is_seed {
            return take_address(&mut self.seeds);
        }
        let mut queues = Vec::from_iter(self.sources.values_mut());
        queues.shuffle(&mut rand::rng());
        queues.into_iter().find_map(take_address)
    }

    /// Starts the backoff of `address` at `time`.
    pub fn postpone_dial(&mut self, address: &PeerAddress, time: Instant) {
        self.entries.entry(address.clone()).and_modify(|entry| entry.last_failure_time = Some(time));
    }

    /// Records the end of a connection or of an attempt. `was_stable` resets the backoff. Returns the
    /// number of consecutive failures.
    pub fn record_disconnection(&mut self, address: &PeerAddress, was_stable: bool, now: Instant) -> u32 {
        let Some(entry) = self.entries.get_mut(address) else { return 0 };
        entry.failure_count = if was_stable { 0 } else { entry.failure_count.saturating_add(1) };
        entry.last_failure_time = Some(now);
        let failure_count = entry.failure_count;
        if failure_count >= MAXIMUM_FAILURE_COUNT {
            self.remove_discovered(address);
        }
        failure_count
    }
}

/// Returns whether `address` may be exchanged with the peer at `peer_ip`. A public peer cannot
/// direct a node to a private or reserved address, and only a peer on this host can direct it to loopback.
pub(super) fn is_usable_by(address: SocketAddr, peer_ip: IpAddr) -> bool {
    let ip_address = address.ip().to_canonical();
    let is_public = |ip_address| NetworkGroup::from_ip_address(ip_address).is_some();
    let is_private = match ip_address {
        IpAddr::V4(ip_address) => ip_address.is_private(),
        IpAddr::V6(ip_address) => ip_address.is_unique_local(),
    };
    address.port() != 0
        && !ip_address.is_multicast()
        && !ip_address.is_unspecified()
        && (is_global(ip_address)
            || (is_public(ip_address) && !is_global(peer_ip))
            || (is_private && !is_public(peer_ip))
            || (ip_address.is_loopback() && peer_ip.to_canonical().is_loopback()))
}

/// Returns whether the internet routes `ip_address`. Sites use the reserved ranges like private ones.
fn is_global(ip_address: IpAddr) -> bool {
    let is_documentation = matches!(ip_address.to_canonical(), IpAddr::V4(ip) if ip.is_documentation() || ip.octets()[..3] == [192, 0, 0]);
    !is_documentation
        && match NetworkGroup::from_ip_address(ip_address) {
            Some(NetworkGroup::Ipv4(prefix)) => {
                !matches!(prefix, [0 | 224.., _] | [100, 64..=127] | [198, 18 | 19])
            }
            Some(NetworkGroup::Ipv6(prefix)) => {
                matches!(prefix, [0x2000..=0x3ffe, _]) && prefix != [0x2001, 0xdb8]
            }
            None => false,
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_gossip(index: u32, socket_address: &str) -> GossipAddress {
        let mut key = PublicKey([1; 32]);
        key.0[..4].copy_from_slice(&index.to_be_bytes());
        GossipAddress { key, socket_address: socket_address.parse().unwrap() }
    }

    /// Returns a book whose `count` addresses are seeds, or else known peers.
    fn create_large_book(count: u32, is_seed: bool) -> AddressBook {
        let gossips = (0..count).map(|index| create_gossip(index, "23.0.0.1:1"));
        let addresses =
            Vec::from_iter(gossips.map(|gossip| PeerAddress::new(gossip.key, gossip.socket_address)));
        let mut book = AddressBook::new(PublicKey([0; 32]), if is_seed { &addresses } else { &[] });
        book.insert_known(&addresses);
        book
    }

    #[test]
    fn choice_examines_a_bounded_number_of_addresses() {
        for (is_seed, is_eligible) in [(true, true), (true, false), (false, true), (false, false)] {
            let (mut book, call_count) = (create_large_book(1000, is_seed), std::cell::Cell::new(0));
            let address = book.choose_address(is_seed, Instant::now(), Duration::ZERO, |_| {
                call_count.set(call_count.get() + 1);
                is_eligible
            });
            assert_eq!(
                (address.is_some(), call_count.get()),
                (is_eligible, if is_eligible { 1 } else { 64 })
            );
        }
    }

    #[test]
    fn refusing_addresses_get_one_immediate_dial_and_then_share_32_per_second() {
        for is_seed in [true, false] {
            let (mut book, start_time) = (create_large_book(1000, is_seed), Instant::now());
            let mut dial_addresses = |second| {
                let (now, mut addresses) = (start_time + Duration::from_secs(second), Vec::new());
                while let Some(address) = book.choose_address(is_seed, now, Duration::from_secs(1), |_| true)
                {
                    book.record_disconnection(&address, false, now);
                    addresses.push(address);
                }
                addresses
            };
            let rounds = Vec::from_iter((0..30).map(&mut dial_addresses));
            assert_eq!(Vec::from_iter(rounds[..4].iter().map(Vec::len)), [1000, 128, 32, 32]);
            assert_eq!(std::collections::HashSet::<_>::from_iter(rounds[1..].iter().flatten()).len(), 1000);
        }
    }

    #[test]
    fn one_source_cannot_displace_other_addresses() {
        let seed = PeerAddress::new(PublicKey([2; 32]), "20.0.0.1:1".parse().unwrap());
        let mut book = AddressBook::new(PublicKey([0; 32]), std::slice::from_ref(&seed));
        let honest = create_gossip(0, "21.0.0.1:1");
        book.insert_discovered(honest, "22.0.0.1".parse().unwrap());
        for index in 1..3000 {
            book.insert_discovered(create_gossip(index, "23.0.0.1:1"), [24, 0, 0, index as u8].into());
        }
        assert_eq!(book.entries.len(), CAPACITY + 1);
        assert!(book.is_seed(&seed));
        assert!(book.entries.contains_key(&PeerAddress::new(honest.key, honest.socket_address)));
    }

    #[test]
    fn one_source_cannot_fill_a_sample() {
        let seeds = Vec::from_iter(
            (2..11).map(|index| PeerAddress::new(PublicKey([index; 32]), ([20, index, 0, 1], 1).into())),
        );
        let mut book = AddressBook::new(PublicKey([0; 32]), &seeds);
        for index in 0..1000 {
            book.insert_discovered(create_gossip(index, "23.0.0.1:1"), [24, 0, 0, 1].into());
        }
        let sample = book.sample_addresses([25, 0, 0, 1].into());
        assert!(seeds.iter().all(|seed| sample.iter().any(|gossip| gossip.key == seed.key)));
    }

    #[test]
    fn inbound_peers_of_one_network_group_add_four_addresses_a_minute() {
        let (mut book, start_time) = (AddressBook::new(PublicKey([0; 32]), &[]), Instant::now());
        for (first_index, time) in [(0, start_time), (1000, start_time + ADVERTISED_LIFETIME)] {
            let gossips = Vec::from_iter(
                (first_index..first_index + 1000).map(|index| create_gossip(index, "23.0.0.1:1")),
            );
            gossips.iter().for_each(|gossip| book.insert_advertised(*gossip, [24, 0, 0, 1].into(), time));
            let sample = book.sample_addresses([25, 0, 0, 1].into());
            assert!(
                sample.len() == 4 && gossips[..4].iter().all(|gossip| sample.contains(gossip)),
                "{sample:?}"
            );
        }
    }

    #[test]
    fn peers_cannot_direct_a_node_to_a_narrower_network() {
        for (address, peer_ip, expected) in [
            ("20.0.0.1:1", "21.0.0.1", true),
            ("10.0.0.1:1", "21.0.0.1", false),
            ("10.0.0.1:1", "10.0.0.2", true),
            ("127.0.0.1:1", "10.0.0.2", false),
            ("[::ffff:127.0.0.1]:1", "21.0.0.1", false),
            ("127.0.0.1:1", "127.0.0.1", true),
            ("169.254.0.1:1", "10.0.0.2", false),
            ("0.0.0.0:1", "127.0.0.1", false),
            ("20.0.0.1:0", "21.0.0.1", false),
            ("100.64.0.1:1", "21.0.0.1", false),
            ("100.64.0.1:1", "100.64.0.2", true),
            ("10.0.0.1:1", "100.64.0.2", false),
            ("198.18.0.1:1", "21.0.0.1", false),
            ("240.0.0.1:1", "21.0.0.1", false),
            ("[64:ff9b::100.64.0.1]:1", "21.0.0.1", false),
            ("[fec0::1]:1", "21.0.0.1", false),
            ("[2a00::1]:1", "21.0.0.1", true),
        ] {
            assert_eq!(
                is_usable_by(address.parse().unwrap(), peer_ip.parse().unwrap()),
                expected,
                "{address}"
            );
        }
    }

    #[test]
    fn failures_delay_a_seed_and_remove_a_discovered_address() {
        let seed = PeerAddress::new(PublicKey([2; 32]), "20.0.0.1:1".parse().unwrap());
        let mut book = AddressBook::new(PublicKey([0; 32]), std::slice::from_ref(&seed));
        book.insert_discovered(create_gossip(0, "21.0.0.1:1"), "22.0.0.1".parse().unwrap());
        let (now, backoff) = (Instant::now(), Duration::from_secs(2));
        let discovered = book.choose_address(false, now, backoff, |_| true).unwrap();
        for _ in 0..40 {
            book.record_disconnection(&seed, false, now);
            book.record_disconnection(&discovered, false, now);
        }
        assert_eq!(book.choose_address(true, now + backoff / 2, backoff, |_| true), None);
        assert_eq!(book.retry_time, Some(now + backoff));
        assert_eq!(book.choose_address(true, now + backoff, backoff, |_| true), Some(seed));
        assert_eq!(book.choose_address(false, now + backoff, backoff, |_| true), None);
    }
}
