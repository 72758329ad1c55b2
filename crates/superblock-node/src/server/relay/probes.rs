//! Probes the listed machines in rotation, at a rate that does not depend on the length of the list.
//!
//! A probe registers the relay's address at a machine, and measures its round trip, before an overload begins.
//! See `journal/large-lists.md`.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::{machine::Machine, peer::Peer};
use crate::{server::Server, sleep_aligned};

/// The time between two probes of the rotation. A machine that was asked more recently is skipped.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The first probes of a list have a shorter interval.
const INITIAL_PROBE_COUNT: usize = 32;
const INITIAL_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The delays before the repetitions of an unanswered probe.
const RETRY_DELAY_SECONDS: [u64; 4] = [1, 2, 4, 8];
/// The peers that one selection examines.
const MAXIMUM_SCAN_LENGTH: usize = 32;

/// Probes the current directory if that lists the local key, and closes idle sockets. Runs until the future is dropped.
pub(super) async fn run_probes(server: &Server) {
    let (directory, mut cursor) = (server.relay.directory.load_full(), ProbeCursor::new());
    let (peers, mut probes) = (directory.get_peers(), FuturesUnordered::new());
    for tick_index in 0.. {
        let interval = if tick_index < INITIAL_PROBE_COUNT { INITIAL_PROBE_INTERVAL } else { PROBE_INTERVAL };
        let mut tick = std::pin::pin!(sleep_aligned(interval));
        tokio::select! {
            () = &mut tick => {}
            () = probes.by_ref().collect() => tick.await,
        }
        server.relay.socket_pool.close_idle_sockets(Instant::now());
        if directory.local_role.is_some()
            && let Some((peer, machine)) = cursor.select_target(peers, list_due_machines)
        {
            probes.push(probe_machine(server, peer, machine));
        }
    }
}

fn list_due_machines(peer: &Arc<Peer>) -> Vec<(Arc<Peer>, Arc<Machine>)> {
    let is_due = |machine: &Arc<Machine>| {
        machine.get_request_time().is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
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
    // Only a request with a valid cookie registers an address, and a cookie can expire within one rotation.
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
