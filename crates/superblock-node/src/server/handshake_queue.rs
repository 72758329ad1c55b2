//! Orders the key exchanges of connections.
//!
//! At most one runs per thread, so the runtime's own queues stay short and block relay never waits
//! behind a backlog of clients. The order is first in, first out, except that a flooding source
//! waits behind all others. `journal/overload.md` compares other orders.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// How often the counts per source are reset.
const SOURCE_PERIOD: Duration = Duration::from_secs(2);
/// The connections per source and [`SOURCE_PERIOD`] after which a source waits behind all others.
const SOURCE_CONNECTION_LIMIT: u16 = 2048;
/// The number of counters that sources share by hash.
const SOURCE_COUNTER_COUNT: usize = 4096;

/// The lowest value is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    is_above_source_limit: bool,
    sequence: u64,
}

struct State {
    free_permit_count: usize,
    waiters: BTreeMap<Priority, oneshot::Sender<()>>,
    next_sequence: u64,
    source_period_start: Instant,
    source_hasher: RandomState,
    source_connection_counts: Vec<u16>,
}

impl State {
    fn assign_priority(&mut self, source: IpAddr, now: Instant) -> Priority {
        if now >= self.source_period_start + SOURCE_PERIOD {
            (self.source_period_start, self.source_hasher) = (now, RandomState::new());
            self.source_connection_counts.fill(0);
        }
        let counter_index = self.source_hasher.hash_one(source) as usize % SOURCE_COUNTER_COUNT;
        let connection_count = &mut self.source_connection_counts[counter_index];
        *connection_count = connection_count.saturating_add(1);
        self.next_sequence += 1;
        Priority {
            is_above_source_limit: *connection_count > SOURCE_CONNECTION_LIMIT,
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
            source_period_start: Instant::now(),
            source_hasher: RandomState::new(),
            source_connection_counts: vec![0; SOURCE_COUNTER_COUNT],
        }))
    }

    /// Waits for the right to run one key exchange. Cancel safe.
    pub(super) async fn acquire_permit(&self, source: IpAddr, now: Instant) -> Permit<'_> {
        let (permit, grant) = self.enqueue(source, now);
        if let Some(grant) = grant {
            grant.await.expect("only the permit removes its waiter without a grant");
        }
        // The runtime polls the sockets and runs the datagrams' turn first, so that any backlog
        // forms in this queue and claims are answered promptly.
        tokio::task::yield_now().await;
        permit
    }

    fn enqueue(&self, source: IpAddr, now: Instant) -> (Permit<'_>, Option<oneshot::Receiver<()>>) {
        let mut state = self.0.lock();
        let priority = state.assign_priority(source, now);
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

    /// Returns the sources 0 to 19, which arrive in that order, as a busy queue serves them.
    fn list_served(queue: &HandshakeQueue, now: Instant) -> Vec<u8> {
        let running = queue.enqueue(create_source(255), now);
        let mut waiters: Vec<_> =
            (0..20).map(|number| (number, queue.enqueue(create_source(number), now))).collect();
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
    fn a_flooding_source_waits_behind_others_for_one_period() {
        let (now, queue) = (Instant::now(), HandshakeQueue::new(1));
        (0..SOURCE_CONNECTION_LIMIT).for_each(|_| drop(queue.enqueue(create_source(0), now)));
        // Another source can share the flooding one's counter.
        let position = list_served(&queue, now).iter().position(|number| *number == 0);
        assert!(position > Some(15), "{position:?}");
        let later = Instant::now() + SOURCE_PERIOD;
        assert_eq!(list_served(&queue, later), Vec::from_iter(0..20));
    }

    #[test]
    fn cancelled_waiters_lose_no_permit() {
        let queue = HandshakeQueue::new(1);
        let [running, waiting, granted] = [0; 3].map(|_| queue.enqueue(create_source(0), Instant::now()));
        drop(waiting);
        drop(running);
        drop(granted);
        assert_eq!(queue.0.lock().free_permit_count, 1);
    }
}
