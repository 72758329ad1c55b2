//! Bounds the open connections and their unsent bytes by eviction.
//!
//! A new connection is never refused, so idle connections cannot lock real clients out. Thousands
//! of phones share one carrier address, so one source may fill the table; but once it is full, a
//! source that holds a quarter of it evicts only its own connections.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::oneshot;

/// The divisor of the connection limit that gives one source's share.
const SOURCE_SHARE_DIVISOR: usize = 4;

/// Returns the IPv4 address or the IPv6 /64 prefix: what one subscriber usually controls.
pub(super) fn get_source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip_address) => Ipv6Addr::from_bits(ip_address.to_bits() >> 64 << 64).into(),
        ip_address => ip_address,
    }
}

/// The position of a connection's latest activity among all activities.
type Sequence = u64;

struct Entry {
    source: IpAddr,
    /// Dropping this ends the connection's task.
    _eviction: oneshot::Sender<()>,
}

#[derive(Default)]
struct State {
    next_sequence: Sequence,
    entries: BTreeMap<Sequence, Entry>,
    sequences_by_source: HashMap<IpAddr, BTreeSet<Sequence>>,
    unsent_byte_counts: BTreeMap<Sequence, usize>,
    total_unsent_byte_count: usize,
}

impl State {
    fn insert(&mut self, entry: Entry) -> Sequence {
        self.next_sequence += 1;
        self.sequences_by_source.entry(entry.source).or_default().insert(self.next_sequence);
        self.entries.insert(self.next_sequence, entry);
        self.next_sequence
    }

    fn remove(&mut self, sequence: Sequence) -> Option<Entry> {
        let entry = self.entries.remove(&sequence)?;
        self.total_unsent_byte_count -= self.unsent_byte_counts.remove(&sequence).unwrap_or(0);
        let sequences = self.sequences_by_source.get_mut(&entry.source).expect("every entry is indexed");
        sequences.remove(&sequence);
        if sequences.is_empty() {
            self.sequences_by_source.remove(&entry.source);
        }
        Some(entry)
    }

    fn choose_victim(&self, source: IpAddr, source_share: usize) -> Option<Sequence> {
        let own_sequences = self.sequences_by_source.get(&source).filter(|own| own.len() >= source_share);
        own_sequences.map_or_else(|| self.entries.keys().next(), BTreeSet::first).copied()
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
    metrics: TableMetrics,
}

impl SharedTable {
    fn evict(&self, state: &mut State, victim: Sequence) {
        state.remove(victim);
        self.metrics.evicted_count.inc();
    }
}

/// The open connections of one listener. Dropping it ends all of them.
pub(crate) struct ConnectionTable(Arc<SharedTable>);

impl ConnectionTable {
    pub(crate) fn new(connection_limit: usize, unsent_byte_limit: usize, metrics: TableMetrics) -> Self {
        Self(Arc::new(SharedTable { state: Mutex::default(), connection_limit, unsent_byte_limit, metrics }))
    }

    /// Runs the future that `serve` returns as a task, until it ends or is evicted.
    pub(crate) fn spawn_connection<F>(&self, address: SocketAddr, serve: impl FnOnce(ConnectionSlot) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (slot, eviction) = self.insert(address);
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
        if state.entries.len() >= table.connection_limit
            && let Some(victim) = state.choose_victim(source, table.connection_limit / SOURCE_SHARE_DIVISOR)
        {
            table.evict(&mut state, victim);
        }
        let sequence = state.insert(Entry { source, _eviction: eviction_sender });
        table.metrics.accepted_count.inc();
        table.metrics.open_count.inc();
        (ConnectionSlot { table: table.clone(), sequence, address }, eviction)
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
}

impl ConnectionSlot {
    pub(super) fn remote_address(&self) -> SocketAddr {
        self.address
    }

    /// Makes this connection the most recently active, with `unsent_byte_count` bytes buffered.
    pub(crate) fn record_activity(&mut self, unsent_byte_count: usize) {
        let mut state = self.table.state.lock();
        let Some(entry) = state.remove(self.sequence) else { return };
        self.sequence = state.insert(entry);
        while state.total_unsent_byte_count + unsent_byte_count > self.table.unsent_byte_limit
            && let Some((&victim, _)) = state.unsent_byte_counts.first_key_value()
        {
            self.table.evict(&mut state, victim);
        }
        if unsent_byte_count > 0 {
            state.unsent_byte_counts.insert(self.sequence, unsent_byte_count);
            state.total_unsent_byte_count += unsent_byte_count;
        }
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
    fn unsent_bytes_evict_the_oldest_writer() {
        let table = ConnectionTable::new(8, 100, TableMetrics::default());
        let mut connections = insert_from(&table, 0..5);
        for (index, byte_count) in [(1, 60), (1, 0), (2, 50), (3, 50), (4, 10)] {
            connections[index].0.record_activity(byte_count);
        }
        assert_eq!(list_evicted(&mut connections), [2]);
        connections.clear();
        let state = table.0.state.lock();
        assert_eq!((state.total_unsent_byte_count, state.sequences_by_source.len()), (0, 0));
    }

    #[test]
    fn one_ipv6_prefix_is_one_source() {
        let parse_source = |text: &str| get_source(text.parse().unwrap());
        assert_eq!(parse_source("[2001:db8::1]:1"), parse_source("[2001:db8::f:2]:2"));
        assert_ne!(parse_source("[2001:db8::1]:1"), parse_source("[2001:db8:0:1::1]:1"));
        assert_eq!(parse_source("[::ffff:10.0.0.1]:1"), parse_source("10.0.0.1:2"));
    }
}
