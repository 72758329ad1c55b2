//! Chooses the peers of a sync, and remembers learned peers and wrong replies.

use std::{
    collections::{HashMap, HashSet},
    net::IpAddr,
};

use rand::{Rng, seq::SliceRandom};
use serde::{Deserialize, Serialize};
use superblock_wire::{Host, NetworkGroup, PeerAddress, PublicKey};

/// Half of a sync's 8 peers. The limit covers the replacements too.
const MAXIMUM_LEARNED_CANDIDATES: usize = 4;
const MAXIMUM_LEARNED_PEERS: usize = 32;
/// One reply adds at most this many peers, so one hostile node cannot fill the memory.
const MAXIMUM_PEERS_PER_REPLY: usize = 4;
const MAXIMUM_WRONG_REPLIES: usize = 64;
const DAY_SECONDS: u64 = 24 * 60 * 60;
const WRONG_REPLY_EXPIRY_SECONDS: u64 = 7 * DAY_SECONDS;

/// Candidates of one sync never share a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum PeerGroup {
    Prefix(NetworkGroup),
    /// A host name whose address is unknown.
    Name(String),
}

/// The addresses of the host names that have been resolved.
pub(crate) type ResolvedNames = HashMap<String, Vec<IpAddr>>;

fn find_group(peer: &PeerAddress, resolved_names: &ResolvedNames) -> Option<PeerGroup> {
    let ip_address = match &peer.host {
        Host::Ip(ip_address) => ip_address,
        Host::Name(name) => match resolved_names.get(name).and_then(|addresses| addresses.iter().min()) {
            Some(ip_address) => ip_address,
            None => return Some(PeerGroup::Name(name.clone())),
        },
    };
    NetworkGroup::from_ip_address(*ip_address).map(PeerGroup::Prefix)
}

/// Returns whether the client may connect to `peer` on the word of `source`. A host name could
/// track the wallet and hide its network group, and a private address could reach the wallet's own
/// network.
fn is_learnable(peer: &PeerAddress, source: &PeerAddress) -> bool {
    let Host::Ip(ip_address) = peer.host else { return false };
    let ip_address = ip_address.to_canonical();
    let is_link_local = match ip_address {
        IpAddr::V4(ip) => ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    if ip_address.is_unspecified() || ip_address.is_multicast() || is_link_local {
        return false;
    }
    NetworkGroup::from_ip_address(ip_address).is_some()
        || matches!(source.host, Host::Ip(source_ip)
            if NetworkGroup::from_ip_address(source_ip).is_none() && source_ip.is_loopback() == ip_address.is_loopback())
}

/// What earlier syncs found out about peers. Each list has its oldest entry first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PeerMemory {
    learned_peers: Vec<PeerAddress>,
    /// The key and the Unix time of each wrong reply.
    wrong_replies: Vec<(PublicKey, u64)>,
    /// The Unix time of the last request for addresses.
    discovery_time: u64,
}

fn push_bounded<T>(entries: &mut Vec<T>, entry: T, maximum_count: usize) {
    entries.push(entry);
    entries.drain(..entries.len().saturating_sub(maximum_count));
}

impl PeerMemory {
    /// Returns the candidates of one sync in the order of contact: uniformly shuffled, with distinct
    /// keys and network groups. Peers that gave a wrong reply come last, so they are avoided but can
    /// never lock the wallet out. Learned peers never outnumber or displace `shipped_peers`.
    pub(crate) fn select_candidates(
        &self,
        shipped_peers: &[PeerAddress],
        uses_learned_peers: bool,
        resolved_names: &ResolvedNames,
        unix_time: u64,
        generator: &mut impl Rng,
    ) -> Vec<PeerAddress> {
        let gave_wrong_reply = |peer: &PeerAddress| {
            let is_recent = |time: u64| time.abs_diff(unix_time) < WRONG_REPLY_EXPIRY_SECONDS;
            self.wrong_replies.iter().any(|(key, time)| *key == peer.key && is_recent(*time))
        };
        let (mut keys, mut groups) = (HashSet::new(), HashSet::new());
        let mut select_distinct = |peers: &[PeerAddress]| {
            let mut peers = peers.to_vec();
            peers.shuffle(generator);
            peers.sort_by_cached_key(gave_wrong_reply);
            peers.retain(|peer| {
                !keys.contains(&peer.key)
                    && find_group(peer, resolved_names).is_none_or(|group| groups.insert(group))
                    && keys.insert(peer.key)
            });
            peers
        };
        let mut candidates = select_distinct(shipped_peers);
        let learned_peers =
            if uses_learned_peers { select_distinct(&self.learned_peers) } else { Vec::new() };
        let trusted_count = candidates.iter().filter(|peer| !gave_wrong_reply(peer)).count();
        let learned_peers = learned_peers.into_iter().filter(|peer| !gave_wrong_reply(peer));
        candidates.extend(learned_peers.take(MAXIMUM_LEARNED_CANDIDATES.min(trusted_count)));
        candidates.shuffle(generator);
        candidates.sort_by_cached_key(gave_wrong_reply);
        candidates
    }

    pub(crate) fn record_wrong_reply(&mut self, key: PublicKey, unix_time: u64) {
        self.forget_learned_peer(key);
        self.wrong_replies.retain(|(other_key, _)| *other_key != key);
        push_bounded(&mut self.wrong_replies, (key, unix_time), MAXIMUM_WRONG_REPLIES);
    }

    pub(crate) fn forget_learned_peer(&mut self, key: PublicKey) {
        self.learned_peers.retain(|peer| peer.key != key);
    }

    /// Returns whether a day has passed, in either direction, since the last request for addresses.
    pub(crate) fn is_discovery_due(&self, unix_time: u64) -> bool {
        self.discovery_time.abs_diff(unix_time) >= DAY_SECONDS
    }

    /// Adds some of the `addresses` that `source` sent, and ignores the malformed ones.
    pub(crate) fn learn_peers(
        &mut self,
        shipped_peers: &[PeerAddress],
        source: &PeerAddress,
        addresses: &[String],
        unix_time: u64,
    ) {
        self.discovery_time = unix_time;
        let mut added_count = 0;
        for peer in addresses.iter().filter_map(|text| text.parse::<PeerAddress>().ok()) {
            let is_known = shipped_peers.iter().chain(&self.learned_peers).any(|known| known.key == peer.key);
            if added_count < MAXIMUM_PEERS_PER_REPLY && !is_known && is_learnable(&peer, source) {
                push_bounded(&mut self.learned_peers, peer, MAXIMUM_LEARNED_PEERS);
                added_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests;
