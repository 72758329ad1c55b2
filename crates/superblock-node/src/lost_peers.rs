//! The peers whose last connection ended or failed, for the status page. Times are Unix seconds.

use std::net::IpAddr;

use superblock_wire::{Host, PeerAddress, PublicKey};

use crate::peer::{Peer, PeerError};

/// Anybody can connect, so only this many lost peers are kept besides the seeds.
const UNCONFIGURED_PEER_LIMIT: usize = 32;
/// The time for which those are shown.
const UNCONFIGURED_LIFETIME_SECONDS: u64 = 3600;

/// A node as an operator knows it. Only an outbound connection proves the key and the port.
#[derive(Clone)]
pub(crate) struct PeerIdentity {
    pub host: Host,
    pub port: u16,
    pub key: Option<PublicKey>,
    pub ip_address: Option<IpAddr>,
}

impl From<&PeerAddress> for PeerIdentity {
    fn from(address: &PeerAddress) -> Self {
        let ip_address = address.to_socket_address().map(|address| address.ip().to_canonical());
        Self { host: address.host.clone(), port: address.port, key: Some(address.key), ip_address }
    }
}

impl From<&Peer> for PeerIdentity {
    fn from(peer: &Peer) -> Self {
        let (remote_ip, advertised) =
            (peer.socket_address.ip().to_canonical(), peer.advertised_address.get());
        match &peer.address {
            Some(address) => Self { ip_address: Some(remote_ip), ..address.into() },
            None => Self {
                host: Host::Ip(remote_ip),
                port: advertised.map_or(peer.socket_address, |gossip| gossip.socket_address).port(),
                key: advertised.map(|gossip| gossip.key),
                ip_address: Some(remote_ip),
            },
        }
    }
}

impl PeerIdentity {
    /// A peer without discovery names no key when it connects, so then the IP addresses decide.
    pub fn is_same_node(&self, other: &Self) -> bool {
        self.key
            .zip(other.key)
            .map_or(self.ip_address == other.ip_address, |(key, other_key)| key == other_key)
    }
}

#[derive(Clone)]
pub(crate) struct LostPeer {
    pub identity: PeerIdentity,
    pub is_seed: bool,
    /// When its last connection ended, if it has had one.
    pub disconnection_time: Option<u64>,
    /// When the latest attempt to connect failed, if there was one since then.
    pub failure_time: Option<u64>,
    pub cause: String,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct LostPeers(Vec<LostPeer>);

impl LostPeers {
    pub fn remove_peer(&mut self, identity: &PeerIdentity) -> Option<LostPeer> {
        let is_match =
            |lost: &LostPeer| lost.identity.key == identity.key && lost.identity.is_same_node(identity);
        self.0.iter().position(is_match).map(|index| self.0.remove(index))
    }

    fn insert_peer(&mut self, peer: LostPeer) {
        self.0.push(peer);
        if self.0.iter().filter(|peer| !peer.is_seed).count() > UNCONFIGURED_PEER_LIMIT {
            self.0.extract_if(.., |peer| !peer.is_seed).next();
        }
    }

    pub fn record_disconnection(
        &mut self,
        identity: PeerIdentity,
        is_seed: bool,
        error: &PeerError,
        now: u64,
    ) {
        self.remove_peer(&identity);
        let cause = error.to_string();
        self.insert_peer(LostPeer {
            identity,
            is_seed,
            disconnection_time: Some(now),
            failure_time: None,
            cause,
        });
    }

    /// Ignores a discovered address that has never been a peer.
    pub fn record_failed_dial(&mut self, identity: PeerIdentity, is_seed: bool, error: &PeerError, now: u64) {
        let disconnection_time = self.remove_peer(&identity).and_then(|peer| peer.disconnection_time);
        if is_seed || disconnection_time.is_some() {
            let cause = error.to_string();
            self.insert_peer(LostPeer {
                identity,
                is_seed,
                disconnection_time,
                failure_time: Some(now),
                cause,
            });
        }
    }

    /// Forgets the seeds that the operator has removed.
    pub fn retain_seeds(&mut self, seeds: &[PeerAddress]) {
        self.0.retain(|peer| !peer.is_seed || seeds.iter().any(|seed| Some(seed.key) == peer.identity.key));
    }

    pub fn list_peers(&self, now: u64) -> Vec<LostPeer> {
        let is_recent = |time: u64| now.abs_diff(time) <= UNCONFIGURED_LIFETIME_SECONDS;
        self.0
            .iter()
            .filter(|peer| peer.is_seed || peer.disconnection_time.is_some_and(is_recent))
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use superblock_net::transport::TransportError;

    use super::*;

    #[test]
    fn other_peers_are_bounded_in_number_and_age_and_displace_no_seed() {
        let (mut peers, error) = (LostPeers::default(), TransportError::Closed.into());
        for index in 0..100 {
            let host = Host::Ip([10, 0, 0, index].into());
            let identity =
                PeerIdentity { host, port: 1, key: Some(PublicKey([index; 32])), ip_address: None };
            peers.record_disconnection(identity, index == 0, &error, 0);
        }
        assert_eq!(peers.list_peers(UNCONFIGURED_LIFETIME_SECONDS).len(), 1 + UNCONFIGURED_PEER_LIMIT);
        let old_peers = peers.list_peers(UNCONFIGURED_LIFETIME_SECONDS + 1);
        assert_eq!(Vec::from_iter(old_peers.iter().map(|peer| peer.is_seed)), [true]);
    }
}
