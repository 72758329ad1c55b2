//! Puts a [`ContactLog`] between a client and its link.

use std::{collections::HashMap, sync::Arc};

use superblock_client::{
    DatagramExchange, Dialer, Environment, Stream,
    driver::{dial_tcp, exchange_udp},
};
use superblock_wire::PublicKey;

use crate::recording::ContactLog;

/// An admission probe and its reply are no request for a claim and no answer.
const PROBE_BYTES: usize = 1;

/// Returns `inner` with its traffic recorded in `log`. `indexes` has each key's index in the address book.
pub(super) fn observe_environment(
    inner: Environment,
    log: &ContactLog,
    indexes: &Arc<HashMap<PublicKey, usize>>,
) -> Environment {
    let stream_context = Arc::new((inner.clone(), log.clone(), indexes.clone()));
    let datagram_context = stream_context.clone();
    let dialer: Dialer = Arc::new(move |peer| {
        let (context, peer) = (stream_context.clone(), peer.clone());
        Box::pin(async move {
            let (inner, log, indexes) = &*context;
            let connect = async {
                match &inner.dialer {
                    Some(dialer) => dialer(&peer).await,
                    None => Ok(Box::new(dial_tcp(inner, &peer).await?) as Box<dyn Stream>),
                }
            };
            Ok(Box::new(log.observe_stream(indexes[&peer.key], connect).await?) as Box<dyn Stream>)
        })
    });
    let exchange: DatagramExchange = Arc::new(move |peer, request| {
        let (context, peer, request) = (datagram_context.clone(), peer.clone(), request.to_vec());
        Box::pin(async move {
            let (inner, log, indexes) = &*context;
            let index = (request.len() > PROBE_BYTES).then(|| indexes[&peer.key]);
            index.inspect(|index| log.record_request(*index));
            let reply = match &inner.datagram_exchange {
                Some(exchange) => exchange(&peer, &request).await,
                None => exchange_udp(inner, &peer, &request).await,
            };
            index.inspect(
                |index| if reply.is_ok() { log.record_reply(*index) } else { log.record_failure(*index) },
            );
            reply
        })
    });
    Environment { dialer: Some(dialer), datagram_exchange: Some(exchange), ..inner }
}
