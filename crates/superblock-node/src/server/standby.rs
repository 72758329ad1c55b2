//! Keeps claims flowing while a job blocks a worker.
//!
//! A page fault or a write can wait for a stalled disk without a bound. The blocked thread may also be the one that polls the server's
//! sockets. Wallets would take the silent node for a dead one, and could adopt a lighter fork. So a task with a thread of its own watches
//! the workers, and serves the same sockets itself until they continue. Running every job on another thread would cost a wake-up each.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::net::TcpListener;

use super::{
    Server, accept_clients, connection_table::ConnectionTable, datagram_socket::BoundSocket,
    datagrams::DatagramService, workers::Workers,
};

/// A worker is blocked if two checks at this interval find it in the same turn.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct StallMonitor {
    /// By worker, the starts and ends of its turns. An odd count is a running turn.
    event_counts: Box<[AtomicU64]>,
    is_stalled: AtomicBool,
}

impl StallMonitor {
    pub(super) fn new(worker_count: usize) -> Self {
        Self { event_counts: (0..worker_count).map(|_| 0.into()).collect(), is_stalled: false.into() }
    }

    /// Runs the `turn` of the worker at `index`.
    pub(super) fn watch_turn(&self, index: usize, turn: impl FnOnce()) {
        self.event_counts[index].fetch_add(1, Relaxed);
        turn();
        self.event_counts[index].fetch_add(1, Relaxed);
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.is_stalled.load(Relaxed)
    }

    async fn wait_for_state(&self, expected: bool) {
        let read_counts = || Vec::from_iter(self.event_counts.iter().map(|count| count.load(Relaxed)));
        while self.is_stalled() != expected {
            let counts = read_counts();
            tokio::time::sleep(CHECK_INTERVAL).await;
            let is_stalled = counts.iter().zip(read_counts()).any(|(&old, new)| old == new && old % 2 == 1);
            self.is_stalled.store(is_stalled, Relaxed);
        }
    }
}

/// Serves the server's sockets whenever a worker is blocked. No task of its runtime may wait for the disk.
pub(super) async fn run_standby(
    server: Arc<Server>,
    workers: Arc<Workers>,
    table: Arc<ConnectionTable>,
    [datagram_socket, listener]: [OwnedFd; 2],
) {
    // A registered socket would wake this runtime for each packet.
    let register_sockets = || -> io::Result<_> {
        let socket =
            BoundSocket::from_descriptor(datagram_socket.try_clone()?)?.register(server.metrics.clone())?;
        Ok((socket, TcpListener::from_std(listener.try_clone()?.into())?))
    };
    loop {
        server.stalls.wait_for_state(true).await;
        match register_sockets() {
            Ok((socket, listener)) => {
                let standby = workers.create_standby(DatagramService::new(server.clone(), socket));
                let mut tasks = tokio::task::JoinSet::new();
                tasks.spawn(standby.run_worker(None));
                tasks.spawn(accept_clients(server.clone(), listener, table.clone()));
                server.stalls.wait_for_state(false).await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot serve claims while a worker is blocked");
                server.stalls.wait_for_state(false).await;
            }
        }
        // The standby may have taken a wake-up that was meant for a worker.
        server.scheduler.wake_worker();
    }
}

#[cfg(test)]
mod tests;
