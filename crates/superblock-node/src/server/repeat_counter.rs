//! Recognizes the claim requests of a phone that is about to time this node out.
//!
//! A phone repeats an unanswered request with the same nonce, and its timer runs from the third transmission on. If
//! that timer expires, the phone decides without this node, and can adopt a lighter fork.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
};

use parking_lot::Mutex;
use superblock_wire::datagram::Nonce;

/// The transmissions of a request that precede its phone's timer.
const UNTIMED_REQUEST_COUNT: u16 = 2;
/// At 25,000 requests a second, a slot is overwritten after 20 s on average. The table has 2 MiB.
const SLOT_COUNT: usize = 1 << 19;

/// A direct-mapped table of recent requests. A collision only restarts a count.
pub(super) struct RepeatCounter {
    /// Its keys are random, so that nobody can aim at another request's slot.
    hasher: RandomState,
    /// Each has a fingerprint and a count.
    slots: Mutex<Vec<[u16; 2]>>,
}

impl Default for RepeatCounter {
    fn default() -> Self {
        Self { hasher: RandomState::new(), slots: Mutex::new(vec![[0; 2]; SLOT_COUNT]) }
    }
}

impl RepeatCounter {
    /// Records a claim request. Returns whether `source` has sent `nonce` at least twice before.
    pub(super) fn record_request(&self, source: IpAddr, nonce: &Nonce) -> bool {
        let hash = self.hasher.hash_one((source, nonce));
        let (slot, fingerprint) = (&mut self.slots.lock()[hash as usize % SLOT_COUNT], (hash >> 48) as u16);
        let earlier_count = if slot[0] == fingerprint { slot[1] } else { 0 };
        *slot = [fingerprint, earlier_count.saturating_add(1)];
        earlier_count >= UNTIMED_REQUEST_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_third_and_later_requests_with_one_source_and_nonce_are_repeats() {
        let counter = RepeatCounter::default();
        let results = [(1, 7), (1, 7), (1, 7), (1, 7), (2, 7), (1, 8)]
            .map(|(host_number, byte)| counter.record_request([10, 0, 0, host_number].into(), &[byte; 16]));
        assert_eq!(results, [false, false, true, true, false, false]);
    }
}
