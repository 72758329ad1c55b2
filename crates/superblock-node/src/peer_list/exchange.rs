//! Spreads the signed list: a node compares versions with a few others, and the newer list wins.
//!
//! It uses connections of the client protocol, so the peer protocol has no message for it.

use std::{collections::BTreeSet, error::Error, net::IpAddr, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::IteratorRandom;
use superblock_chain::ChainView;
use superblock_net::transport::{self, ByteCounter, Connection};
use superblock_wire::{
    PeerAddress, PeerListError, Request, Response, decode, encode, message::MAXIMUM_MESSAGE_BYTES,
};
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::{AdoptListError, NodeHandle, blocking::run_blocking, peer::link::connect_from};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The nodes that are asked in the first round with a new version. Other rounds ask one.
const NEW_VERSION_FANOUT: usize = 8;
/// A version does not tell whether a list is named, or has its roles. Once in so many rounds, and in the first with a new
/// version, the named list is offered or requested whatever the versions are.
const FULL_ROUND_PERIOD: u64 = 5;

type ExchangeResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Runs until the future is dropped.
pub(crate) async fn exchange_lists(node: NodeHandle, source_ip: Option<IpAddr>) {
    let (mut rounds, mut exchanges, mut last_version) =
        (interval(ROUND_INTERVAL), FuturesUnordered::new(), None);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut round_count = 0;
    loop {
        tokio::select! {
            Some(()) = exchanges.next() => continue,
            _ = rounds.tick() => {}
        }
        if node.peer_list().get_configured_publisher().is_none() {
            continue;
        }
        round_count += 1;
        let version = Some(node.peer_list().get_version());
        let is_new_version = std::mem::replace(&mut last_version, version) != version;
        let fanout = if is_new_version { NEW_VERSION_FANOUT } else { 1 };
        let is_full_round = is_new_version || round_count % FULL_ROUND_PERIOD == 0;
        let outbound_peers = node.list_peers().into_iter().filter_map(|info| info.peer);
        let addresses: BTreeSet<_> = outbound_peers.chain(node.subscribe_seeds().borrow().clone()).collect();
        for address in addresses.into_iter().choose_multiple(&mut rand::rng(), fanout) {
            let node = &node;
            exchanges.push(async move {
                let result =
                    timeout(EXCHANGE_TIMEOUT, exchange_list(node, &address, source_ip, is_full_round)).await;
                if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    tracing::debug!(%address, %error, "cannot exchange the peer list");
                }
            });
        }
    }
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
