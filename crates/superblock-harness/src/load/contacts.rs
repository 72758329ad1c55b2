//! Records a client's datagrams between the client and its link.

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use superblock_checker::recording::{AnswerRecord, ContactLog, RecordId, get_unix_micros};
use superblock_client::{DatagramSocket, Environment, io::UdpSockets};
use superblock_wire::{
    Claim, PeerAddress, PublicKey, RelayedAttestations, Request,
    datagram::{
        Chunk, DatagramReply, DatagramRequest, Nonce, SignedClaim, find_joint_tail_length, split_bundle,
        split_replies,
    },
    decode,
    message::{ShortHash, shorten_hash},
    relay::{RelayRequest, RelayedClaims, shorten_key},
};

use super::{
    observer::Observer,
    peers::AddressBook,
    replies::{Body, Origin, SyncReplies, join_chunks},
};

/// What the link of one sync has carried.
pub(super) struct SyncTraffic {
    address_book: Arc<AddressBook>,
    pub observer: Arc<Observer>,
    pub contacts: Mutex<ContactLog>,
    pub replies: Mutex<SyncReplies>,
    /// The value of [`SyncRecord::attestations`](superblock_checker::recording::SyncRecord::attestations).
    pub attestations: Mutex<Vec<(usize, RecordId)>>,
    /// The value of [`SyncRecord::answers`](superblock_checker::recording::SyncRecord::answers).
    pub answers: Mutex<Vec<AnswerRecord>>,
    /// The peers that a newer list has added. They have no contact, so their claims are in `answers`.
    pub added_peers: Mutex<Vec<PeerAddress>>,
}

impl SyncTraffic {
    pub(super) fn new(address_book: Arc<AddressBook>, observer: Arc<Observer>) -> Self {
        Self {
            address_book,
            observer,
            contacts: Mutex::default(),
            replies: Mutex::default(),
            attestations: Mutex::default(),
            answers: Mutex::default(),
            added_peers: Mutex::default(),
        }
    }

    /// Returns the index in the address book of the peer with `key`.
    pub(super) fn find_index(&self, key: &PublicKey) -> Option<usize> {
        self.address_book.find_index(&shorten_key(key))
    }

    /// Records any reply of `node`, unless an earlier one has shown as much.
    pub(super) fn add_answer(&self, node: PublicKey, stated_tip: Option<(ShortHash, bool)>, time_us: u64) {
        let is_known = |answer: &AnswerRecord| {
            answer.node == node && (stated_tip.is_none() || answer.stated_tip == stated_tip)
        };
        let has_claim = || self.find_index(&node).is_some_and(|index| self.contacts.lock().has_claim(index));
        let mut answers = self.answers.lock();
        if !answers.iter().any(is_known) && (stated_tip.is_some() || !has_claim()) {
            answers.push(AnswerRecord { node, time_us, stated_tip });
        }
    }

    /// Records an authentic `claim` that answers a request of `request_us`, and returns its tip.
    pub(super) fn add_claim(&self, peer: usize, claim: &Claim, request_us: u64, time_us: u64) -> ShortHash {
        let (id, tip) = self.replies.lock().add_claim(&self.observer, peer, claim);
        self.contacts.lock().record_claim(peer, id, request_us, time_us);
        shorten_hash(&tip.hash)
    }

    /// Returns the claim, if the peer with the index `peer` has signed it for `nonce`.
    pub(super) fn authenticate_claim(
        &self,
        peer: usize,
        nonce: &Nonce,
        signed: &SignedClaim,
    ) -> Option<Claim> {
        self.observer.authenticate_claim(&self.address_book.get_replicas(peer)[0], nonce, signed)
    }

    /// Records those of the `relayed` attestations that their monitors have signed for the nonce of `request`.
    pub(super) fn add_attestations(&self, request: &RelayRequest, relayed: &RelayedAttestations) {
        let (monitors, Some(root)) = (&self.address_book.monitors, relayed.compute_root(&request.nonce))
        else {
            return;
        };
        for (position, signed) in relayed.list_attestations() {
            if let Some(prefix) = request.peers.get(position)
                && let Some(index) = monitors.iter().position(|monitor| shorten_key(&monitor.key) == *prefix)
                && let Some(Claim { tip, is_ready, .. }) =
                    self.observer.authenticate_attestation(&monitors[index], &root, signed)
            {
                let id = self.observer.observe_claim(tip.header.to_reference(tip.compute_hash()), is_ready);
                let mut attestations = self.attestations.lock();
                if !attestations.contains(&(index, id)) {
                    attestations.push((index, id));
                }
            }
        }
    }

    /// Records each peer that `request` names as asked.
    pub(super) fn add_relay_request(&self, request: &RelayRequest, time_us: u64) {
        for peer in request.peers.iter().filter_map(|prefix| self.address_book.find_index(prefix)) {
            self.contacts.lock().record_request(peer, time_us);
        }
    }

    /// Records those of the `relayed` claims that their peers have signed for the nonce of `request`.
    pub(super) fn add_relayed_claims(
        &self,
        request: &RelayRequest,
        relayed: &RelayedClaims,
        request_us: u64,
        time_us: u64,
    ) {
        let Some(root) = relayed.compute_root(&request.nonce) else { return };
        for (position, signed) in relayed.list_claims() {
            self.replies.lock().add_relayed_tip(request.nonce, &signed.get_unverified_claim().0);
            let Some(prefix) = request.peers.get(position) else { continue };
            if let Some(peer) = self.address_book.find_index(prefix) {
                if let Some(claim) = self.authenticate_claim(peer, &root, &signed) {
                    self.add_claim(peer, &claim, request_us, time_us);
                }
            } else if let Some(peer) =
                self.added_peers.lock().iter().find(|peer| shorten_key(&peer.key) == *prefix)
                && let Some(claim) = self.observer.authenticate_claim(peer, &root, &signed)
            {
                self.add_answer(peer.key, Some(get_stated_tip(&claim)), time_us);
            }
        }
    }
}

/// Returns the value of [`AnswerRecord::stated_tip`] for `claim`.
pub(super) fn get_stated_tip(claim: &Claim) -> (ShortHash, bool) {
    (shorten_hash(&claim.tip.compute_hash()), claim.is_ready)
}

/// Returns `inner` with its datagrams recorded in `traffic`.
pub(super) fn observe_environment(inner: Environment, traffic: &Arc<SyncTraffic>) -> Environment {
    let (create_inner, traffic) = (inner.datagram_socket.clone(), traffic.clone());
    let create_socket = move || -> Box<dyn DatagramSocket> {
        let inner =
            create_inner.as_ref().map_or_else(|| Box::<UdpSockets>::default() as _, |create| create());
        Box::new(ObservedSocket {
            inner,
            traffic: traffic.clone(),
            requests: Vec::new(),
            relay_chunks: Vec::new(),
        })
    };
    Environment { datagram_socket: Some(Arc::new(create_socket)), ..inner }
}

struct SentRequest {
    time_us: u64,
    peer: PeerAddress,
    request: DatagramRequest,
    origin: Origin,
}

struct ObservedSocket {
    inner: Box<dyn DatagramSocket>,
    traffic: Arc<SyncTraffic>,
    requests: Vec<SentRequest>,
    /// The parts of incomplete relay replies, with their nonces, by ascending offset.
    relay_chunks: Vec<(Nonce, Chunk)>,
}

/// Adds `chunk` of the reply to `nonce` to `chunks`. Removes and returns that reply once it is complete.
fn add_relay_chunk(chunks: &mut Vec<(Nonce, Chunk)>, nonce: Nonce, chunk: Chunk) -> Option<Vec<u8>> {
    let body = (nonce, chunk.body_length);
    let is_part = |(nonce, part): &(Nonce, Chunk)| (*nonce, part.body_length) == body;
    let position = chunks.partition_point(|(_, part)| part.offset <= chunk.offset);
    chunks.insert(position, (nonce, chunk));
    let bytes = join_chunks(chunks.iter().filter(|entry| is_part(entry)).map(|(_, part)| part))?;
    chunks.retain(|entry| !is_part(entry));
    Some(bytes)
}

impl ObservedSocket {
    /// Returns the time at which `nonce` first left the client.
    fn find_request_time(&self, nonce: &Nonce) -> Option<u64> {
        self.requests.iter().find_map(|sent| match &sent.request {
            DatagramRequest::Claim { nonce: other, .. }
            | DatagramRequest::Relay { request: RelayRequest { nonce: other, .. }, .. } => {
                (other == nonce).then_some(sent.time_us)
            }
            _ => None,
        })
    }

    /// A reply counts only if it comes from the address of its request.
    fn observe_reply(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<()> {
        let reply = DatagramReply::decode(datagram)?;
        let (DatagramReply::Claim { tag, .. }
        | DatagramReply::Data { tag, .. }
        | DatagramReply::Unavailable { tag }
        | DatagramReply::Hello { tag, .. }
        | DatagramReply::Wait { tag, .. }
        | DatagramReply::Attestation { tag, .. }) = reply;
        let index = self.requests.iter().rposition(|sent| {
            sent.request.get_tag() == tag && sent.peer.to_socket_address() == Some(source)
        })?;
        let (node, time_us) = (self.requests[index].peer.key, get_unix_micros());
        let is_peer = self.traffic.find_index(&node).is_some();
        let stated_tip = match (&self.requests[index].request, &reply) {
            (_, DatagramReply::Hello { status, .. }) => Some((status.tip, status.is_ready)),
            // The contact of a peer has its claims.
            (DatagramRequest::Claim { .. }, _) if is_peer => None,
            (_, DatagramReply::Claim { signed, .. }) => {
                Some(get_stated_tip(&signed.get_unverified_claim().0))
            }
            _ => None,
        };
        self.observe_content(index, reply);
        self.traffic.add_answer(node, stated_tip, time_us);
        Some(())
    }

    /// Records the claims, attestations and proof data in the `reply` to the request at `request_index`.
    fn observe_content(&mut self, request_index: usize, reply: DatagramReply) -> Option<()> {
        let SentRequest { peer, request, origin, .. } = &self.requests[request_index];
        if let (
            DatagramRequest::Attest { request: relay_request, .. }
            | DatagramRequest::Hello { attest: Some(relay_request), .. }
            | DatagramRequest::Relay { request: relay_request, .. },
            DatagramReply::Data { chunk, .. },
        ) = (request, &reply)
        {
            let bytes = add_relay_chunk(&mut self.relay_chunks, relay_request.nonce, chunk.clone())?;
            if !matches!(request, DatagramRequest::Relay { .. }) {
                let (relayed, tail) = RelayedAttestations::decode_with_tail(&bytes)?;
                self.traffic.add_attestations(relay_request, &relayed);
                if let (DatagramRequest::Attest { tail: Some(asked), .. }, Some(tail)) = (request, tail) {
                    let (index, body) = (
                        self.traffic.find_index(&peer.key)?,
                        Body::Update { rounded_height: asked.rounded_height },
                    );
                    self.traffic.replies.lock().add_chunk(index, tail.tip, body, tail.chunk, Origin::Tail);
                }
            } else {
                let request_us = self.find_request_time(&relay_request.nonce)?;
                self.traffic.add_relayed_claims(
                    relay_request,
                    &decode(&bytes).ok()?,
                    request_us,
                    get_unix_micros(),
                );
            }
            return Some(());
        }
        let index = self.traffic.find_index(&peer.key)?;
        let (tip, body, chunk) = match (request, reply) {
            (
                DatagramRequest::Claim { nonce, stripe: range, .. },
                DatagramReply::Claim { signed, stripe, .. },
            ) => {
                let claim = self.traffic.observer.authenticate_claim(peer, nonce, &signed)?;
                let tip =
                    self.traffic.add_claim(index, &claim, self.find_request_time(nonce)?, get_unix_micros());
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
        self.traffic.replies.lock().add_chunk(index, tip, body, chunk, *origin);
        Some(())
    }
}

impl DatagramSocket for ObservedSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        let requests = Vec::from_iter(split_bundle(datagram).filter_map(DatagramRequest::decode));
        let origin = match (find_joint_tail_length(datagram), requests.last()) {
            (Some(_), Some(DatagramRequest::Relay { request, .. })) => Origin::JointBundle(request.nonce),
            _ => Origin::Request,
        };
        let time_us = get_unix_micros();
        for request in requests {
            // Any other request can go to an entry, which need not be drawn.
            match &request {
                DatagramRequest::Claim { .. } => {
                    if let Some(index) = self.traffic.find_index(&peer.key) {
                        self.traffic.contacts.lock().record_request(index, time_us);
                    }
                }
                DatagramRequest::Relay { request, .. } => self.traffic.add_relay_request(request, time_us),
                _ => {}
            }
            self.requests.push(SentRequest { time_us, peer: peer.clone(), request, origin });
        }
        self.inner.send_datagram(peer, datagram)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let (source, datagram) = ready!(self.inner.poll_datagram(context));
        split_replies(&datagram).for_each(|reply| _ = self.observe_reply(source, reply));
        Poll::Ready((source, datagram))
    }
}

#[cfg(test)]
mod tests {
    use superblock_checker::recording::Recorder;
    use superblock_responder::{build_claim, split_body};
    use superblock_testkit::chains::build_history;
    use superblock_wire::{
        ClaimDetails, EntryStatus, KeyPair,
        datagram::{Cookie, Tag},
        encode,
        relay::RelayBatch,
    };

    use super::*;
    use crate::load::LoadPeer;

    #[test]
    fn hello_reply_of_an_undrawn_entry_is_an_answer_with_its_tip() {
        let (prover, file) = (build_history(10, 1), tempfile::NamedTempFile::new().unwrap());
        let observer =
            Observer::new(prover.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        let address_book = AddressBook::new(Vec::new(), &Default::default()).unwrap();
        let traffic = Arc::new(SyncTraffic::new(Arc::new(address_book), Arc::new(observer)));
        let (source, tag) = (SocketAddr::from(([127, 0, 0, 1], 1)), Tag::default());
        let peer = PeerAddress::from_key_pair(&KeyPair::generate(), source);
        let (node, request) = (peer.key, DatagramRequest::Claim { tag, nonce: [1; 16], stripe: None });
        let mut socket = ObservedSocket {
            inner: Box::<UdpSockets>::default(),
            traffic: traffic.clone(),
            requests: vec![SentRequest { time_us: 5, peer, request, origin: Origin::Request }],
            relay_chunks: Vec::new(),
        };
        let status = EntryStatus { tip: [7; 20], is_ready: true, ..EntryStatus::default() };
        for reply in [DatagramReply::Unavailable { tag }, DatagramReply::Hello { tag, status }] {
            (0..2).for_each(|_| _ = socket.observe_reply(source, &reply.encode()));
        }
        let answers =
            Vec::from_iter(traffic.answers.lock().iter().map(|answer| (answer.node, answer.stated_tip)));
        assert_eq!(answers, [(node, None), (node, Some(([7; 20], true)))]);
    }

    #[test]
    fn every_named_peer_is_asked_and_only_its_fresh_signed_claim_arrives() {
        let (prover, file) = (build_history(200, 1), tempfile::NamedTempFile::new().unwrap());
        let (consensus, source) = (prover.view().consensus(), SocketAddr::from(([127, 0, 0, 1], 1)));
        let keys: Vec<_> = (0..20).map(|_| KeyPair::generate()).collect();
        let addresses: Vec<_> = keys.iter().map(|key| PeerAddress::from_key_pair(key, source)).collect();
        let address_book =
            AddressBook::new(LoadPeer::list_by_rank(&addresses, 0.0), &Default::default()).unwrap();
        let observer = Observer::new(consensus.clone(), Recorder::create(file.path()).unwrap());
        let traffic = Arc::new(SyncTraffic::new(Arc::new(address_book), Arc::new(observer)));
        let request = RelayRequest {
            nonce: [1; 16],
            peers: addresses.iter().map(|peer| shorten_key(&peer.key)).collect(),
        };
        let batch = RelayBatch::new(&[[2; 16], request.nonce]);
        let sign_claim = |key, nonce| {
            let (claim, details) = (build_claim(&prover, true), ClaimDetails::default());
            SignedClaim::sign_batch(&consensus.genesis().hash, key, claim, details, &[nonce]).remove(0)
        };
        // Peer 0 is replayed, peer 1 is forged and peer 19 is omitted.
        let mut claims: Vec<_> = keys[..19].iter().map(|key| sign_claim(key, batch.root())).collect();
        (claims[0], claims[1]) = (sign_claim(&keys[0], [3; 16]), claims[2].clone());

        traffic.add_relay_request(&request, 5);
        let request = DatagramRequest::Relay { tag: Tag::default(), cookie: Cookie::default(), request };
        let entry = PeerAddress::from_key_pair(&KeyPair::generate(), source);
        let requests = vec![SentRequest { time_us: 5, peer: entry, request, origin: Origin::Request }];
        let mut socket = ObservedSocket {
            inner: Box::<UdpSockets>::default(),
            traffic: traffic.clone(),
            requests,
            relay_chunks: Vec::new(),
        };
        let body = encode(&batch.build_reply(1, claims.iter().enumerate()));
        let replies = Vec::from_iter(split_body(Tag::default(), &body, 0, body.len() as u32));
        assert!(replies.len() > 1);
        for reply in replies.iter().rev() {
            socket.observe_reply(source, &reply.encode());
        }
        let contacts = std::mem::take(&mut *traffic.contacts.lock()).finish_contacts(10);
        let silent_peers =
            contacts.iter().filter(|contact| contact.answered_us.is_none()).map(|contact| contact.peer);
        assert_eq!((contacts.len(), Vec::from_iter(silent_peers)), (20, vec![0, 1, 19]));
    }
}
