//! The draw.

use std::collections::{BTreeMap, HashSet};

use rand::{Rng, seq::SliceRandom};
use superblock_wire::{Host, NetworkGroup, PeerAddress, PublicKey};

#[derive(PartialEq, Eq, Hash)]
enum PeerGroup<'a> {
    Prefix(NetworkGroup),
    /// A resolver's answers are not trusted, so they have no say in the draw.
    Name(&'a str),
}

fn find_group(peer: &PeerAddress) -> Option<PeerGroup<'_>> {
    match &peer.host {
        Host::Ip(ip_address) => NetworkGroup::from_ip_address(*ip_address).map(PeerGroup::Prefix),
        Host::Name(name) => Some(PeerGroup::Name(name)),
    }
}

/// Returns every distinct address of `list`, with the keys and each key's replicas in random order.
///
/// A peer in the network group of an earlier one follows those that are not, and a peer for which
/// `is_avoided` holds comes last. No peer is left out, so neither rule can shrink a quorum.
pub(crate) fn draw_peers(
    list: &[PeerAddress],
    is_avoided: impl Fn(&PublicKey) -> bool,
    generator: &mut impl Rng,
) -> Vec<PeerAddress> {
    let mut replicas_by_key = BTreeMap::<PublicKey, Vec<&PeerAddress>>::new();
    for address in list {
        let replicas = replicas_by_key.entry(address.key).or_default();
        if replicas.iter().all(|other| (&other.host, other.port) != (&address.host, address.port)) {
            replicas.push(address);
        }
    }
    let mut peers: Vec<_> = replicas_by_key.into_values().collect();
    peers.shuffle(generator);
    peers.iter_mut().for_each(|replicas| replicas.shuffle(generator));
    let mut groups = HashSet::new();
    let ranked = peers.into_iter().map(|replicas| match is_avoided(&replicas[0].key) {
        true => (2, replicas),
        false => (u8::from(find_group(replicas[0]).is_some_and(|group| !groups.insert(group))), replicas),
    });
    let mut ranked: Vec<_> = ranked.collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().flat_map(|(_, replicas)| replicas).cloned().collect()
}
