//! Orders the key exchanges, which are most of a prover's CPU time.
//!
//! At most one runs per thread, so the runtime's own queues stay short and block relay never waits
//! behind a backlog of clients.
//!
//! A sync needs answers from 8 provers. If overloaded provers dropped connections at random, nearly
//! every sync would lose some and the rest would be wasted. So all provers derive the same priority
//! from the source address and the time, and drop the same syncs. See `journal/overload.md`.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    net::IpAddr,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// How often sources get a new rank, so that none is dropped for long.
const SOURCE_PERIOD: Duration = Duration::from_secs(2);
/// Connections from one source that arrive in one such period share a rank.
const ARRIVAL_PERIOD: Duration = Duration::from_millis(50);
/// The connections per source and [`SOURCE_PERIOD`] after which a source ranks behind all others.
const SOURCE_CONNECTION_LIMIT: u16 = 2048;
/// The number of counters that sources share by hash.
const SOURCE_COUNTER_COUNT: usize = 4096;

/// The lowest value is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    is_above_source_limit: bool,
    source_rank: u64,
    arrival_rank: u64,
    sequence: u64,
}

/// The same in every process of one release.
fn compute_rank(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

struct State {
    free_permit_count: usize,
    waiters: BTreeMap<Priority, oneshot::Sender<()>>,
    next_sequence: u64,
    source_period_index: u128,
    source_connection_counts: Vec<u16>,
}

impl State {
    fn assign_priority(&mut self, source: IpAddr, unix_time: Duration) -> Priority {
        let period_index = unix_time.as_millis() / SOURCE_PERIOD.as_millis();
        if std::mem::replace(&mut self.source_period_index, period_index) != period_index {
            self.source_connection_counts.fill(0);
        }
        let source_rank = compute_rank((source, period_index));
        let connection_count =
            &mut self.source_connection_counts[source_rank as usize % SOURCE_COUNTER_COUNT];
        *connection_count = connection_count.saturating_add(1);
        self.next_sequence += 1;
        if super::is_variant("fifo") || super::is_variant("lifo") {
            let sequence = if super::is_variant("fifo") { self.next_sequence } else { !self.next_sequence };
            return Priority { is_above_source_limit: false, source_rank: 0, arrival_rank: 0, sequence };
        }
        Priority {
            is_above_source_limit: *connection_count > SOURCE_CONNECTION_LIMIT,
            source_rank,
            arrival_rank: compute_rank(unix_time.as_millis() / ARRIVAL_PERIOD.as_millis()),
            sequence: self.next_sequence,
        }
    }
}

/// A semaphore whose waiters are served by priority.
pub(super) struct HandshakeQueue(Mutex<State>);

impl HandshakeQueue {
    pub(super) fn new(permit_count: usize) -> Self {
        Self(Mutex::new(State {
            free_permit_count: permit_count,
            waiters: BTreeMap::new(),
            next_sequence: 0,
            source_period_index: 0,
            source_connection_counts: vec![0; SOURCE_COUNTER_COUNT],
        }))
    }

    /// Waits for the right to run one key exchange. Cancel safe.
    pub(super) async fn acquire_permit(&self, source: IpAddr, unix_time: Duration) -> Permit<'_> {
        let (permit, grant) = self.enqueue(source, unix_time);
        match grant {
            Some(grant) => grant.await.expect("only the permit removes its waiter without a grant"),
            // The runtime polls the sockets first, so that any backlog forms in this queue.
            None => tokio::task::yield_now().await,
        }
        permit
    }

    fn enqueue(&self, source: IpAddr, unix_time: Duration) -> (Permit<'_>, Option<oneshot::Receiver<()>>) {
        let mut state = self.0.lock();
        let priority = state.assign_priority(source, unix_time);
        let permit = Permit { queue: self, priority };
        if state.free_permit_count > 0 {
            state.free_permit_count -= 1;
            return (permit, None);
        }
        let (sender, grant) = oneshot::channel();
        state.waiters.insert(priority, sender);
        (permit, Some(grant))
    }
}

/// A waiting or granted entry of a [`HandshakeQueue`]. Dropping a granted one grants the next.
pub(super) struct Permit<'a> {
    queue: &'a HandshakeQueue,
    priority: Priority,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        if state.waiters.remove(&self.priority).is_some() {
            return;
        }
        match state.waiters.pop_first() {
            // If that waiter is being cancelled, its own permit passes the grant on.
            Some((_, sender)) => drop(sender.send(())),
            None => state.free_permit_count += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_source(number: u8) -> IpAddr {
        [10, 0, 0, number].into()
    }

    /// Returns `sources` in the order in which a busy queue serves them.
    fn list_served(
        queue: &HandshakeQueue,
        sources: impl Iterator<Item = u8>,
        unix_time: Duration,
    ) -> Vec<u8> {
        let running = queue.enqueue(create_source(255), unix_time);
        let mut waiters: Vec<_> =
            sources.map(|number| (number, queue.enqueue(create_source(number), unix_time))).collect();
        drop(running);
        let mut served = Vec::new();
        while let Some(index) =
            waiters.iter_mut().position(|(_, (_, grant))| grant.as_mut().unwrap().try_recv().is_ok())
        {
            served.push(waiters.remove(index).0);
        }
        assert!(waiters.is_empty());
        served
    }

    #[test]
    fn provers_agree_on_the_order_and_change_it_each_period() {
        let expected = list_served(&HandshakeQueue::new(1), 0..20, Duration::ZERO);
        assert_eq!(list_served(&HandshakeQueue::new(1), (0..20).rev(), SOURCE_PERIOD / 2), expected);
        assert_ne!(list_served(&HandshakeQueue::new(1), 0..20, SOURCE_PERIOD), expected);
    }

    #[test]
    fn a_flooding_source_is_served_last() {
        let queue = HandshakeQueue::new(1);
        let first_source = list_served(&queue, 0..20, Duration::ZERO)[0];
        (0..SOURCE_CONNECTION_LIMIT)
            .for_each(|_| drop(queue.enqueue(create_source(first_source), Duration::ZERO)));
        assert_eq!(list_served(&queue, 0..20, Duration::ZERO)[19], first_source);
    }

    #[test]
    fn cancelled_waiters_lose_no_permit() {
        let queue = HandshakeQueue::new(1);
        let [running, waiting, granted] = [0; 3].map(|_| queue.enqueue(create_source(0), Duration::ZERO));
        drop(waiting);
        drop(running);
        drop(granted);
        assert_eq!(queue.0.lock().free_permit_count, 1);
    }
}
