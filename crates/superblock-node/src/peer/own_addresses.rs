//! Distinguishes this node from its replicas among the seeds that have its key.
//!
//! A host name or a translated address does not show which machine it leads to. The `Hello` to such a seed
//! therefore carries a random *marker*, and a node that receives its own marker has dialed itself.

use std::collections::{HashMap, HashSet};

use superblock_wire::{PeerAddress, PublicKey};

use super::protocol::GossipAddress;

#[derive(Default)]
pub(crate) struct OwnAddresses {
    addresses: HashSet<PeerAddress>,
    markers: HashMap<PeerAddress, GossipAddress>,
}

impl OwnAddresses {
    pub fn insert(&mut self, address: PeerAddress) {
        self.addresses.insert(address);
    }

    pub fn contains(&self, address: &PeerAddress) -> bool {
        self.addresses.contains(address)
    }

    /// Returns the marker for a dial to `address`. It has port 0, so no node stores it.
    pub fn get_marker(&mut self, address: &PeerAddress) -> GossipAddress {
        *self.markers.entry(address.clone()).or_insert_with(|| GossipAddress {
            key: PublicKey(rand::random()),
            socket_address: ([0, 0, 0, 0], 0).into(),
        })
    }

    /// Records the address whose marker is in `gossip` as this node's, and returns whether there is one.
    pub fn detect_marker(&mut self, gossip: &[GossipAddress]) -> bool {
        let entry = self.markers.iter().find(|(_, marker)| gossip.contains(marker));
        self.addresses.extend(entry.map(|(address, _)| address.clone()));
        entry.is_some()
    }
}
