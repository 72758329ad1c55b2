//! Probes the listed machines in rotation, at a rate that does not depend on the length of the list.
//!
//! A probe registers the relay's address at a machine, and measures its round trip, before an overload begins.
//! See `journal/large-lists.md`.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use superblock_wire::relay::KeyPrefix;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::{machine::Machine, peer::Peer};
use crate::{clock::compute_aligned_deadline, server::Server, sleep_aligned};

/// The time between two probes of the rotation.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Replaces that for [`FAST_PROBE_COUNT`] probes after each request of the status page, and at the start of a list that they cover.
const FAST_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const FAST_PROBE_COUNT: usize = 32;
/// A machine that was asked more recently is not probed.
const MINIMUM_REQUEST_AGE: Duration = Duration::from_secs(1);
/// The delays before the repetitions of an unanswered probe.
const RETRY_DELAY_SECONDS: [u64; 2] = [1, 4];
/// The peers that one selection examines.
const MAXIMUM_SCAN_LENGTH: usize = 32;

/// The probes that are needed before their turn.
#[derive(Default)]
pub(super) struct ProbeRequests {
    remaining_fast_count: AtomicUsize,
    peers: Mutex<BTreeSet<KeyPrefix>>,
    changes: Notify,
}

impl ProbeRequests {
    pub(super) fn request_fast_probes(&self) {
        self.remaining_fast_count.store(FAST_PROBE_COUNT, Relaxed);
        self.changes.notify_one();
    }

    /// Probes the machines of the listed key with `prefix` at once.
    pub(super) fn request_probe(&self, prefix: KeyPrefix) {
        self.peers.lock().insert(prefix);
        self.changes.notify_one();
    }

    fn get_interval(&self) -> Duration {
        if self.remaining_fast_count.load(Relaxed) > 0 { FAST_PROBE_INTERVAL } else { PROBE_INTERVAL }
    }
}

/// Probes the current directory if that lists the local key, and closes idle sockets. Runs until the future is dropped.
pub(super) async fn run_probes(server: &Server) {
    let (directory, mut cursor) = (server.relay.directory.load_full(), ProbeCursor::new());
    let (peers, requests, mut probes) =
        (directory.get_peers(), &directory.probe_requests, FuturesUnordered::new());
    if peers.len() <= FAST_PROBE_COUNT {
        requests.request_fast_probes();
    }
    let mut tick_time = compute_aligned_deadline(PROBE_INTERVAL);
    loop {
        let targets = tokio::select! {
            Some(()) = probes.next() => continue,
            () = requests.changes.notified() => {
                tick_time = tick_time.min(compute_aligned_deadline(requests.get_interval()));
                let prefixes = std::mem::take(&mut *requests.peers.lock());
                prefixes.iter().filter_map(|prefix| directory.find_peer(prefix)).flat_map(list_due_machines).collect()
            }
            // A probe carries the load report, without which the phones of other entries send further hellos.
            () = server.admission.first_wait.notified(), if peers.len() <= FAST_PROBE_COUNT => {
                peers.iter().flat_map(list_due_machines).collect()
            }
            () = sleep_until(tick_time) => {
                requests.remaining_fast_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).ok();
                tick_time = compute_aligned_deadline(requests.get_interval());
                server.relay.socket_pool.close_idle_sockets(Instant::now());
                Vec::from_iter(cursor.select_target(peers, list_due_machines))
            }
        };
        if directory.local_role.is_some() {
            probes.extend(targets.into_iter().map(|(peer, machine)| probe_machine(server, peer, machine)));
        }
    }
}

fn list_due_machines(peer: &Arc<Peer>) -> Vec<(Arc<Peer>, Arc<Machine>)> {
    let is_due = |machine: &Arc<Machine>| {
        machine.get_request_time().is_none_or(|time| time.elapsed() >= MINIMUM_REQUEST_AGE)
    };
    peer.list_machines().filter(is_due).map(|machine| (peer.clone(), machine)).collect()
}

/// Repeats the probe until the peer answers, or something else asks `machine`.
async fn probe_machine(server: &Server, peer: Arc<Peer>, machine: Arc<Machine>) {
    let send_probe = async || {
        server.metrics.relay().probe_count.inc();
        peer.fetch_first_claim(server, rand::random(), Some(machine.clone())).await.is_some()
    };
    let (previous_cookie, mut delays) = (machine.get_cookie(), RETRY_DELAY_SECONDS.into_iter());
    while !send_probe().await {
        let (Some(seconds), request_time) = (delays.next(), machine.get_request_time()) else { return };
        sleep_aligned(Duration::from_secs(seconds)).await;
        if machine.get_request_time() != request_time {
            return;
        }
    }
    // A machine that has registered the address repeats the cookie. Any other needs a request with its new one.
    if machine.get_cookie() != previous_cookie {
        send_probe().await;
    }
}

struct ProbeCursor<T> {
    /// Starts at a random value, so that nodes which start together probe different peers.
    peer_index: usize,
    /// The remaining targets of the peer at `peer_index`.
    targets: Vec<T>,
}

impl<T> ProbeCursor<T> {
    fn new() -> Self {
        Self { peer_index: rand::random::<u16>().into(), targets: Vec::new() }
    }

    /// Returns the next target. `list_targets` returns those of one member of `peers` that are due.
    fn select_target<P>(&mut self, peers: &[P], list_targets: impl Fn(&P) -> Vec<T>) -> Option<T> {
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
