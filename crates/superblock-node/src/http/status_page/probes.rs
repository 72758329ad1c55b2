//! Tests what wallets need and no other part of a node uses, while the status page is viewed: the listed entries, and the
//! TCP claims of the peers that do not answer by UDP.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use superblock_chain::ChainView;
use superblock_net::{
    dial::connect_tcp,
    transport::{self, ByteCounter},
    websocket::{Stream, connect_websocket, find_certificate_defect},
};
use superblock_wire::{
    EntryAddress, PeerAddress, PublicKey, Request, Response, decode, encode,
    message::MAXIMUM_MESSAGE_BYTES,
    relay::{KeyPrefix, RelayRequest, shorten_key},
};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::{NodeHandle, server::ListStatus};

/// The limit on one request and on the wait for a claimed tip, and the least time between the starts of two rounds.
const ROUND_DURATION: Duration = Duration::from_secs(5);
/// An older result is from an earlier visit of the page.
const RESULT_LIFETIME: Duration = Duration::from_secs(15);
/// How long a request for the page waits if there is no current result.
const RESULT_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on the entries of each transport in one round.
const ENTRY_LIMIT: usize = 8;
/// The peers whose claims an entry is asked for, as many as a wallet draws.
const RELAYED_PEER_LIMIT: usize = 8;
/// The limit on the peers in one round.
const PEER_LIMIT: usize = 32;

#[derive(Default)]
struct RepeatedProbe<T> {
    /// The start of the last round, and its task.
    round: Mutex<Option<(Instant, JoinSet<()>)>>,
    /// The end of the last finished round, and its result.
    result: watch::Sender<Option<(Instant, T)>>,
}

impl<T: Clone + Send + Sync + 'static> RepeatedProbe<T> {
    /// Starts `probe` if a round is due, and returns the current result.
    async fn fetch_result(&self, probe: impl Future<Output = T> + Send + 'static) -> Option<T> {
        let is_due = |(time, task): &mut (Instant, JoinSet<()>)| {
            time.elapsed() >= ROUND_DURATION && task.try_join_next().is_some()
        };
        if let mut round = self.round.lock()
            && round.as_mut().is_none_or(is_due)
        {
            let sender = self.result.clone();
            let task = async move {
                let result = probe.await;
                sender.send_replace(Some((Instant::now(), result)));
            };
            *round = Some((Instant::now(), JoinSet::from_iter([task])));
        }
        let mut receiver = self.result.subscribe();
        let update = receiver
            .wait_for(|result| result.as_ref().is_some_and(|(time, _)| time.elapsed() < RESULT_LIFETIME));
        timeout(RESULT_TIMEOUT, update).await.ok()?.ok()?.clone().map(|(_, result)| result)
    }
}

async fn send_request(node: &NodeHandle, address: &EntryAddress, request: Request) -> Option<Response> {
    let genesis_hash = node.load_snapshot().view().consensus().genesis().hash;
    let exchange = async {
        let mut stream: Box<dyn Stream> = Box::new(connect_tcp(&address.node).await.ok()?);
        if address.websocket.is_some() {
            stream = connect_websocket(stream, address).await.ok()?;
        }
        let (request, counter) = (encode(&request), ByteCounter::default());
        transport::connect(stream, &genesis_hash, &address.node.key, &request, MAXIMUM_MESSAGE_BYTES, counter)
            .await
            .ok()
    };
    decode(&timeout(ROUND_DURATION, exchange).await.ok()??.1).ok()
}

/// Returns whether `entry` answers. A browser cannot ask the peers, so a WebSocket must also relay a claim of one of `peers`.
async fn is_serving(node: &NodeHandle, entry: &EntryAddress, peers: &[KeyPrefix]) -> bool {
    let request = match entry.websocket.is_some() && !peers.is_empty() {
        true => Request::Relay(RelayRequest { nonce: rand::random(), peers: peers.to_vec() }),
        false => Request::Details,
    };
    match send_request(node, entry, request).await {
        Some(Response::RelayedClaims(reply)) => reply.list_claims().next().is_some(),
        response => response.is_some(),
    }
}

/// Returns whether `entries` is not empty, and none of them [is serving](is_serving).
async fn are_all_down(node: &NodeHandle, entries: &[EntryAddress], peers: &[KeyPrefix]) -> bool {
    let probes = FuturesUnordered::from_iter(entries.iter().map(|entry| is_serving(node, entry, peers)));
    !entries.is_empty() && !probes.any(std::future::ready).await
}

/// Returns a sentence if browsers reject the certificate of `entry`, which native wallets accept.
async fn check_certificate(node: &NodeHandle, entry: &EntryAddress) -> Option<String> {
    entry.websocket.as_ref().filter(|target| target.uses_tls)?;
    let check = async {
        let stream = Box::new(connect_tcp(&entry.node).await.ok()?);
        find_certificate_defect(stream, &entry.node.host, node.clock().read_time()).await.ok()?
    };
    let defect = timeout(ROUND_DURATION, check).await.ok()??;
    Some(format!("Browsers reject {}: {defect}.", entry.format_endpoint()))
}

async fn probe_entries(node: NodeHandle) -> Vec<String> {
    let list = node.peer_list().subscribe_active_list().borrow().clone();
    let [websocket_entries, direct_entries] = [true, false].map(|uses_websocket| {
        let entries = list.roles.entries.iter().filter(|entry| entry.websocket.is_some() == uses_websocket);
        entries.cloned().choose_multiple(&mut rand::rng(), ENTRY_LIMIT)
    });
    let keys = BTreeSet::from_iter(list.peers.iter().map(|peer| shorten_key(&peer.key)));
    let peers = keys.into_iter().choose_multiple(&mut rand::rng(), RELAYED_PEER_LIMIT);
    let (lacks_websocket, lacks_direct, certificate_warnings) = tokio::join!(
        are_all_down(&node, &websocket_entries, &peers),
        are_all_down(&node, &direct_entries, &peers),
        join_all(websocket_entries.iter().map(|entry| check_certificate(&node, entry))),
    );
    let warnings = [
        lacks_websocket.then(|| {
            "No WebSocket entry answers this node with a peer's claim. Browsers need one.".to_owned()
        }),
        lacks_direct.then(|| "No entry answers this node by TCP, so entries add no capacity.".to_owned()),
    ];
    warnings.into_iter().chain(certificate_warnings).flatten().collect()
}

/// Returns the key of `peer` if it claims work by TCP that the node does not obtain.
async fn probe_peer(node: &NodeHandle, peer: PeerAddress) -> Option<PublicKey> {
    let key = peer.key;
    let Response::Claim(claim) = send_request(node, &peer.into(), Request::Claim).await? else { return None };
    let work = claim.tip.header.work;
    let download = node.wait_for_snapshot(|snapshot| snapshot.tip().work >= work);
    timeout(ROUND_DURATION, download).await.is_err().then_some(key)
}

#[derive(Default)]
pub(in crate::http) struct PageProbes {
    entry_warnings: RepeatedProbe<Vec<String>>,
    unserved_keys: RepeatedProbe<Vec<PublicKey>>,
}

impl PageProbes {
    /// Returns the banner's sentences about the entries.
    pub async fn list_entry_warnings(&self, node: &NodeHandle) -> Vec<String> {
        let warnings = self.entry_warnings.fetch_result(probe_entries(node.clone())).await;
        warnings.unwrap_or_else(|| vec!["The test of the entries has not finished.".to_owned()])
    }

    /// Sets `is_unserved` for each peer of `list` that ignores UDP, and stalls the wallets that then ask it by TCP.
    pub async fn mark_unserved_peers(&self, node: &NodeHandle, list: &mut ListStatus) {
        let mut peers =
            Vec::from_iter(list.peers.iter_mut().filter(|peer| peer.is_responsive == Some(false)));
        let addresses = Vec::from_iter(peers.iter().take(PEER_LIMIT).map(|peer| peer.address.clone()));
        let node = node.clone();
        let probe = async move {
            let keys = join_all(addresses.into_iter().map(|peer| probe_peer(&node, peer))).await;
            keys.into_iter().flatten().collect()
        };
        if !peers.is_empty()
            && let Some(keys) = self.unserved_keys.fetch_result(probe).await
        {
            peers.iter_mut().for_each(|peer| peer.is_unserved |= keys.contains(&peer.address.key));
        }
    }
}
