//! The listed machines that have signed a higher list version than the node's.
//!
//! Nobody offers a list to an entry or a monitor, and until those have it, each wallet downloads it from a peer.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use superblock_wire::PeerAddress;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

/// The least time between two selections, and between two of one source. A hostile one can sign any version.
const SELECTION_INTERVAL: Duration = Duration::from_millis(250);
const SOURCE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
struct State {
    versions: BTreeMap<PeerAddress, u64>,
    selections: Vec<(PeerAddress, Instant)>,
}

#[derive(Default)]
pub(super) struct NewerSources {
    state: Mutex<State>,
    reports: Notify,
}

impl NewerSources {
    pub(super) fn add_source(&self, address: &PeerAddress, version: u64) {
        let state = &mut *self.state.lock();
        state.selections.retain(|(_, time)| time.elapsed() < SOURCE_INTERVAL);
        if state.selections.iter().all(|(other, _)| other != address) {
            state.versions.insert(address.clone(), version);
            self.reports.notify_one();
        }
    }

    /// Waits for the next source whose version exceeds that of `get_version`. It is cancel safe.
    pub(super) async fn select_source(&self, get_version: impl Fn() -> u64) -> PeerAddress {
        let last_time = self.state.lock().selections.last().map(|(_, time)| *time);
        if let Some(time) = last_time {
            sleep_until(time + SELECTION_INTERVAL).await;
        }
        loop {
            if let Some(address) = self.take_source(get_version()) {
                return address;
            }
            self.reports.notified().await;
        }
    }

    fn take_source(&self, own_version: u64) -> Option<PeerAddress> {
        let state = &mut *self.state.lock();
        state.versions.retain(|_, version| *version > own_version);
        let address = state.versions.keys().choose(&mut rand::rng())?.clone();
        state.versions.remove(&address);
        state.selections.push((address.clone(), Instant::now()));
        Some(address)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_newer_source_is_selected_once_in_its_interval() {
        let parse_address =
            |port| format!("{}@127.0.0.1:{port}", "1".repeat(64)).parse::<PeerAddress>().unwrap();
        let (sources, addresses) = (NewerSources::default(), [1, 2, 3].map(parse_address));
        for _ in 0..2 {
            let (start_time, mut selected) = (Instant::now(), Vec::new());
            loop {
                addresses
                    .iter()
                    .zip([6, 7, 5])
                    .for_each(|(address, version)| sources.add_source(address, version));
                let Ok(address) = timeout(SOURCE_INTERVAL, sources.select_source(|| 5)).await else { break };
                assert_eq!(start_time.elapsed(), SELECTION_INTERVAL * selected.len() as u32);
                selected.push(address);
            }
            selected.sort();
            assert_eq!(selected, addresses[..2]);
        }
    }
}
