//! Spreads the signed list: a node compares versions with a few others, and the newer list wins.
//!
//! It uses connections of the client protocol, so the peer protocol has no message for it.

use std::{error::Error, net::IpAddr, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::IteratorRandom;
use superblock_chain::ChainView;
use superblock_net::transport::{self, ByteCounter, Connection};
use superblock_wire::{
    PeerAddress, PeerListError, Request, Response, decode, encode, message::MAXIMUM_MESSAGE_BYTES,
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    AdoptListError, NodeHandle, blocking::run_blocking, clock::compute_aligned_deadline,
    peer::link::connect_from,
};

/// The time between two rounds is 1 s after each change of the list, and grows by 1 s with each full round up to this.
const MAXIMUM_ROUND_INTERVAL_SECONDS: u64 = 10;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The nodes that are asked in the first round after a change of the list. Other rounds ask one.
const NEW_LIST_FANOUT: usize = 8;
/// A version does not tell whether a list is named, or has its roles. Once in so many rounds, and in the first after a
/// change, the named list is offered or requested whatever the versions are.
const FULL_ROUND_PERIOD: u64 = 5;

type ExchangeResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Runs until the future is dropped.
pub(crate) async fn exchange_lists(node: NodeHandle, source_ip: Option<IpAddr>) {
    let mut lists = node.peer_list().subscribe_active_list();
    let (mut round_index, mut round_time) = (0, Instant::now());
    let run_exchange = async |address: PeerAddress, is_full_round| {
        let result =
            timeout(EXCHANGE_TIMEOUT, exchange_list(&node, &address, source_ip, is_full_round)).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::debug!(%address, %error, "cannot exchange the peer list");
        }
    };
    let mut exchanges = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(()) = exchanges.next() => continue,
            address = node.peer_list().newer_sources.select_source(|| node.peer_list().get_version()) => {
                exchanges.push(run_exchange(address, false));
                continue;
            }
            Ok(()) = lists.changed() => round_index = 0,
            () = sleep_until(round_time), if node.peer_list().get_configured_publisher().is_some() => {}
        }
        if node.peer_list().get_configured_publisher().is_none() {
            continue;
        }
        let fanout = if round_index == 0 { NEW_LIST_FANOUT } else { 1 };
        let is_full_round = round_index % FULL_ROUND_PERIOD == 0;
        round_index += 1;
        let interval_seconds = round_index.div_ceil(FULL_ROUND_PERIOD).min(MAXIMUM_ROUND_INTERVAL_SECONDS);
        round_time = compute_aligned_deadline(Duration::from_secs(interval_seconds));
        for address in choose_addresses(&node, fanout) {
            exchanges.push(run_exchange(address, is_full_round));
        }
    }
}

/// Returns up to `count` random seeds and outbound peers.
fn choose_addresses(node: &NodeHandle, count: usize) -> Vec<PeerAddress> {
    let outbound_peers = Vec::from_iter(node.list_peers().into_iter().filter_map(|info| info.peer));
    let seeds = node.subscribe_seeds();
    let seeds = seeds.borrow();
    let addresses = seeds.iter().chain(outbound_peers.iter().filter(|peer| !seeds.contains(peer)));
    addresses.choose_multiple(&mut rand::rng(), count).into_iter().cloned().collect()
}

async fn exchange_list(
    node: &NodeHandle,
    address: &PeerAddress,
    source_ip: Option<IpAddr>,
    is_full_round: bool,
) -> ExchangeResult<()> {
    let genesis_hash = node.load_snapshot().view().consensus().genesis().hash;
    let (stream, request) = (connect_from(source_ip, address).await?, encode(&Request::Details));
    let (mut connection, response) = transport::connect(
        stream,
        &genesis_hash,
        &address.key,
        &request,
        MAXIMUM_MESSAGE_BYTES,
        ByteCounter::default(),
    )
    .await?;
    let (store, mut peer_version) = (node.peer_list(), decode_list_version(&response)?);
    let (version, whole_bytes, named_bytes) =
        (store.get_version(), store.get_whole_bytes(), store.get_named_bytes());
    let is_whole = whole_bytes.is_some();
    let named_bytes = named_bytes.filter(|bytes| Some(bytes) != whole_bytes.as_ref());
    if let Some(bytes) = whole_bytes.filter(|_| peer_version < version || is_full_round) {
        peer_version = offer_list(&mut connection, bytes).await?;
    }
    // A node of release 0.4.0 has refused the roles.
    if let Some(bytes) = named_bytes.filter(|_| peer_version < version) {
        offer_list(&mut connection, bytes).await?;
    }
    if (peer_version > version || (is_full_round && !is_whole && peer_version > 0))
        && fetch_list(node, &mut connection, Request::NamedPeerList).await?
    {
        // A node of release 0.4.0 closes the connection.
        fetch_list(node, &mut connection, Request::PeerListWithRoles).await?;
    }
    Ok(())
}

fn decode_list_version(response: &[u8]) -> ExchangeResult<u64> {
    let Response::Details { details, .. } = decode(response)? else { return Err("expected details".into()) };
    Ok(details.list_version)
}

/// Returns the version that the peer has afterwards.
async fn offer_list(connection: &mut Connection, bytes: Vec<u8>) -> ExchangeResult<u64> {
    connection.writer.write_messages(&[encode(&Request::OfferPeerList), bytes]).await?;
    decode_list_version(&connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await?)
}

/// Returns whether the received list lacks its roles.
async fn fetch_list(
    node: &NodeHandle,
    connection: &mut Connection,
    request: Request,
) -> ExchangeResult<bool> {
    connection.writer.write_messages(&[encode(&request)]).await?;
    if let Response::PeerList(Some(bytes)) =
        decode(&connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await?)?
    {
        let node = node.clone();
        if let Err(error) = run_blocking(move || node.peer_list().adopt_list(bytes)).await {
            tracing::debug!(%error, "refused a peer list");
            return Ok(matches!(error, AdoptListError::Invalid(PeerListError::WrongRoles)));
        }
    }
    Ok(false)
}
