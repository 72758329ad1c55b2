//! Records a client's datagrams between the client and its link.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use superblock_client::{DatagramSocket, Environment, io::UdpSockets};
use superblock_wire::{
    Claim, PeerAddress, PublicKey, Request,
    datagram::{DatagramReply, DatagramRequest},
    message::{ShortHash, shorten_hash},
};

use super::{
    observer::Observer,
    replies::{Body, SyncReplies},
};
use crate::recording::{ContactLog, get_unix_micros};

/// What the link of one sync has carried.
pub(super) struct SyncTraffic {
    /// Each key's index in the address book.
    indexes: Arc<HashMap<PublicKey, usize>>,
    pub observer: Arc<Observer>,
    pub contacts: Mutex<ContactLog>,
    pub replies: Mutex<SyncReplies>,
}

impl SyncTraffic {
    pub(super) fn new(indexes: Arc<HashMap<PublicKey, usize>>, observer: Arc<Observer>) -> Self {
        Self { indexes, observer, contacts: Mutex::default(), replies: Mutex::default() }
    }

    /// Records an authentic `claim` that answers a request of `request_us`, and returns its tip.
    pub(super) fn add_claim(&self, peer: usize, claim: &Claim, request_us: u64, time_us: u64) -> ShortHash {
        let (id, tip) = self.replies.lock().add_claim(&self.observer, peer, claim);
        self.contacts.lock().record_claim(peer, id, request_us, time_us);
        shorten_hash(&tip.hash)
    }
}

/// Returns `inner` with its datagrams recorded in `traffic`.
pub(super) fn observe_environment(inner: Environment, traffic: &Arc<SyncTraffic>) -> Environment {
    let (create_inner, traffic) = (inner.datagram_socket.clone(), traffic.clone());
    let create_socket = move || -> Box<dyn DatagramSocket> {
        let inner =
            create_inner.as_ref().map_or_else(|| Box::<UdpSockets>::default() as _, |create| create());
        Box::new(ObservedSocket { inner, traffic: traffic.clone(), requests: Vec::new() })
    };
    Environment { datagram_socket: Some(Arc::new(create_socket)), ..inner }
}

struct SentRequest {
    time_us: u64,
    peer: PeerAddress,
    request: DatagramRequest,
}

struct ObservedSocket {
    inner: Box<dyn DatagramSocket>,
    traffic: Arc<SyncTraffic>,
    requests: Vec<SentRequest>,
}

impl ObservedSocket {
    /// A reply counts only if it comes from the address of its request.
    fn observe_reply(&self, source: SocketAddr, datagram: &[u8]) -> Option<()> {
        let reply = DatagramReply::decode(datagram)?;
        let (DatagramReply::Claim { tag, .. } | DatagramReply::Data { tag, .. }) = reply else { return None };
        let SentRequest { peer, request, .. } = self
            .requests
            .iter()
            .rfind(|sent| sent.request.get_tag() == tag && sent.peer.to_socket_address() == Some(source))?;
        let index = self.traffic.indexes[&peer.key];
        let (tip, body, chunk) = match (request, reply) {
            (
                DatagramRequest::Claim { nonce, stripe: range, .. },
                DatagramReply::Claim { signed, stripe, .. },
            ) => {
                let claim = self.traffic.observer.authenticate_claim(peer, nonce, &signed)?;
                let first_use = self.requests.iter().find(
                    |sent| matches!(&sent.request, DatagramRequest::Claim { nonce: other, .. } if other == nonce),
                )?;
                let tip = self.traffic.add_claim(index, &claim, first_use.time_us, get_unix_micros());
                (tip, Body::Update { rounded_height: range.as_ref()?.rounded_height }, stripe?)
            }
            (DatagramRequest::Data { tip, range, .. }, DatagramReply::Data { chunk, .. }) => {
                (*tip, Body::Update { rounded_height: range.rounded_height }, chunk)
            }
            (
                &DatagramRequest::Query {
                    tip,
                    request: Request::Proof { after_height, before_height, .. },
                    ..
                },
                DatagramReply::Data { chunk, .. },
            ) => (tip, Body::Proof { after_height, before_height }, chunk),
            _ => return None,
        };
        self.traffic.replies.lock().add_chunk(index, tip, body, chunk);
        Some(())
    }
}

impl DatagramSocket for ObservedSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        let time_us = get_unix_micros();
        self.traffic.contacts.lock().record_request(self.traffic.indexes[&peer.key], time_us);
        let request = DatagramRequest::decode(datagram);
        self.requests.extend(request.map(|request| SentRequest { time_us, peer: peer.clone(), request }));
        self.inner.send_datagram(peer, datagram)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let (source, datagram) = ready!(self.inner.poll_datagram(context));
        self.observe_reply(source, &datagram);
        Poll::Ready((source, datagram))
    }
}
