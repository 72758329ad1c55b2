//! Distinguishes this node from its replicas among the seeds that have its key.
//!
//! A node with other seeds needs their confirmation in any case, so it ignores those with its key. Otherwise
//! it dials them. A seed is *local* if no replica has answered there, and it resolves only to sockets of this node:
//! the listening one, the advertised one, or one whose `Hello` had this process's random *marker*. A name may also have
//! addresses of the other IP version, on which the node need not listen. Any other seed may be a replica with more work,
//! even while it is unreachable.
//!
//! A load balancer can return every dial to a stale replica, and with anycast each replica has the shared address.
//! So unless the operator rules out replicas, only a loopback socket on which the node itself listens can be local.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use superblock_wire::{PeerAddress, PublicKey};

use super::protocol::{GossipAddress, Hello};

/// The time between dials of a local seed, whose name or load balancer may later lead to a replica.
pub(super) const LOCAL_SEED_DIAL_INTERVAL: Duration = Duration::from_secs(30);
/// The dials that must return the marker before an answering seed is local. A load balancer can send any one back.
const REQUIRED_MARKER_COUNT: u32 = 16;
/// The dials that must fail before an advertised address that has never answered is local.
const REQUIRED_FAILURE_COUNT: u32 = 3;

#[derive(Default)]
struct SeedState {
    /// Whether the latest lookup gave sockets that were known to be this node's, and no others of their IP version.
    has_only_own_sockets: bool,
    /// The sockets at which a replica has answered.
    replica_sockets: HashSet<SocketAddr>,
    /// Whether the next lookup removes the `replica_sockets` that it lacks.
    is_reloaded: bool,
    /// Whether the latest dial went to sockets that are not known to be this node's.
    has_other_targets: bool,
    marker_count: u32,
    failure_count: u32,
    is_local: bool,
}

pub(super) struct OwnKeySeeds {
    pub key: PublicKey,
    /// Has port 0, so no node stores it or passes it on.
    pub marker: GossipAddress,
    listen_address: SocketAddr,
    can_have_replicas: bool,
    own_sockets: Mutex<HashSet<SocketAddr>>,
    states: Mutex<HashMap<PeerAddress, SeedState>>,
}

impl OwnKeySeeds {
    pub fn new(
        key: PublicKey,
        listen_address: SocketAddr,
        advertised_address: SocketAddr,
        can_have_replicas: bool,
    ) -> Self {
        Self {
            key,
            marker: GossipAddress { key: PublicKey(rand::random()), socket_address: ([0; 4], 0).into() },
            listen_address,
            can_have_replicas,
            own_sockets: Mutex::new(HashSet::from([listen_address, advertised_address])),
            states: Mutex::default(),
        }
    }

    /// Returns whether `socket`, which is this node's, counts as no other machine's.
    fn is_exclusive(&self, socket: SocketAddr) -> bool {
        !self.can_have_replicas
            || (socket.port() == self.listen_address.port()
                && (socket == self.listen_address || self.listen_address.ip().is_unspecified())
                && socket.ip().to_canonical().is_loopback())
    }

    /// Returns the members of `seeds` that the node must dial.
    pub fn select_seeds(&self, seeds: &[PeerAddress]) -> Vec<PeerAddress> {
        let has_other_keys = seeds.iter().any(|seed| seed.key != self.key);
        let is_selected = |seed: &&PeerAddress| {
            let is_listener = seed.to_socket_address() == Some(self.listen_address)
                && self.is_exclusive(self.listen_address);
            seed.key != self.key || (!has_other_keys && !is_listener)
        };
        seeds.iter().filter(is_selected).cloned().collect()
    }

    /// Returns the sockets to dial among `targets`, to which `seed` resolved: other machines', if there are any.
    pub fn select_targets(&self, seed: &PeerAddress, targets: Vec<SocketAddr>) -> Vec<SocketAddr> {
        if let Some(state) = self.states.lock().get_mut(seed)
            && std::mem::take(&mut state.is_reloaded)
        {
            state.replica_sockets.retain(|socket| targets.contains(socket));
        }
        let (own_targets, mut other_targets): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|target| self.own_sockets.lock().contains(target));
        let has_own_version =
            |target: &SocketAddr| own_targets.iter().any(|own| own.is_ipv4() == target.is_ipv4());
        let mut states = self.states.lock();
        let state = states.entry(seed.clone()).or_default();
        state.has_other_targets = !other_targets.is_empty();
        state.has_only_own_sockets = !own_targets.is_empty()
            && own_targets.iter().all(|own| self.is_exclusive(*own))
            && !other_targets.iter().any(has_own_version);
        other_targets.shuffle(&mut rand::rng());
        if other_targets.is_empty() { own_targets } else { other_targets }
    }

    pub fn has_marker(&self, hello: &Hello) -> bool {
        hello.addresses.contains(&self.marker)
    }

    /// Records the end of a dial of `seed`. `answer` is the socket that answered, with its `Hello`.
    pub fn record_dial(&self, seed: &PeerAddress, answer: Option<(SocketAddr, &Hello)>) {
        let own_socket = answer.filter(|(_, hello)| self.has_marker(hello)).map(|(socket, _)| socket);
        self.own_sockets.lock().extend(own_socket);
        if let Some(state) = self.states.lock().get_mut(seed) {
            state.replica_sockets.extend(answer.map(|(socket, _)| socket).filter(|_| own_socket.is_none()));
            state.marker_count = state.marker_count.saturating_add(own_socket.is_some().into());
            state.failure_count = state.failure_count.saturating_add(answer.is_none().into());
            let is_unreachable = answer.is_none()
                && (state.has_other_targets
                    || (state.marker_count == 0 && state.failure_count >= REQUIRED_FAILURE_COUNT));
            state.is_local = state.has_only_own_sockets
                && state.replica_sockets.is_empty()
                && (state.is_local || is_unreachable || state.marker_count >= REQUIRED_MARKER_COUNT);
        }
    }

    /// Returns whether `seed` must be dialed again without a backoff.
    pub fn needs_more_markers(&self, seed: &PeerAddress) -> bool {
        self.states.lock().get(seed).is_some_and(|state| state.marker_count < REQUIRED_MARKER_COUNT)
    }

    /// Lets the operator retire a replica. A lookup alone does not, because a name server may omit an unreachable one.
    pub fn record_reload(&self) {
        self.states.lock().values_mut().for_each(|state| state.is_reloaded = true);
    }

    pub fn is_local(&self, seed: &PeerAddress) -> bool {
        self.states.lock().get(seed).is_some_and(|state| state.is_local)
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, Parameters};

    use super::*;
    use crate::peer::protocol::Announcement;

    #[test]
    fn name_is_local_only_if_its_other_address_cannot_be_a_replica() {
        let [listen_address, own_socket, ipv4_socket, ipv6_socket] =
            ["0.0.0.0:1", "20.0.0.1:1", "20.0.0.2:1", "[2a00::1]:1"].map(|text| text.parse().unwrap());
        let announcement = Announcement::from_genesis(&Consensus::new(Parameters::default()).unwrap());
        let replica_hello = Hello { advertised_address: None, addresses: Vec::new(), announcement };
        for other_socket in [ipv4_socket, ipv6_socket] {
            let seeds = OwnKeySeeds::new(PublicKey([1; 32]), listen_address, listen_address, false);
            let seed = format!("{}@node.example:1", seeds.key).parse().unwrap();
            let own_hello = Hello { addresses: vec![seeds.marker], ..replica_hello.clone() };
            for (target, hello, expected_is_local) in [
                (own_socket, Some(&own_hello), false),
                (other_socket, None, other_socket == ipv6_socket),
                (other_socket, Some(&replica_hello), false),
                (other_socket, None, false),
            ] {
                assert!(seeds.select_targets(&seed, vec![own_socket, other_socket]).contains(&target));
                seeds.record_dial(&seed, hello.map(|hello| (target, hello)));
                assert_eq!(seeds.is_local(&seed), expected_is_local);
            }
        }
    }

    #[test]
    fn reload_retires_a_replica_only_once_the_name_lacks_it() {
        let [own_socket, replica_socket] = ["20.0.0.1:1", "20.0.0.2:1"].map(|text| text.parse().unwrap());
        let seeds = OwnKeySeeds::new(PublicKey([1; 32]), own_socket, own_socket, false);
        let seed = format!("{}@node.example:1", seeds.key).parse().unwrap();
        let announcement = Announcement::from_genesis(&Consensus::new(Parameters::default()).unwrap());
        let replica_hello = Hello { advertised_address: None, addresses: Vec::new(), announcement };
        let own_hello = Hello { addresses: vec![seeds.marker], ..replica_hello.clone() };
        let becomes_local = || {
            for _ in 0..REQUIRED_MARKER_COUNT {
                seeds.select_targets(&seed, vec![own_socket]);
                seeds.record_dial(&seed, Some((own_socket, &own_hello)));
            }
            seeds.is_local(&seed)
        };
        seeds.select_targets(&seed, vec![own_socket, replica_socket]);
        seeds.record_dial(&seed, Some((replica_socket, &replica_hello)));
        seeds.record_reload();
        seeds.select_targets(&seed, vec![own_socket, replica_socket]);
        assert!(!becomes_local());
        seeds.record_reload();
        assert!(becomes_local());
    }

    #[test]
    fn only_a_listening_socket_is_local_unless_replicas_are_ruled_out() {
        let announcement = Announcement::from_genesis(&Consensus::new(Parameters::default()).unwrap());
        for (listen_address, socket, is_exclusive) in [
            ("20.0.0.1:1", "20.0.0.1:1", false),
            ("127.0.0.2:1", "127.0.0.2:1", true),
            ("0.0.0.0:1", "127.0.0.2:1", true),
            ("0.0.0.0:1", "20.0.0.1:1", false),
            ("0.0.0.0:1", "127.0.0.1:2", false),
            ("127.0.0.2:1", "127.0.0.1:1", false),
            ("0.0.0.0:1", "127.0.0.1:1", true),
        ] {
            for can_have_replicas in [false, true] {
                let [listen_address, socket] = [listen_address, socket].map(|text| text.parse().unwrap());
                let seeds = OwnKeySeeds::new(PublicKey([1; 32]), listen_address, socket, can_have_replicas);
                let seed = PeerAddress::new(seeds.key, socket);
                let own_hello = Hello {
                    advertised_address: None,
                    addresses: vec![seeds.marker],
                    announcement: announcement.clone(),
                };
                for _ in 0..REQUIRED_MARKER_COUNT {
                    seeds.select_targets(&seed, vec![socket]);
                    seeds.record_dial(&seed, Some((socket, &own_hello)));
                }
                let is_alone = seeds.select_seeds(&[seed]).iter().all(|seed| seeds.is_local(seed));
                assert_eq!(is_alone, is_exclusive || !can_have_replicas, "{listen_address} dials {socket}");
            }
        }
    }

    #[test]
    fn one_failed_dial_does_not_make_a_load_balancer_local() {
        let socket = "20.0.0.1:1".parse().unwrap();
        let seeds = OwnKeySeeds::new(PublicKey([1; 32]), ([0; 4], 1).into(), socket, false);
        let seed = PeerAddress::new(seeds.key, socket);
        let announcement = Announcement::from_genesis(&Consensus::new(Parameters::default()).unwrap());
        let own_hello = Hello { advertised_address: None, addresses: vec![seeds.marker], announcement };
        for answer in [None, Some((socket, &own_hello)), None, None, None] {
            seeds.select_targets(&seed, vec![socket]);
            seeds.record_dial(&seed, answer);
            assert!(!seeds.is_local(&seed));
        }
    }
}
