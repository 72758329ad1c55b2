//! The order in which a call tries machines as its entry: a few random machines of the listed entries, and then the peers.

use std::collections::BTreeSet;

use rand::{Rng, seq::SliceRandom};
use superblock_verifier::Endpoint;

use crate::candidates::CandidateList;

/// The machines of listed entries that are asked before the peers, which thus follow soon even if all of those are hostile.
const LISTED_MACHINE_LIMIT: usize = 3;

#[derive(Debug)]
pub(crate) struct EntryOrder {
    /// The index and the replica count of each peer and then of some listed entries, in random order with the remembered
    /// ones last. A hostile node can always be the fastest, so speed never counts.
    nodes: Vec<(usize, usize)>,
    peer_count: usize,
    /// Counts the choices in `nodes`. It selects the replica too, so consecutive connects try both address families.
    position: usize,
    replica_offset: usize,
    /// The machines of listed entries that have been chosen before the peers.
    listed_choices: BTreeSet<Endpoint>,
    /// The first value of `replica_offset`.
    listed_offset: usize,
}

impl EntryOrder {
    pub(crate) fn new(list: &CandidateList, generator: &mut impl Rng) -> Self {
        let first_entry = list.peers.len() + list.monitors.len();
        let groups = [(0, &list.peers, usize::MAX), (first_entry, &list.entries, LISTED_MACHINE_LIMIT)];
        let nodes = groups.into_iter().flat_map(|(first_index, candidates, limit)| {
            let mut nodes =
                Vec::from_iter((first_index..).zip(candidates.iter().map(|node| node.replica_count.max(1))));
            // Hellos show this order. Monitors that knew the draw could mark exactly its honest peers.
            if first_index > 0 || !list.is_shuffled || !list.monitors.is_empty() {
                nodes.shuffle(generator);
            }
            nodes.sort_by_key(|(index, _)| candidates[index - first_index].is_remembered);
            nodes.into_iter().take(limit)
        });
        let (nodes, replica_offset) = (nodes.collect(), generator.random::<u16>().into());
        let mut order = Self {
            nodes,
            peer_count: list.peers.len(),
            position: 0,
            replica_offset,
            listed_offset: replica_offset,
            listed_choices: BTreeSet::new(),
        };
        // A remembered entry has just missed a poll, which counts as its hello unless it is the first choice.
        let entries = order.list_entry_machines().take(order.nodes.len() - order.peer_count).skip(1);
        let failed_entries =
            Vec::from_iter(entries.filter(|entry| list.entries[entry.peer - first_entry].is_remembered));
        order.listed_choices.extend(failed_entries);
        order
    }

    /// Asks the peers with the indexes in `order` first. The caller has drawn those.
    pub(crate) fn prefer_nodes(&mut self, order: &[usize]) {
        self.nodes[..self.peer_count]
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

    /// Returns the machines of the listed entries: one of each key, then another of each, and so on.
    fn list_entry_machines(&self) -> impl Iterator<Item = Endpoint> {
        let entries = &self.nodes[self.peer_count..];
        (0..entries.iter().map(|(_, count)| *count).max().unwrap_or(0)).flat_map(move |turn| {
            let entries = entries.iter().filter(move |(_, count)| turn < *count);
            entries.map(move |&(peer, count)| Endpoint { peer, replica: (self.listed_offset + turn) % count })
        })
    }

    /// Returns whether `endpoint` is a machine of a listed entry that this order includes.
    pub(crate) fn is_listed_entry(&self, endpoint: Endpoint) -> bool {
        self.nodes[self.peer_count..].iter().any(|(node, _)| *node == endpoint.peer)
    }

    /// Returns the next `count` machines for which `is_eligible` holds. Only those of a listed entry can share a node.
    pub(crate) fn list_candidates(
        &self,
        count: usize,
        is_eligible: impl Fn(Endpoint) -> bool,
    ) -> Vec<Endpoint> {
        let is_new = |endpoint: &Endpoint| !self.listed_choices.contains(endpoint) && is_eligible(*endpoint);
        let listed_count = count.min(LISTED_MACHINE_LIMIT - self.listed_choices.len());
        let listed = Vec::from_iter(self.list_entry_machines().filter(is_new).take(listed_count));
        let machines = (self.position..).take(self.nodes.len()).filter_map(|position| {
            let (peer, replica_count) = self.nodes[position % self.nodes.len()];
            let offsets = (self.replica_offset + position..).take(replica_count);
            let mut machines = offsets.map(|offset| Endpoint { peer, replica: offset % replica_count });
            machines.find(|endpoint| !listed.contains(endpoint) && is_eligible(*endpoint))
        });
        listed.iter().copied().chain(machines).take(count).collect()
    }

    /// Makes the next candidates follow `endpoint`.
    pub(crate) fn record_choice(&mut self, endpoint: Endpoint) {
        if self.is_listed_entry(endpoint)
            && self.listed_choices.len() < LISTED_MACHINE_LIMIT
            && self.listed_choices.insert(endpoint)
        {
            return;
        }
        let mut positions = (self.position..).take(self.nodes.len());
        let position = positions.find(|position| self.nodes[position % self.nodes.len()].0 == endpoint.peer);
        self.position = position.map_or(self.position, |position| position + 1);
    }

    /// Advances the choice of each node's machine by `count`.
    pub(crate) fn skip_replicas(&mut self, count: usize) {
        self.replica_offset += count;
    }

    /// Returns the machines of listed entries that have been chosen before the peers.
    pub(crate) fn list_chosen_entries(&self) -> impl Iterator<Item = Endpoint> {
        self.listed_choices.iter().copied()
    }

    pub(crate) fn has_choice(&self) -> bool {
        self.position > 0 || !self.listed_choices.is_empty()
    }

    pub(crate) fn count_nodes(&self) -> usize {
        self.nodes.len()
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use superblock_wire::PublicKey;

    use super::*;
    use crate::sync::Candidate;

    const PEER_COUNT: usize = 5;

    fn create_order(replica_counts: &[usize], seed: u64) -> EntryOrder {
        let create_candidate = |&replica_count: &usize| Candidate {
            key: PublicKey([0; 32]),
            signing_key: None,
            replica_count,
            is_remembered: false,
        };
        let list = CandidateList {
            entries: replica_counts.iter().map(create_candidate).collect(),
            ..Vec::from_iter([1; PEER_COUNT].iter().map(create_candidate)).into()
        };
        EntryOrder::new(&list, &mut StdRng::seed_from_u64(seed))
    }

    fn choose_machines(order: &mut EntryOrder, count: usize) -> Vec<Endpoint> {
        let machines = order.list_candidates(count, |_| true);
        machines.iter().for_each(|endpoint| order.record_choice(*endpoint));
        order.skip_replicas(1);
        machines
    }

    #[test]
    fn only_a_list_without_monitors_has_the_order_of_the_draw() {
        let candidate =
            Candidate { key: PublicKey([0; 32]), signing_key: None, replica_count: 1, is_remembered: false };
        for monitor_count in [0, 3] {
            let monitors = vec![candidate; monitor_count];
            let list = CandidateList { monitors, is_shuffled: true, ..vec![candidate; 24].into() };
            let machines =
                EntryOrder::new(&list, &mut StdRng::seed_from_u64(0)).list_candidates(24, |_| true);
            assert_eq!(machines.is_sorted(), monitor_count == 0);
        }
    }

    #[test]
    fn each_machine_of_an_entry_is_first_for_an_equal_share_of_the_calls() {
        let mut counts = [0; 8];
        for seed in 0..8000 {
            counts[choose_machines(&mut create_order(&[8], seed), 1)[0].replica] += 1;
        }
        assert!(counts.iter().all(|count| (880..1120).contains(count)), "{counts:?}");
    }

    #[test]
    fn up_to_three_different_machines_precede_the_peers() {
        let cases: [(&[usize], _, _); 4] = [(&[1], 1, 1), (&[8], 3, 1), (&[1, 8], 3, 2), (&[8; 5], 3, 3)];
        for (replica_counts, machine_count, key_count) in cases {
            for seed in 0..20 {
                let mut order = create_order(replica_counts, seed);
                let choices = [1, 1, 4].map(|count| choose_machines(&mut order, count)).concat();
                let (listed, others) = choices.split_at(machine_count);
                assert!(listed.iter().all(|endpoint| endpoint.peer >= PEER_COUNT), "{choices:?}");
                assert!(others.iter().all(|endpoint| endpoint.peer < PEER_COUNT), "{choices:?}");
                assert_eq!(BTreeSet::from_iter(&choices).len(), choices.len());
                assert_eq!(BTreeSet::from_iter(listed.iter().map(|endpoint| endpoint.peer)).len(), key_count);
            }
        }
    }

    #[test]
    fn machines_of_a_name_that_resolves_late_precede_further_peers() {
        let mut order = create_order(&[1], 0);
        let first_choices = choose_machines(&mut order, 2);
        assert_eq!(first_choices[0], Endpoint { peer: PEER_COUNT, replica: 0 });
        order.add_replicas(PEER_COUNT, 8);
        let choices = choose_machines(&mut order, 3);
        assert!(choices[..2].iter().all(|endpoint| endpoint.peer == PEER_COUNT && endpoint.replica > 0));
        assert!(choices[0] != choices[1] && choices[2].peer < PEER_COUNT, "{choices:?}");
    }
}
