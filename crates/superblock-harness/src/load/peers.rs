//! The nodes of a load, and the draw of one sync's peers.

use std::{collections::HashMap, net::ToSocketAddrs, sync::Arc, time::Duration};

use anyhow::Context;
use rand::Rng;
use superblock_client_core::sync::SyncOptions;
use superblock_wire::{
    Host, PeerAddress, Roles,
    relay::{KeyPrefix, shorten_key},
};

use super::ClientGroup;

/// The most peers that one sync is offered, replacements included.
const CANDIDATE_LIMIT: usize = 96;

/// One machine of the address book. Those with one key are replicas, and the first sets their weight.
#[derive(Clone, Debug)]
pub struct LoadPeer {
    /// The node's key and address.
    pub address: PeerAddress,
    /// The relative probability that a client draws it first.
    pub weight: f64,
    /// Added to the round trip of every connection to it.
    pub extra_delay: Duration,
    /// Used only by [`ClientGroup::honest_peer_count`].
    pub is_honest: bool,
}

impl LoadPeer {
    /// Returns an honest peer whose popularity follows Zipf's law. The most popular has `rank` 0.
    pub fn new(address: PeerAddress, rank: usize, zipf_exponent: f64) -> Self {
        let weight = (rank as f64 + 1.0).powf(-zipf_exponent);
        Self { address, weight, extra_delay: Duration::ZERO, is_honest: true }
    }

    /// Returns honest peers that are ranked by the first occurrence of their key in `addresses`.
    pub fn list_by_rank(addresses: &[PeerAddress], zipf_exponent: f64) -> Vec<Self> {
        let mut ranks = HashMap::new();
        let create_peer = |address: &PeerAddress| {
            let next_rank = ranks.len();
            Self::new(address.clone(), *ranks.entry(address.key).or_insert(next_rank), zipf_exponent)
        };
        addresses.iter().map(create_peer).collect()
    }
}

/// The peers of a load. A peer's index is that of its first machine.
pub(super) struct AddressBook {
    machines: Vec<LoadPeer>,
    /// By index, the peer's machines with their IP addresses. It is empty for any other machine.
    replicas: Vec<Vec<PeerAddress>>,
    /// Each key's index.
    indexes: foldhash::HashMap<KeyPrefix, usize>,
    /// The monitors and entries, with their IP addresses.
    pub roles: Roles,
    /// The first machine of each monitor.
    pub monitors: Vec<PeerAddress>,
    /// The extra delays that are not zero.
    pub extra_delays: Arc<HashMap<PeerAddress, Duration>>,
}

/// Returns `address` with the first IP address of its host, of IPv4 if it has one.
fn resolve_address(address: &PeerAddress) -> anyhow::Result<PeerAddress> {
    let Host::Name(name) = &address.host else { return Ok(address.clone()) };
    let context = || format!("cannot resolve {name}");
    let resolved = (name.as_str(), address.port).to_socket_addrs().with_context(context)?;
    let first = resolved.min_by_key(|resolved| resolved.is_ipv6()).with_context(context)?;
    Ok(PeerAddress { host: Host::Ip(first.ip()), ..address.clone() })
}

impl AddressBook {
    /// Resolves each host name, once for the whole load.
    pub(super) fn new(mut machines: Vec<LoadPeer>, roles: &Roles) -> anyhow::Result<Self> {
        let (mut indexes, mut extra_delays) = (foldhash::HashMap::default(), HashMap::new());
        for machine in machines.iter().filter(|machine| !machine.extra_delay.is_zero()) {
            extra_delays.insert(resolve_address(&machine.address)?, machine.extra_delay);
        }
        let resolve_all =
            |addresses: &[PeerAddress]| addresses.iter().map(resolve_address).collect::<Result<Vec<_>, _>>();
        let entry_keys = roles.list_entry_keys();
        let mut entries = roles.entries.clone();
        for entry in &mut entries {
            entry.node = resolve_address(&entry.node)?;
        }
        let roles = Roles { monitors: resolve_all(&roles.monitors)?, entries };
        machines.retain(|machine| {
            let key = machine.address.key;
            roles.monitors.iter().all(|monitor| monitor.key != key) && !entry_keys.contains(&key)
        });
        let mut monitors = roles.monitors.clone();
        monitors.sort_by_key(|monitor| monitor.key);
        monitors.dedup_by_key(|monitor| monitor.key);
        let mut replicas = vec![Vec::new(); machines.len()];
        for (index, machine) in machines.iter().enumerate() {
            let address = resolve_address(&machine.address)?;
            replicas[*indexes.entry(shorten_key(&address.key)).or_insert(index)].push(address);
        }
        Ok(Self { machines, replicas, indexes, roles, monitors, extra_delays: Arc::new(extra_delays) })
    }

    /// Returns the peers' machines by index, as they were listed.
    pub(super) fn list_addresses(&self) -> Vec<PeerAddress> {
        self.machines.iter().map(|machine| machine.address.clone()).collect()
    }

    /// Returns the index of the peer whose key starts with `prefix`.
    pub(super) fn find_index(&self, prefix: &KeyPrefix) -> Option<usize> {
        self.indexes.get(prefix).copied()
    }

    /// Returns the machines of the peer with `index`.
    pub(super) fn get_replicas(&self, index: usize) -> &[PeerAddress] {
        &self.replicas[index]
    }

    /// Returns the indexes of peers, drawn by weight without replacement.
    pub(super) fn draw_candidates(&self, group: &ClientGroup, random: &mut impl Rng) -> Vec<usize> {
        let peers = &self.machines;
        let is_listed = |index: &usize| group.peers.as_ref().is_none_or(|list| list.contains(index));
        let indexes = (0..peers.len()).filter(|index| !self.replicas[*index].is_empty()).filter(is_listed);
        // Exponential variates in ascending order are successive weighted draws.
        let mut draws: Vec<_> = indexes
            .map(|index| (-(1.0 - random.random::<f64>()).ln() / peers[index].weight, index))
            .collect();
        draws.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        let mut candidates: Vec<_> = draws.into_iter().map(|(_, index)| index).collect();
        if let Some(honest_count) = group.honest_peer_count {
            let mut quotas = [SyncOptions::default().peer_count.saturating_sub(honest_count), honest_count];
            let (first, rest): (Vec<_>, Vec<_>) = candidates.iter().partition(|index| {
                let quota = &mut quotas[usize::from(peers[**index].is_honest)];
                quota.checked_sub(1).map(|remaining| *quota = remaining).is_some()
            });
            candidates = [first, rest].concat();
        }
        candidates.truncate(CANDIDATE_LIMIT);
        candidates
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;
    use superblock_wire::PublicKey;

    use super::*;

    /// Returns 1,000 draws from 20 peers, of which the first 13 are honest. Each has a replica.
    fn draw_many(group: &ClientGroup) -> Vec<Vec<usize>> {
        let create_peer = |port: u16| {
            let rank = usize::from(port % 20);
            let address = PeerAddress::new(PublicKey([rank as u8; 32]), ([127, 0, 0, 1], port).into());
            LoadPeer { is_honest: rank < 13, ..LoadPeer::new(address, rank, 1.0) }
        };
        let address_book = AddressBook::new((0..40).map(create_peer).collect(), &Roles::default()).unwrap();
        assert_eq!(
            address_book.get_replicas(3).iter().map(|replica| replica.port).collect::<Vec<_>>(),
            [3, 23]
        );
        let mut random = Pcg64Mcg::seed_from_u64(1);
        (0..1000).map(|_| address_book.draw_candidates(group, &mut random)).collect()
    }

    #[test]
    fn first_peer_follows_zipf_law() {
        let draws = draw_many(&ClientGroup::default());
        let count_first = |index| draws.iter().filter(|draw| draw[0] == index).count();
        // The 20th harmonic number is 3.6, so the expected counts are 278 and 14.
        assert!((235..320).contains(&count_first(0)) && (3..28).contains(&count_first(19)));
    }

    #[test]
    fn forced_peer_sets_hold() {
        for draw in draw_many(&ClientGroup { honest_peer_count: Some(1), ..ClientGroup::default() }) {
            assert_eq!((draw[..8].iter().filter(|index| **index < 13).count(), draw.len()), (1, 20));
        }
        for mut draw in draw_many(&ClientGroup { peers: Some(vec![3, 17]), ..ClientGroup::default() }) {
            draw.sort_unstable();
            assert_eq!(draw, [3, 17]);
        }
    }
}
