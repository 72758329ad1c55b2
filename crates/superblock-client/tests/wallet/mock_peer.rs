//! A peer with scripted reactions, which records what it receives.

use std::{
    net::SocketAddr,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use superblock_chain::{Hash, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_client::Stream;
use superblock_net::transport::{self, ByteCounter};
use superblock_proof::Prover;
use superblock_responder::{
    AdmissionStage, DatagramResponder, StreamResponder, TipSource, build_unknown_tip, build_wait_response,
};
use superblock_wire::{
    Attestation, Complaint, EntryStatus, KeyPair, KnownTip, Marks, RelayedAttestations, Request, Response,
    SignedPeerList, StreamHello,
    datagram::{DatagramReply, DatagramRequest, SignedClaim},
    decode, encode,
    message::{MAXIMUM_REQUEST_BYTES, ShortHash, shorten_hash},
    relay::{RelayBatch, RelayRequest, RelayedClaims, shorten_key},
};
use tokio::time::{Instant, sleep};

/// A relay omits a machine that is slower.
const RELAY_TIMEOUT: Duration = Duration::from_millis(400);

pub enum Reaction {
    Answer,
    AnswerAfter(Duration),
    /// By datagram, this is silence.
    Replace(Box<Response>),
    Ignore,
    /// By datagram, this is silence.
    Disconnect,
}

type Behavior = Arc<dyn Fn(&Request) -> Reaction + Send + Sync>;
/// Maps a request and an honest reply to the delivered reply, or to `None` for a loss.
type DatagramFilter = Arc<dyn Fn(&DatagramRequest, Vec<u8>) -> Option<Vec<u8>> + Send + Sync>;

pub struct MockPeer {
    pub key_pair: KeyPair,
    prover: Mutex<Arc<Prover>>,
    behavior: Mutex<Behavior>,
    datagram_filter: Mutex<DatagramFilter>,
    /// The delay of a connect, and of the response to each message or datagram.
    pub round_trip: Mutex<Duration>,
    /// The earlier tips that it still serves.
    pub retained_provers: Mutex<Vec<Arc<Prover>>>,
    /// The version that its claims name, and the list that it serves.
    pub peer_list: Mutex<(u64, Option<Vec<u8>>)>,
    /// The first message of each handshake.
    pub handshakes: Mutex<Vec<Vec<u8>>>,
    /// The requests on streams, with batches unpacked.
    pub requests: Mutex<Vec<Request>>,
    pub datagrams: Mutex<Vec<DatagramRequest>>,
    /// The offered transactions, which are also its pool.
    pub transactions: Mutex<Vec<Transaction>>,
    /// The machines whose claims it relays.
    pub relay_targets: Mutex<Vec<Weak<MockPeer>>>,
    pub is_ready: AtomicBool,
    pub known_tips: Mutex<Vec<KnownTip>>,
    /// The work up to which a ready claim withdraws known tips.
    pub named_work: Mutex<superblock_chain::Work>,
    /// What it attests if it is asked as a monitor, and the complaints that it has received.
    pub marks: Mutex<Marks>,
    pub complaints: Mutex<Vec<Complaint>>,
    /// The monitors whose attestations it relays.
    pub monitors: Mutex<Vec<Weak<MockPeer>>>,
    /// It answers each client that accepts waits with a ticket for this time, until then.
    pub admission_time: Mutex<Option<Instant>>,
    /// The origin of the times in its cookies.
    pub start_time: Mutex<Instant>,
    pub is_busy: AtomicBool,
    pub connection_count: AtomicU64,
    pub open_connection_count: AtomicU64,
}

impl TipSource for MockPeer {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.prover.lock().unwrap().clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        let provers = self.retained_provers.lock().unwrap().clone();
        provers
            .into_iter()
            .chain([self.get_current_prover()])
            .find(|prover| shorten_hash(&prover.tip().hash) == *tip)
    }

    fn relay_claims(&self, request: &RelayRequest) -> RelayedClaims {
        let (batch, genesis_hash) = (RelayBatch::new(&[request.nonce]), self.get_genesis_hash());
        let claims =
            Vec::from_iter(list_answering_targets(&self.relay_targets, request).map(|(position, target)| {
                let (claim, details) = target.get_claim();
                let mut signed =
                    SignedClaim::sign_batch(&genesis_hash, &target.key_pair, claim, details, &[batch.root()]);
                (position, signed.remove(0))
            }));
        batch.build_reply(0, claims.iter().map(|(position, signed)| (*position, signed)))
    }

    fn relay_attestations(&self, request: &RelayRequest) -> RelayedAttestations {
        let (batch, genesis_hash) = (RelayBatch::new(&[request.nonce]), self.get_genesis_hash());
        let attestations =
            Vec::from_iter(list_answering_targets(&self.monitors, request).map(|(position, monitor)| {
                (
                    position,
                    monitor.build_attestation().unwrap().sign(
                        &genesis_hash,
                        &monitor.key_pair,
                        &batch.root(),
                    ),
                )
            }));
        batch.build_attestation_reply(0, attestations.iter().map(|(position, signed)| (*position, signed)))
    }

    fn build_attestation(&self) -> Option<Attestation> {
        let ((claim, details), marks) = (self.get_claim(), self.marks.lock().unwrap().clone());
        Some(Attestation { claim, details, marks, challenge: shorten_key(&self.key_pair.public_key()) })
    }

    fn add_complaint(&self, complaint: &Complaint) {
        self.complaints.lock().unwrap().push(complaint.clone());
    }

    fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    fn is_busy(&self) -> bool {
        self.is_busy.load(Ordering::Relaxed) || !self.get_wait(AdmissionStage::Hello).is_zero()
    }

    fn get_wait(&self, _: AdmissionStage) -> Duration {
        self.admission_time.lock().unwrap().map_or(Duration::ZERO, |time| time - Instant::now())
    }

    fn is_pending(&self, id: &Hash) -> bool {
        self.transactions.lock().unwrap().iter().any(|transaction| transaction.compute_id() == *id)
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        self.known_tips.lock().unwrap().clone()
    }

    fn get_named_work(&self) -> superblock_chain::Work {
        *self.named_work.lock().unwrap()
    }

    fn get_list_version(&self) -> u64 {
        self.peer_list.lock().unwrap().0
    }

    fn get_named_peer_list(&self) -> Option<Vec<u8>> {
        let bytes = self.get_peer_list_with_roles()?;
        let list = SignedPeerList::parse(&bytes).ok().filter(SignedPeerList::has_role_commitment);
        Some(list.map_or(bytes, |list| list.remove_roles().to_toml()))
    }

    fn get_peer_list_with_roles(&self) -> Option<Vec<u8>> {
        self.peer_list.lock().unwrap().1.clone()
    }
}

/// Returns those of `targets` that `request` names and that answer a relay, each with its position in `request`.
fn list_answering_targets(
    targets: &Mutex<Vec<Weak<MockPeer>>>,
    request: &RelayRequest,
) -> impl Iterator<Item = (usize, Arc<MockPeer>)> {
    let targets = targets.lock().unwrap().clone();
    request.peers.iter().enumerate().filter_map(move |(position, prefix)| {
        let target = targets.iter().filter_map(Weak::upgrade).find(|target| {
            shorten_key(&target.key_pair.public_key()) == *prefix
                && *target.round_trip.lock().unwrap() <= RELAY_TIMEOUT
                && matches!(target.behavior.lock().unwrap().clone()(&Request::Claim), Reaction::Answer)
        })?;
        Some((position, target))
    })
}

impl MockPeer {
    pub fn get_genesis_hash(&self) -> Hash {
        self.get_current_prover().view().consensus().genesis().hash
    }

    pub fn new(key_byte: u8, prover: &Arc<Prover>) -> Self {
        Self {
            key_pair: KeyPair::from_private_key([key_byte; 32]),
            prover: Mutex::new(prover.clone()),
            behavior: Mutex::new(Arc::new(|_| Reaction::Answer)),
            datagram_filter: Mutex::new(Arc::new(|_, reply| Some(reply))),
            round_trip: Mutex::default(),
            retained_provers: Mutex::default(),
            peer_list: Mutex::default(),
            handshakes: Mutex::default(),
            requests: Mutex::default(),
            datagrams: Mutex::default(),
            transactions: Mutex::default(),
            relay_targets: Mutex::default(),
            known_tips: Mutex::default(),
            named_work: Mutex::default(),
            marks: Mutex::default(),
            complaints: Mutex::default(),
            monitors: Mutex::default(),
            is_ready: AtomicBool::new(true),
            admission_time: Mutex::default(),
            start_time: Instant::now().into(),
            is_busy: AtomicBool::new(false),
            connection_count: AtomicU64::new(0),
            open_connection_count: AtomicU64::new(0),
        }
    }

    /// The peer stops serving its earlier tip.
    pub fn set_prover(&self, prover: &Arc<Prover>) {
        *self.prover.lock().unwrap() = prover.clone();
    }

    /// Affects only later connections and datagrams. A datagram counts as a claim or an update.
    pub fn set_behavior(&self, behavior: impl Fn(&Request) -> Reaction + Send + Sync + 'static) {
        *self.behavior.lock().unwrap() = Arc::new(behavior);
    }

    pub fn set_datagram_filter(
        &self,
        filter: impl Fn(&DatagramRequest, Vec<u8>) -> Option<Vec<u8>> + Send + Sync + 'static,
    ) {
        *self.datagram_filter.lock().unwrap() = Arc::new(filter);
    }

    pub async fn wait_for_round_trip(&self) {
        let round_trip = *self.round_trip.lock().unwrap();
        if !round_trip.is_zero() {
            sleep(round_trip).await;
        }
    }

    pub async fn answer_datagram(&self, datagram: &[u8]) -> Vec<Vec<u8>> {
        let (behavior, request) =
            (self.behavior.lock().unwrap().clone(), DatagramRequest::decode(datagram).unwrap());
        self.datagrams.lock().unwrap().push(request.clone());
        match behavior(&match request {
            DatagramRequest::Claim { .. } => Request::Claim,
            DatagramRequest::Data { range, .. } => Request::Update { stored_height: range.rounded_height },
            DatagramRequest::Query { ref request, .. } => request.clone(),
            DatagramRequest::Relay { ref request, .. } => Request::Relay(request.clone()),
            DatagramRequest::Hello { .. } | DatagramRequest::Attestation { .. } => Request::Details,
            DatagramRequest::Attest { ref request, .. } => Request::Attest(request.clone()),
            DatagramRequest::Complaint { ref complaint, .. } => Request::Complaint(complaint.clone()),
        }) {
            Reaction::Answer => {}
            Reaction::AnswerAfter(delay) => sleep(delay).await,
            _ => return Vec::new(),
        }
        let genesis_hash = self.get_current_prover().view().consensus().genesis().hash;
        let responder = DatagramResponder::new(genesis_hash, self.key_pair.clone(), [0; 16]);
        let replies = responder.respond_to_datagram(
            self,
            self.start_time.lock().unwrap().elapsed(),
            SocketAddr::from(([127, 0, 0, 1], 1)),
            datagram,
        );
        let filter = self.datagram_filter.lock().unwrap().clone();
        let replies = replies.into_iter().filter_map(|reply| filter(&request, reply)).collect();
        self.wait_for_round_trip().await;
        replies
    }

    pub async fn serve_stream(self: Arc<Self>, stream: impl Stream) {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        self.open_connection_count.fetch_add(1, Ordering::Relaxed);
        self.answer_requests(stream).await;
        self.open_connection_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// Returns the responses up to an ignored request, and whether there was one. `None` is a disconnect.
    async fn build_messages(
        &self,
        responder: &mut StreamResponder,
        behavior: &Behavior,
        message: &[u8],
    ) -> Option<(Vec<Vec<u8>>, bool)> {
        self.wait_for_round_trip().await;
        if StreamHello::from_request(&decode(message).unwrap()).is_some() {
            match behavior(&Request::Details) {
                Reaction::Ignore => return Some((Vec::new(), true)),
                Reaction::Disconnect => return None,
                _ => {}
            }
        }
        if let Some(response) = build_wait_response(self, &decode(message).unwrap()) {
            return Some((vec![encode(&response)], true));
        }
        let Some(requests) = responder.unpack_request(self, decode(message).unwrap()).unwrap() else {
            return Some((vec![encode(&build_unknown_tip(self))], false));
        };
        let (mut messages, mut longest_delay, mut is_stalled) = (Vec::new(), Duration::ZERO, false);
        for request in requests {
            if StreamHello::from_request(&request).is_some() {
                messages.extend(responder.build_responses(self, &request).unwrap().iter().map(encode));
                continue;
            }
            self.requests.lock().unwrap().push(request.clone());
            let last_transaction = self.transactions.lock().unwrap().last().cloned();
            let mut responses = match last_transaction {
                Some(transaction) if request == Request::OfferTransaction => {
                    vec![Response::Receipt(Ok(transaction.compute_id()))]
                }
                _ => responder.build_responses(self, &request).unwrap(),
            };
            match behavior(&request) {
                Reaction::Answer => {}
                Reaction::AnswerAfter(delay) => longest_delay = longest_delay.max(delay),
                Reaction::Replace(response) => responses = vec![*response],
                Reaction::Ignore => is_stalled = true,
                Reaction::Disconnect => return None,
            }
            messages.extend(responses.iter().filter(|_| !is_stalled).map(encode));
        }
        if !longest_delay.is_zero() {
            sleep(longest_delay).await;
        }
        Some((messages, is_stalled))
    }

    async fn answer_requests(&self, mut stream: impl Stream) -> Option<()> {
        let behavior = self.behavior.lock().unwrap().clone();
        let genesis_hash = self.get_current_prover().view().consensus().genesis().hash;
        let mut responder = StreamResponder::new(self.key_pair.clone());
        let accept = transport::accept(
            &mut stream,
            &genesis_hash,
            &self.key_pair,
            MAXIMUM_REQUEST_BYTES,
            ByteCounter::default(),
        );
        let (incoming, message) = accept.await.ok()?;
        self.handshakes.lock().unwrap().push(message.clone());
        let (messages, mut is_stalled) = self.build_messages(&mut responder, &behavior, &message).await?;
        if messages.is_empty() {
            drop(incoming);
            return tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok().map(drop);
        }
        let mut connection = incoming.respond(&messages).await.ok()?;
        loop {
            let message = connection.reader.read_message(MAXIMUM_REQUEST_BYTES).await.ok()?;
            if decode(&message) == Ok(Request::OfferTransaction) {
                let bytes = connection.reader.read_message(MAXIMUM_TRANSACTION_BYTES).await.ok()?;
                self.transactions.lock().unwrap().push(Transaction(bytes));
            }
            if !is_stalled {
                let messages;
                (messages, is_stalled) = self.build_messages(&mut responder, &behavior, &message).await?;
                connection.writer.write_messages(&messages).await.ok()?;
            }
        }
    }
}

/// Returns the datagram `reply` without the data that accompanies a claim.
pub fn remove_stripe(reply: &[u8]) -> Vec<u8> {
    match DatagramReply::decode(reply).unwrap() {
        DatagramReply::Claim { tag, signed, cookie, .. } => {
            DatagramReply::Claim { tag, signed, cookie, stripe: None }.encode()
        }
        _ => reply.to_vec(),
    }
}

/// Returns the datagram `reply` without the tip of a hello reply, so that no data is requested before the claims have arrived.
pub fn remove_tip_hint(reply: Vec<u8>) -> Vec<u8> {
    match DatagramReply::decode(&reply) {
        Some(DatagramReply::Hello { tag, status }) => {
            DatagramReply::Hello { tag, status: EntryStatus { is_ready: false, ..status } }.encode()
        }
        _ => reply,
    }
}
