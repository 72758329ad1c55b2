//! Distinguishes this node from its replicas among the seeds that have its key.
//!
//! A node with other seeds needs their confirmation in any case, so it ignores those with its key. Otherwise
//! it dials them. A seed is *local* if no replica answers there, and it resolves to a socket of this node:
//! the listening one, the advertised one, or one whose `Hello` had this process's random *marker*.
//! Any other may be a replica with more work, even while it is unreachable.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    time::Duration,
};

use parking_lot::Mutex;
use superblock_wire::{PeerAddress, PublicKey};

use super::protocol::{GossipAddress, Hello};

/// The time between dials of a local seed, whose name or load balancer may later lead to a replica.
pub(super) const LOCAL_SEED_DIAL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
struct SeedState {
    /// Whether the latest lookup included a socket that was known to be this node's.
    has_own_socket: bool,
    is_local: bool,
}

pub(super) struct OwnKeySeeds {
    pub key: PublicKey,
    /// Has port 0, so no node stores it or passes it on.
    pub marker: GossipAddress,
    listen_address: SocketAddr,
    own_sockets: Mutex<HashSet<SocketAddr>>,
    states: Mutex<HashMap<PeerAddress, SeedState>>,
}

impl OwnKeySeeds {
    pub fn new(key: PublicKey, listen_address: SocketAddr, advertised_address: SocketAddr) -> Self {
        Self {
            key,
            marker: GossipAddress { key: PublicKey(rand::random()), socket_address: ([0; 4], 0).into() },
            listen_address,
            own_sockets: Mutex::new(HashSet::from([listen_address, advertised_address])),
            states: Mutex::default(),
        }
    }

    /// Returns the members of `seeds` that the node must dial.
    pub fn select_seeds(&self, seeds: &[PeerAddress]) -> Vec<PeerAddress> {
        let has_other_keys = seeds.iter().any(|seed| seed.key != self.key);
        let is_selected = |seed: &&PeerAddress| {
            seed.key != self.key || (!has_other_keys && seed.to_socket_address() != Some(self.listen_address))
        };
        seeds.iter().filter(is_selected).cloned().collect()
    }

    /// Returns the sockets to dial among `targets`, to which `seed` resolved: other machines', if there are any.
    pub fn select_targets(&self, seed: &PeerAddress, targets: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let (own_targets, other_targets): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|target| self.own_sockets.lock().contains(target));
        self.states.lock().entry(seed.clone()).or_default().has_own_socket = !own_targets.is_empty();
        if other_targets.is_empty() { own_targets } else { other_targets }
    }

    pub fn has_marker(&self, hello: &Hello) -> bool {
        hello.addresses.contains(&self.marker)
    }

    /// Records the end of a dial of `seed`. `answer` is the socket that answered, with its `Hello`.
    pub fn record_dial(&self, seed: &PeerAddress, answer: Option<(SocketAddr, &Hello)>) {
        let own_socket = answer.filter(|(_, hello)| self.has_marker(hello)).map(|(socket, _)| socket);
        self.own_sockets.lock().extend(own_socket);
        let is_replica = answer.is_some() && own_socket.is_none();
        if let Some(state) = self.states.lock().get_mut(seed) {
            state.is_local = state.has_own_socket && !is_replica;
        }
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
    fn name_of_two_machines_is_local_only_while_the_replica_does_not_answer() {
        let [listen_address, own_socket, replica_socket] =
            ["0.0.0.0:1", "20.0.0.1:1", "20.0.0.2:1"].map(|text| text.parse().unwrap());
        let seeds = OwnKeySeeds::new(PublicKey([1; 32]), listen_address, listen_address);
        let seed = format!("{}@node.example:1", seeds.key).parse().unwrap();
        let announcement = Announcement::from_genesis(&Consensus::new(Parameters::default()).unwrap());
        let replica_hello = Hello { advertised_address: None, addresses: Vec::new(), announcement };
        let own_hello = Hello { addresses: vec![seeds.marker], ..replica_hello.clone() };
        for (expected_target, hello, expected_is_local) in [
            (own_socket, Some(&own_hello), false),
            (replica_socket, Some(&replica_hello), false),
            (replica_socket, None, true),
            (replica_socket, Some(&replica_hello), false),
        ] {
            assert_eq!(seeds.select_targets(&seed, vec![own_socket, replica_socket])[0], expected_target);
            seeds.record_dial(&seed, hello.map(|hello| (expected_target, hello)));
            assert_eq!(seeds.is_local(&seed), expected_is_local);
        }
    }
}
