//! Bounds the open connections and their unsent bytes by eviction.
//!
//! A new connection is never refused, so idle connections cannot lock real clients out. Thousands
//! of phones share one carrier address, so one source may fill the table; but once it is full, the
//! source that holds most loses its least recently active connection.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::descriptors::fit_reserved_count;

/// The evicted connections that may still be open.
const CLOSING_LIMIT: usize = 64;
/// The connections of the public listener. The buffers of HTTP and WebSocket take up to 27 KiB each, eight times as much as TCP's.
const PUBLIC_CONNECTION_LIMIT: usize = 6144;

/// Returns the IPv4 address or the IPv6 /48 prefix: the most that one subscriber usually controls.
pub(super) fn get_source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip_address) => Ipv6Addr::from_bits(ip_address.to_bits() >> 80 << 80).into(),
        ip_address => ip_address,
    }
}

/// The position of a connection's latest activity among all activities.
type Sequence = u64;

struct Entry {
    source: IpAddr,
    is_public: bool,
    /// Dropping this ends the connection's task.
    _eviction: oneshot::Sender<()>,
}

/// How much of one resource each source holds.
#[derive(Default)]
struct Usage {
    total: usize,
    /// Each source's total, and the amount of each of its connections.
    sources: HashMap<IpAddr, (usize, BTreeMap<Sequence, usize>)>,
    /// Each source's total with its least recently active connection.
    ranking: BTreeSet<(usize, Reverse<Sequence>)>,
}

impl Usage {
    fn set_amount(&mut self, source: IpAddr, sequence: Sequence, amount: usize) {
        let (source_total, amounts) = self.sources.entry(source).or_default();
        if let Some(oldest) = amounts.keys().next() {
            self.ranking.remove(&(*source_total, Reverse(*oldest)));
        }
        let old_amount = amounts.remove(&sequence).unwrap_or(0);
        amounts.extend((amount > 0).then_some((sequence, amount)));
        (*source_total, self.total) = (*source_total + amount - old_amount, self.total + amount - old_amount);
        match amounts.keys().next() {
            Some(oldest) => drop(self.ranking.insert((*source_total, Reverse(*oldest)))),
            None => drop(self.sources.remove(&source)),
        }
    }

    /// Returns the connection to evict if `amount` more would exceed `limit`.
    fn find_victim(&self, amount: usize, limit: usize) -> Option<Sequence> {
        self.ranking.last().filter(|_| self.total + amount > limit).map(|(_, oldest)| oldest.0)
    }
}

#[derive(Default)]
struct State {
    next_sequence: Sequence,
    entries: HashMap<Sequence, Entry>,
    connections: Usage,
    public_connections: Usage,
    unsent_bytes: Usage,
}

impl State {
    fn insert(&mut self, entry: Entry) -> Sequence {
        self.next_sequence += 1;
        self.connections.set_amount(entry.source, self.next_sequence, 1);
        if entry.is_public {
            self.public_connections.set_amount(entry.source, self.next_sequence, 1);
        }
        self.entries.insert(self.next_sequence, entry);
        self.next_sequence
    }

    fn remove(&mut self, sequence: Sequence) -> Option<Entry> {
        let entry = self.entries.remove(&sequence)?;
        self.connections.set_amount(entry.source, sequence, 0);
        if entry.is_public {
            self.public_connections.set_amount(entry.source, sequence, 0);
        }
        self.unsent_bytes.set_amount(entry.source, sequence, 0);
        Some(entry)
    }
}

/// What a table reports.
#[derive(Clone, Default)]
pub(crate) struct TableMetrics {
    pub(super) open_count: Gauge,
    pub(super) accepted_count: Counter,
    pub(super) evicted_count: Counter,
}

struct SharedTable {
    state: Mutex<State>,
    connection_limit: usize,
    unsent_byte_limit: usize,
    descriptors: Arc<Semaphore>,
    metrics: TableMetrics,
}

impl SharedTable {
    fn evict(&self, state: &mut State, victim: Sequence) {
        state.remove(victim);
        self.metrics.evicted_count.inc();
    }
}

/// The open connections of one service. Dropping it ends all of them.
pub(crate) struct ConnectionTable(Arc<SharedTable>);

impl ConnectionTable {
    pub(crate) fn new(connection_limit: usize, unsent_byte_limit: usize, metrics: TableMetrics) -> Self {
        let descriptors = Arc::new(Semaphore::new(connection_limit + fit_reserved_count(CLOSING_LIMIT)));
        Self(Arc::new(SharedTable {
            state: Mutex::default(),
            connection_limit,
            unsent_byte_limit,
            descriptors,
            metrics,
        }))
    }

    /// Waits until enough evicted connections have closed for one more to be accepted.
    pub(crate) async fn reserve_descriptor(&self) -> OwnedSemaphorePermit {
        self.0.descriptors.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Runs the future that `serve` returns as a task, until it ends or is evicted.
    pub(crate) fn spawn_connection<F>(
        &self,
        address: SocketAddr,
        descriptor: OwnedSemaphorePermit,
        serve: impl FnOnce(ConnectionSlot) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let (mut slot, eviction) = self.insert(address);
        slot.descriptor = Some(descriptor);
        // Boxed, because the block below would otherwise hold two copies of the future.
        let connection = Box::pin(serve(slot));
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = eviction => {}
                () = connection => {}
            }
        });
    }

    fn insert(&self, address: SocketAddr) -> (ConnectionSlot, oneshot::Receiver<()>) {
        let (table, source) = (&self.0, get_source(address));
        let (eviction_sender, eviction) = oneshot::channel();
        let mut state = table.state.lock();
        if let Some(victim) = state.connections.find_victim(1, table.connection_limit) {
            table.evict(&mut state, victim);
        }
        let sequence = state.insert(Entry { source, is_public: false, _eviction: eviction_sender });
        table.metrics.accepted_count.inc();
        table.metrics.open_count.inc();
        (ConnectionSlot { table: table.clone(), sequence, address, descriptor: None }, eviction)
    }
}

impl Drop for ConnectionTable {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        *state = State::default();
    }
}

/// One connection's entry in a [`ConnectionTable`].
pub(crate) struct ConnectionSlot {
    table: Arc<SharedTable>,
    sequence: Sequence,
    address: SocketAddr,
    descriptor: Option<OwnedSemaphorePermit>,
}

impl ConnectionSlot {
    pub(super) fn remote_address(&self) -> SocketAddr {
        self.address
    }

    /// Counts this new connection toward [`PUBLIC_CONNECTION_LIMIT`].
    pub(super) fn mark_public(&mut self) {
        let mut state = self.table.state.lock();
        let Some(entry) = state.remove(self.sequence) else { return };
        if let Some(victim) = state.public_connections.find_victim(1, PUBLIC_CONNECTION_LIMIT) {
            self.table.evict(&mut state, victim);
        }
        self.sequence = state.insert(Entry { is_public: true, ..entry });
    }

    /// Counts this connection toward the source of `address`, which a trusted proxy has named.
    pub(super) fn set_remote_address(&mut self, address: SocketAddr) {
        self.address = address;
        self.record_activity(0);
    }

    /// Makes this connection the most recently active, with `unsent_byte_count` bytes buffered.
    pub(crate) fn record_activity(&mut self, unsent_byte_count: usize) {
        let mut state = self.table.state.lock();
        let Some(entry) = state.remove(self.sequence) else { return };
        self.sequence = state.insert(Entry { source: get_source(self.address), ..entry });
        while let Some(victim) =
            state.unsent_bytes.find_victim(unsent_byte_count, self.table.unsent_byte_limit)
        {
            self.table.evict(&mut state, victim);
        }
        state.unsent_bytes.set_amount(get_source(self.address), self.sequence, unsent_byte_count);
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.state.lock().remove(self.sequence);
        self.table.metrics.open_count.dec();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    type Inserted = (ConnectionSlot, oneshot::Receiver<()>);

    fn insert_from(table: &ConnectionTable, host_numbers: impl IntoIterator<Item = u8>) -> Vec<Inserted> {
        host_numbers.into_iter().map(|number| table.insert(([10, 0, 0, number], 1).into())).collect()
    }

    fn list_evicted(connections: &mut [Inserted]) -> Vec<usize> {
        (0..connections.len())
            .filter(|index| connections[*index].1.try_recv() == Err(TryRecvError::Closed))
            .collect()
    }

    #[test]
    fn a_full_table_evicts_the_least_recently_active() {
        let table = ConnectionTable::new(8, 0, TableMetrics::default());
        let mut connections = insert_from(&table, 0..8);
        connections[0].0.record_activity(0);
        connections.extend(insert_from(&table, 8..10));
        assert_eq!(list_evicted(&mut connections), [1, 2]);
        drop(table);
        assert_eq!(list_evicted(&mut connections).len(), 10);
    }

    #[test]
    fn a_source_above_its_share_evicts_only_itself() {
        let table = ConnectionTable::new(8, 0, TableMetrics::default());
        let mut connections = insert_from(&table, [1, 2, 2, 2, 2, 2, 2, 2]);
        assert!(list_evicted(&mut connections).is_empty());
        connections.extend(insert_from(&table, [2, 2, 2]));
        assert_eq!(list_evicted(&mut connections), [1, 2, 3]);
    }

    #[test]
    fn many_flooding_sources_do_not_evict_a_source_that_holds_less() {
        let table = ConnectionTable::new(300, 20_000, TableMetrics::default());
        let mut connections = insert_from(&table, [200]);
        connections[0].0.record_activity(100);
        for number in (0..100).cycle().take(2000) {
            connections.extend(insert_from(&table, [number]));
            connections.last_mut().unwrap().0.record_activity(100 * usize::from(number < 80));
        }
        let evicted = list_evicted(&mut connections);
        assert!(evicted.len() > 1700 && !evicted.contains(&0));
    }

    #[test]
    fn public_connections_beyond_their_limit_evict_only_public_ones_of_the_largest_source() {
        let table = ConnectionTable::new(2 * PUBLIC_CONNECTION_LIMIT, 0, TableMetrics::default());
        let mut connections = insert_from(&table, [1, 2].into_iter().chain([1; PUBLIC_CONNECTION_LIMIT + 1]));
        for (slot, _) in &mut connections[1..] {
            slot.mark_public();
            slot.record_activity(0);
        }
        assert_eq!(list_evicted(&mut connections), [2, 3]);
        connections.clear();
        assert_eq!(table.0.state.lock().public_connections.total, 0);
    }

    #[test]
    fn unsent_bytes_evict_the_oldest_writer() {
        let table = ConnectionTable::new(8, 100, TableMetrics::default());
        let mut connections = insert_from(&table, 0..5);
        for (index, byte_count) in [(1, 60), (1, 0), (2, 50), (3, 50), (4, 10)] {
            connections[index].0.record_activity(byte_count);
        }
        assert_eq!(list_evicted(&mut connections), [2]);
        connections.clear();
        let state = table.0.state.lock();
        assert_eq!((state.unsent_bytes.total, state.connections.sources.len()), (0, 0));
    }

    #[test]
    fn one_ipv6_prefix_is_one_source() {
        let parse_source = |text: &str| get_source(text.parse().unwrap());
        assert_eq!(parse_source("[2001:db8::1]:1"), parse_source("[2001:db8:0:ffff::2]:2"));
        assert_ne!(parse_source("[2001:db8::1]:1"), parse_source("[2001:db8:1::1]:1"));
        assert_eq!(parse_source("[::ffff:10.0.0.1]:1"), parse_source("10.0.0.1:2"));
    }
}
