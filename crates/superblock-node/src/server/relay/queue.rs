//! The requests that wait for a batch, and the bound on all unanswered ones.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::IpAddr,
};

use superblock_wire::relay::MAXIMUM_RELAY_BATCH_LENGTH;

/// The most unanswered requests. Each takes less than 600 bytes.
const REQUEST_LIMIT: usize = 65_536;
/// The second half of [`REQUEST_LIMIT`] is for sources with fewer unanswered requests than this.
const SOURCE_LIMIT: usize = 8;

pub(super) struct RequestQueue<T> {
    waiting: Vec<(IpAddr, T)>,
    unanswered_count: usize,
    unanswered_counts: HashMap<IpAddr, usize>,
}

impl<T> Default for RequestQueue<T> {
    fn default() -> Self {
        Self { waiting: Vec::new(), unanswered_count: 0, unanswered_counts: HashMap::new() }
    }
}

impl<T> RequestQueue<T> {
    /// Returns the new number of waiting requests, or `None` if `request` is dropped.
    pub(super) fn push_request(&mut self, source: IpAddr, request: T) -> Option<usize> {
        if self.unanswered_count >= REQUEST_LIMIT {
            return None;
        }
        let source_count = self.unanswered_counts.entry(source).or_default();
        if self.unanswered_count >= REQUEST_LIMIT / 2 && *source_count >= SOURCE_LIMIT {
            return None;
        }
        *source_count += 1;
        self.unanswered_count += 1;
        self.waiting.push((source, request));
        Some(self.waiting.len())
    }

    /// Puts an unanswered request of an earlier batch into the next one.
    pub(super) fn repeat_request(&mut self, source: IpAddr, request: T) {
        self.waiting.push((source, request));
    }

    pub(super) fn count_waiting(&self) -> usize {
        self.waiting.len()
    }

    /// Each returned request counts towards the limits until [`Self::record_answer`].
    pub(super) fn take_batch(&mut self, is_included: impl Fn(&T) -> bool) -> Vec<(IpAddr, T)> {
        let included = self.waiting.extract_if(.., |(_, request)| is_included(request));
        let mut batch = Vec::from_iter(included.take(MAXIMUM_RELAY_BATCH_LENGTH));
        batch.shrink_to_fit();
        self.waiting.shrink_to(2 * self.waiting.len());
        batch
    }

    pub(super) fn record_answer(&mut self, source: IpAddr) {
        self.unanswered_count -= 1;
        if let Entry::Occupied(entry) = self.unanswered_counts.entry(source).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_accepted(queue: &mut RequestQueue<()>, sources: impl IntoIterator<Item = u32>) -> usize {
        sources.into_iter().filter_map(|source| queue.push_request(source.to_be_bytes().into(), ())).count()
    }

    #[test]
    fn a_flooding_source_leaves_half_of_the_limit_to_others_and_answers_free_it() {
        let mut queue = RequestQueue::default();
        assert_eq!(count_accepted(&mut queue, vec![0; REQUEST_LIMIT]), REQUEST_LIMIT / 2);
        assert_eq!(count_accepted(&mut queue, [1; 100]), SOURCE_LIMIT);
        assert_eq!(count_accepted(&mut queue, 2..100_000), REQUEST_LIMIT / 2 - SOURCE_LIMIT);
        let batches = Vec::from_iter((0..64).map(|_| queue.take_batch(|()| true)));
        assert!(batches.iter().all(|batch| batch.len() == MAXIMUM_RELAY_BATCH_LENGTH));
        assert_eq!(count_accepted(&mut queue, [u32::MAX]), 0);
        batches.concat().into_iter().for_each(|(source, ())| queue.record_answer(source));
        assert_eq!((queue.unanswered_count, queue.unanswered_counts.len()), (0, 0));
    }
}
