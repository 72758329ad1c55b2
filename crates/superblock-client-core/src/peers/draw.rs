//! The draw.

use litemap::LiteMap;
use rand::{Rng, seq::SliceRandom};
use superblock_wire::{PeerAddress, PublicKey};

/// Returns every distinct address of `list`, with the keys and each key's replicas in uniformly random order.
///
/// Nothing else may influence the order: hostile peers can choose their addresses and their behaviour.
pub fn draw_peers(list: &[PeerAddress], generator: &mut impl Rng) -> Vec<PeerAddress> {
    let mut replicas_by_key = LiteMap::<PublicKey, Vec<&PeerAddress>>::new();
    for address in list {
        let replicas = replicas_by_key.entry(address.key).or_default();
        if replicas.iter().all(|other| (&other.host, other.port) != (&address.host, address.port)) {
            replicas.push(address);
        }
    }
    let mut peers: Vec<_> = replicas_by_key.into_iter().map(|(_, replicas)| replicas).collect();
    peers.shuffle(generator);
    peers.iter_mut().for_each(|replicas| replicas.shuffle(generator));
    peers.into_iter().flatten().cloned().collect()
}
