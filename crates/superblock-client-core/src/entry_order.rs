//! The order in which a call tries machines as its entry.

use rand::{Rng, seq::SliceRandom};
use superblock_verifier::Endpoint;

use crate::sync::CandidateList;

/// The listed entries that are asked before the peers, which thus follow soon even if every listed entry is hostile.
const LISTED_ENTRY_LIMIT: usize = 3;

#[derive(Debug)]
pub(crate) struct EntryOrder {
    /// The index and the replica count of each node, in random order with the remembered ones last. A hostile node can always be the fastest, so speed never counts.
    nodes: Vec<(usize, usize)>,
    /// Counts the choices from a random start. It selects the replica too, so consecutive connects try both address families.
    position: usize,
    replica_offset: usize,
}

impl EntryOrder {
    pub(crate) fn new(list: &CandidateList, generator: &mut impl Rng) -> Self {
        let first_entry = list.peers.len() + list.monitors.len();
        let groups = [(first_entry, &list.entries, LISTED_ENTRY_LIMIT), (0, &list.peers, usize::MAX)];
        let nodes = groups.into_iter().flat_map(|(first_index, candidates, limit)| {
            let mut nodes =
                Vec::from_iter((first_index..).zip(candidates.iter().map(|node| node.replica_count.max(1))));
            if first_index > 0 || !list.is_shuffled {
                nodes.shuffle(generator);
            }
            nodes.sort_by_key(|(index, _)| candidates[index - first_index].is_remembered);
            nodes.into_iter().take(limit)
        });
        Self { nodes: nodes.collect(), position: 0, replica_offset: generator.random::<u16>().into() }
    }

    /// Asks the nodes with the indexes in `order` first. The caller has drawn those.
    pub(crate) fn prefer_nodes(&mut self, order: &[usize]) {
        self.nodes
            .sort_by_key(|(node, _)| order.iter().position(|other| other == node).unwrap_or(usize::MAX));
    }

    /// Records that the name of `peer` has resolved to `replica_count` machines. If it is the last choice, the next one is another
    /// of them, because the first address of every name may be of a family that this network drops.
    pub(crate) fn add_replicas(&mut self, peer: usize, replica_count: usize) {
        let Some(index) = self.nodes.iter().position(|(node, count)| *node == peer && *count < replica_count)
        else {
            return;
        };
        self.nodes[index].1 = replica_count;
        if self.position.checked_sub(1).is_some_and(|last| last % self.nodes.len() == index) {
            self.position += self.nodes.len() - 1;
        }
    }

    /// Returns the next `count` machines for which `is_eligible` holds, of different nodes.
    pub(crate) fn list_candidates(
        &self,
        count: usize,
        is_eligible: impl Fn(Endpoint) -> bool,
    ) -> Vec<Endpoint> {
        let machines = (self.position..).take(self.nodes.len()).filter_map(|position| {
            let (peer, replica_count) = self.nodes[position % self.nodes.len()];
            let offsets = (self.replica_offset + position..).take(replica_count);
            let mut machines = offsets.map(|offset| Endpoint { peer, replica: offset % replica_count });
            machines.find(|endpoint| is_eligible(*endpoint))
        });
        machines.take(count).collect()
    }

    /// Makes the next candidates follow `endpoint`.
    pub(crate) fn record_choice(&mut self, endpoint: Endpoint) {
        let mut positions = (self.position..).take(self.nodes.len());
        let position = positions.find(|position| self.nodes[position % self.nodes.len()].0 == endpoint.peer);
        self.position = position.map_or(self.position, |position| position + 1);
    }

    /// Advances the choice of each node's machine by `count`.
    pub(crate) fn skip_replicas(&mut self, count: usize) {
        self.replica_offset += count;
    }

    pub(crate) fn has_choice(&self) -> bool {
        self.position > 0
    }

    pub(crate) fn count_nodes(&self) -> usize {
        self.nodes.len()
    }
}
