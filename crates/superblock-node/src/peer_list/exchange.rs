//! Spreads the signed list: a node compares versions with a few others, and the newer list wins.
//!
//! It uses connections of the client protocol, so the peer protocol has no message for it.

use std::{collections::BTreeSet, error::Error, net::IpAddr, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::IteratorRandom;
use superblock_chain::ChainView;
use superblock_wire::{
    PeerAddress, Request, Response, decode, encode,
    message::MAXIMUM_MESSAGE_BYTES,
    transport::{self, ByteCounter},
};
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::{NodeHandle, chain_service::run_blocking, peer::link::connect_from};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The nodes that are asked in the first round with a new version. Other rounds ask one.
const NEW_VERSION_FANOUT: usize = 8;

/// Runs until the future is dropped.
pub(crate) async fn exchange_lists(node: NodeHandle, source_ip: Option<IpAddr>) {
    let (mut rounds, mut exchanges, mut last_version) =
        (interval(ROUND_INTERVAL), FuturesUnordered::new(), None);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(()) = exchanges.next() => continue,
            _ = rounds.tick() => {}
        }
        let version = Some(node.peer_list().get_version());
        let fanout =
            if std::mem::replace(&mut last_version, version) == version { 1 } else { NEW_VERSION_FANOUT };
        let outbound_peers = node.list_peers().into_iter().filter_map(|info| info.peer);
        let addresses: BTreeSet<_> = outbound_peers.chain(node.subscribe_seeds().borrow().clone()).collect();
        for address in addresses.into_iter().choose_multiple(&mut rand::rng(), fanout) {
            let node = &node;
            exchanges.push(async move {
                let result = timeout(EXCHANGE_TIMEOUT, exchange_list(node, &address, source_ip)).await;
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
) -> Result<(), Box<dyn Error + Send + Sync>> {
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
    let Response::Details { details, .. } = decode(&response)? else { return Err("expected details".into()) };
    let version = node.peer_list().get_version();
    let messages = match node.peer_list().get_bytes() {
        _ if details.list_version > version => vec![encode(&Request::PeerList)],
        Some(bytes) if details.list_version < version => vec![encode(&Request::OfferPeerList), bytes],
        _ => return Ok(()),
    };
    connection.writer.write_messages(&messages).await?;
    if let Response::PeerList(Some(bytes)) =
        decode(&connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await?)?
    {
        let node = node.clone();
        run_blocking(move || node.peer_list().adopt_list(bytes)).await?;
    }
    Ok(())
}
