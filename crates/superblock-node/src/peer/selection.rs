//! Decides which peers to dial, evict and refuse. This module performs no I/O.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use rand::seq::{IndexedRandom, IteratorRandom};
use superblock_chain::Work;
use superblock_wire::{NetworkGroup, PeerAddress, PublicKey};
use tokio::time::Instant;

use super::{
    Peer,
    address_book::{AddressBook, select_largest_group},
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

pub(super) struct PeerSelector {
    config: PeerConfig,
    pub book: AddressBook,
    /// The unfinished outbound attempts with their start times.
    pub dials: HashMap<PeerAddress, Instant>,
    ban_deadlines: HashMap<Identity, Instant>,
    next_rotation_time: Instant,
}

impl PeerSelector {
    pub fn new(config: PeerConfig, book: AddressBook, now: Instant) -> Self {
        let next_rotation_time = now + draw_rotation_delay(&config);
        Self { config, book, dials: HashMap::new(), ban_deadlines: HashMap::new(), next_rotation_time }
    }

    /// Returns the next address to dial and records the attempt. Seeds come first until they hold
    /// half of the outbound slots, so that gossiped addresses cannot eclipse the node.
    pub fn begin_dial(&mut self, peers: &[Arc<Peer>], now: Instant) -> Option<PeerAddress> {
        let recent_dials = self.dials.iter().filter(|(_, time)| now < **time + SLOW_DIAL_DURATION);
        let slots: Vec<_> = peers
            .iter()
            .filter_map(|peer| peer.address.as_ref())
            .chain(recent_dials.map(|(address, _)| address))
            .collect();
        let prefers_seed = if slots.len() < self.config.outbound_limit {
            self.count_seeds(slots) * 2 < self.config.outbound_limit
        } else if now >= self.next_rotation_time {
            self.next_rotation_time = now + draw_rotation_delay(&self.config);
            rand::random()
        } else {
            return None;
        };
        let address = [prefers_seed, !prefers_seed].into_iter().find_map(|is_seed| {
            let backoff = if is_seed { MAXIMUM_SEED_BACKOFF } else { MAXIMUM_DISCOVERED_BACKOFF };
            self.book
                .choose_address(is_seed, now, backoff, |address| self.can_dial(address, is_seed, peers, now))
        })?;
        self.dials.insert(address.clone(), now);
        Some(address)
    }

    /// Outbound peers have distinct keys, and discovered ones also distinct network groups.
    fn can_dial(&self, address: &PeerAddress, is_seed: bool, peers: &[Arc<Peer>], now: Instant) -> bool {
        let get_group =
            |address: &PeerAddress| NetworkGroup::from_ip_address(address.to_socket_address()?.ip());
        let group = get_group(address).filter(|_| !is_seed);
        let conflicts =
            |key: PublicKey, other_group| key == address.key || (group.is_some() && group == other_group);
        let conflicts_with_peer = |peer: &Arc<Peer>| {
            let peer_group = || NetworkGroup::from_ip_address(peer.socket_address.ip());
            peer.address.as_ref().is_some_and(|other| conflicts(other.key, peer_group()))
        };
        // A gossiped address that pairs a seed's key with a silent host must not block that seed.
        let conflicts_with_dial = |other: &PeerAddress| {
            (!is_seed || self.book.is_seed(other)) && conflicts(other.key, get_group(other))
        };
        !self.is_banned(Identity::Outbound(address.key), now)
            && !peers.iter().any(conflicts_with_peer)
            && !self.dials.keys().any(conflicts_with_dial)
    }

    fn count_seeds<'a>(&self, addresses: impl IntoIterator<Item = &'a PeerAddress>) -> usize {
        addresses.into_iter().filter(|address| self.book.is_seed(address)).count()
    }

    /// Returns the member of `peers` that must make room for `newcomer`, if any.
    pub fn select_eviction<'a>(
        &self,
        peers: &'a [Arc<Peer>],
        newcomer: &Peer,
        tip_work: Work,
    ) -> Option<&'a Arc<Peer>> {
        let rivals: Vec<_> =
            peers.iter().filter(|peer| peer.is_outbound() == newcomer.is_outbound()).collect();
        if let Some(address) = &newcomer.address {
            let get_key = |peer: &Peer| peer.address.as_ref().map(|address| address.key);
            let duplicate = rivals.iter().find(|peer| get_key(peer) == Some(address.key));
            if duplicate.is_some() || rivals.len() < self.config.outbound_limit {
                return duplicate.copied();
            }
            let seed_count =
                self.count_seeds(rivals.iter().filter_map(|peer| peer.address.as_ref()).chain([address]));
            let get_protection = |peer: &Peer| {
                let is_reserved =
                    seed_count * 2 <= self.config.outbound_limit && self.count_seeds(&peer.address) > 0;
                (is_reserved, peer.announcement.borrow().tip.work > tip_work)
            };
            let least_protection = rivals.iter().map(|peer| get_protection(peer)).min()?;
            rivals
                .into_iter()
                .filter(|peer| get_protection(peer) == least_protection)
                .choose(&mut rand::rng())
        } else if rivals.len() >= self.config.inbound_limit {
            // The older half of every source keeps its slots, and any newcomer gets one.
            let mut group =
                select_largest_group(rivals.into_iter().map(|peer| (peer.socket_address.ip().into(), peer)));
            group.sort_by_key(|peer| peer.id);
            group[group.len() / 2..].choose(&mut rand::rng()).copied()
        } else {
            None
        }
    }

    /// Bans the key of an outbound peer or the IP address of an inbound peer. Loopback is exempt,
    /// because all nodes of one machine share it.
    pub fn ban_peer(&mut self, address: Option<&PeerAddress>, ip_address: Option<IpAddr>, now: Instant) {
        let inbound_identity =
            ip_address.filter(|ip_address| !ip_address.is_loopback()).map(Identity::Inbound);
        self.ban_deadlines.retain(|_, deadline| *deadline > now);
        if let Some(identity) = address.map(|address| Identity::Outbound(address.key)).or(inbound_identity)
            && (self.ban_deadlines.len() < MAXIMUM_BAN_COUNT
                || address.is_some_and(|address| self.book.is_seed(address)))
        {
            self.ban_deadlines.insert(identity, now + BAN_DURATION);
        }
    }

    pub fn accepts_inbound(&self, ip_address: IpAddr, now: Instant) -> bool {
        self.config.inbound_limit > 0 && !self.is_banned(Identity::Inbound(ip_address), now)
    }

    fn is_banned(&self, identity: Identity, now: Instant) -> bool {
        self.ban_deadlines.get(&identity).is_some_and(|deadline| *deadline > now)
    }
}

fn draw_rotation_delay(config: &PeerConfig) -> Duration {
    config.rotation_interval.mul_f64(rand::random_range(0.5..1.5))
}
