//! Tests the listed entries while the status page is viewed. No other part of a node connects to them.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use superblock_chain::{ChainView, Hash};
use superblock_net::{
    dial::connect_tcp,
    transport::{self, ByteCounter},
    websocket::{Stream, connect_websocket},
};
use superblock_wire::{EntryAddress, Request, encode, message::MAXIMUM_MESSAGE_BYTES};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::NodeHandle;

/// The limit on one round of probes, and the least time between the starts of two.
const ROUND_DURATION: Duration = Duration::from_secs(5);
/// The limit on the addresses of each transport in one round.
const ADDRESS_LIMIT: usize = 8;

#[derive(Default)]
pub(in crate::http) struct EntryProbes {
    /// The start of the last round, and its task.
    round: Mutex<Option<(Instant, JoinSet<()>)>>,
    warnings: Arc<Mutex<Vec<&'static str>>>,
}

async fn probe_entry(entry: &EntryAddress, genesis_hash: &Hash) -> Option<()> {
    let mut stream: Box<dyn Stream> = Box::new(connect_tcp(&entry.node).await.ok()?);
    if entry.websocket.is_some() {
        stream = connect_websocket(stream, entry).await.ok()?;
    }
    let (request, counter) = (encode(&Request::Details), ByteCounter::default());
    transport::connect(stream, genesis_hash, &entry.node.key, &request, MAXIMUM_MESSAGE_BYTES, counter)
        .await
        .ok()
        .map(drop)
}

/// Returns whether `entries` is not empty, and none of them answers.
async fn are_all_down(entries: Vec<EntryAddress>, genesis_hash: &Hash) -> bool {
    let entries = entries.into_iter().choose_multiple(&mut rand::rng(), ADDRESS_LIMIT);
    let mut probes =
        FuturesUnordered::from_iter(entries.iter().map(|entry| probe_entry(entry, genesis_hash)));
    let wait_for_answer = async {
        while probes.next().await?.is_none() {}
        Some(())
    };
    !entries.is_empty() && timeout(ROUND_DURATION, wait_for_answer).await.ok().flatten().is_none()
}

impl EntryProbes {
    /// Returns the banner's sentences from the last finished round, and starts the next if that is due.
    pub fn list_warnings(&self, node: &NodeHandle) -> Vec<&'static str> {
        let mut round = self.round.lock();
        if round
            .as_mut()
            .is_none_or(|(time, task)| time.elapsed() >= ROUND_DURATION && task.try_join_next().is_some())
        {
            let list = node.peer_list().subscribe_active_list().borrow().clone();
            let genesis_hash = node.load_snapshot().view().consensus().genesis().hash;
            let (warnings, mut task) = (self.warnings.clone(), JoinSet::new());
            task.spawn(async move {
                let (websocket_entries, direct_entries): (Vec<_>, Vec<_>) =
                    list.roles.entries.iter().cloned().partition(|entry| entry.websocket.is_some());
                let (lacks_websocket, lacks_direct) = tokio::join!(
                    are_all_down(websocket_entries, &genesis_hash),
                    are_all_down(direct_entries, &genesis_hash)
                );
                let results = [
                    lacks_websocket.then_some("No WebSocket entry answers this node. Browsers need one."),
                    lacks_direct.then_some("No entry answers this node by TCP, so entries add no capacity."),
                ];
                *warnings.lock() = results.into_iter().flatten().collect();
            });
            *round = Some((Instant::now(), task));
        }
        self.warnings.lock().clone()
    }
}
