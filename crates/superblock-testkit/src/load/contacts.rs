//! Records a client's traffic between the client and its link.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use superblock_client::{
    DatagramSocket, Dialer, Environment, Stream,
    io::{UdpSockets, dial_tcp},
};
use superblock_wire::{
    PeerAddress, PublicKey,
    datagram::{DatagramReply, DatagramRequest},
};

use super::{observer::Observer, replies::SyncReplies};
use crate::recording::ContactLog;

/// What the link of one sync has carried.
pub(super) struct SyncTraffic {
    /// Each key's index in the address book.
    pub indexes: Arc<HashMap<PublicKey, usize>>,
    pub observer: Arc<Observer>,
    pub contacts: ContactLog,
    pub replies: Mutex<SyncReplies>,
}

/// Returns `inner` with its traffic recorded in `traffic`.
pub(super) fn observe_environment(inner: Environment, traffic: &Arc<SyncTraffic>) -> Environment {
    let stream_context = Arc::new((inner.clone(), traffic.clone()));
    let datagram_context = stream_context.clone();
    let dialer: Dialer = Arc::new(move |peer| {
        let (context, peer) = (stream_context.clone(), peer.clone());
        Box::pin(async move {
            let (inner, traffic) = &*context;
            let connect = async {
                match &inner.dialer {
                    Some(dialer) => dialer(&peer).await,
                    None => Ok(Box::new(dial_tcp(inner, &peer).await?) as Box<dyn Stream>),
                }
            };
            let stream = traffic.contacts.observe_stream(traffic.indexes[&peer.key], connect).await?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    });
    let create_socket = move || -> Box<dyn DatagramSocket> {
        let (inner, traffic) = &*datagram_context;
        let inner = inner
            .datagram_socket
            .as_ref()
            .map_or_else(|| Box::<UdpSockets>::default() as _, |create| create());
        Box::new(ObservedSocket { inner, traffic: traffic.clone(), requests: Vec::new() })
    };
    Environment { dialer: Some(dialer), datagram_socket: Some(Arc::new(create_socket)), ..inner }
}

struct ObservedSocket {
    inner: Box<dyn DatagramSocket>,
    traffic: Arc<SyncTraffic>,
    requests: Vec<(PeerAddress, DatagramRequest)>,
}

impl ObservedSocket {
    /// A reply counts only if it comes from the address of its request.
    fn observe_reply(&self, source: SocketAddr, datagram: &[u8]) -> Option<()> {
        let reply = DatagramReply::decode(datagram)?;
        let (DatagramReply::Claim { tag, .. } | DatagramReply::Data { tag, .. }) = reply else { return None };
        let (peer, request) = self
            .requests
            .iter()
            .rfind(|(peer, request)| request.get_tag() == tag && peer.to_socket_address() == Some(source))?;
        let SyncTraffic { indexes, observer, contacts, replies } = &*self.traffic;
        let index = indexes[&peer.key];
        match (request.clone(), reply) {
            (
                DatagramRequest::Claim { nonce, stripe: range, .. },
                DatagramReply::Claim { signed, stripe, .. },
            ) => {
                let claim = observer.authenticate_claim(peer, &nonce, &signed)?;
                let mut replies = replies.lock();
                let tip = replies.add_claim(observer, index, &claim);
                range
                    .zip(stripe)
                    .into_iter()
                    .for_each(|(range, chunk)| replies.add_chunk(index, Some(tip), range, chunk));
            }
            (DatagramRequest::Data { tip, range, .. }, DatagramReply::Data { chunk, .. }) => {
                replies.lock().add_chunk(index, Some(tip), range, chunk);
            }
            _ => return None,
        }
        contacts.record_reply(index);
        Some(())
    }
}

impl DatagramSocket for ObservedSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        let index = self.traffic.indexes[&peer.key];
        self.traffic.contacts.record_request(index);
        self.requests.extend(DatagramRequest::decode(datagram).map(|request| (peer.clone(), request)));
        self.inner.send_datagram(peer, datagram).inspect_err(|_| self.traffic.contacts.record_failure(index))
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let (source, datagram) = ready!(self.inner.poll_datagram(context));
        self.observe_reply(source, &datagram);
        Poll::Ready((source, datagram))
    }
}
