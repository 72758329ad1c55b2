//! Selects the machines to probe in rotation, at a cost that does not depend on the length of the list.

/// The peers that one selection examines.
const MAXIMUM_SCAN_LENGTH: usize = 32;

pub(super) struct ProbeCursor<T> {
    /// Starts at a random value, so that nodes which start together probe different peers.
    peer_index: usize,
    /// The remaining targets of the peer at `peer_index`.
    targets: Vec<T>,
}

impl<T> ProbeCursor<T> {
    pub(super) fn new() -> Self {
        Self { peer_index: rand::random::<u16>().into(), targets: Vec::new() }
    }

    /// Returns the next target. `list_targets` returns those of one member of `peers` that are due.
    pub(super) fn select_target<P>(&mut self, peers: &[P], list_targets: impl Fn(&P) -> Vec<T>) -> Option<T> {
        for _ in 0..peers.len().min(MAXIMUM_SCAN_LENGTH) {
            if !self.targets.is_empty() {
                break;
            }
            self.peer_index = (self.peer_index + 1) % peers.len();
            self.targets = list_targets(&peers[self.peer_index]);
        }
        self.targets.pop()
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::BTreeSet};

    use super::*;

    #[test]
    fn selections_examine_few_peers_and_reach_every_due_machine() {
        let (peers, mut cursor, mut targets) = (Vec::from_iter(0..1000), ProbeCursor::new(), BTreeSet::new());
        for _ in 0..60 {
            let call_count = Cell::new(0);
            targets.extend(cursor.select_target(&peers, |peer| {
                call_count.set(call_count.get() + 1);
                if peer % 100 == 0 { vec![*peer, peer + 1] } else { Vec::new() }
            }));
            assert!(call_count.get() <= 32, "{call_count:?}");
        }
        assert_eq!(targets, peers.into_iter().filter(|peer| peer % 100 < 2).collect());
    }
}
