//! A peer with scripted reactions, which records what it receives.

use std::{
    future::pending,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use superblock_client::Stream;
use superblock_proof::Prover;
use superblock_wire::{
    KeyPair, Request, Response, build_responses, decode, encode,
    message::{FirstRequests, MAXIMUM_REQUEST_BYTES, shorten_hash},
    transport::{
        self, ByteCounter,
        datagram::{Admission, DatagramRequest},
    },
};
use tokio::time::sleep;

pub enum Reaction {
    Answer,
    AnswerAfter(Duration),
    Replace(Box<Response>),
    Ignore,
    Disconnect,
}

type Behavior = Arc<dyn Fn(&Request) -> Reaction + Send + Sync>;
/// Maps a request and its honest reply to the delivered reply, or to `None` for a loss.
type DatagramFilter = Arc<dyn Fn(&DatagramRequest, Vec<u8>) -> Option<Vec<u8>> + Send + Sync>;

pub struct MockPeer {
    pub key_pair: KeyPair,
    prover: Mutex<Arc<Prover>>,
    behavior: Mutex<Behavior>,
    datagram_filter: Mutex<DatagramFilter>,
    /// The delay of a connect, and of the response to each message or datagram.
    pub round_trip: Mutex<Duration>,
    /// The chains whose tips a client can resume.
    pub claimed_provers: Mutex<Vec<Arc<Prover>>>,
    /// The requests in the first message of each handshake.
    pub handshakes: Mutex<Vec<FirstRequests>>,
    pub datagrams: Mutex<Vec<DatagramRequest>>,
    pub connection_count: AtomicU64,
    pub open_connection_count: AtomicU64,
}

/// Returns no message for [`Reaction::Ignore`], and `None` for [`Reaction::Disconnect`].
async fn build_messages(prover: &Prover, behavior: &Behavior, request: &Request) -> Option<Vec<Vec<u8>>> {
    match behavior(request) {
        Reaction::Answer => {}
        Reaction::AnswerAfter(delay) => sleep(delay).await,
        Reaction::Replace(response) => return Some(vec![encode(&response)]),
        Reaction::Ignore => return Some(Vec::new()),
        Reaction::Disconnect => return None,
    }
    Some(build_responses(prover, true, request).unwrap().iter().map(encode).collect())
}

impl MockPeer {
    pub fn new(index: u8, prover: &Arc<Prover>) -> Self {
        Self {
            key_pair: KeyPair::from_private_key([index; 32]),
            prover: Mutex::new(prover.clone()),
            behavior: Mutex::new(Arc::new(|_| Reaction::Answer)),
            datagram_filter: Mutex::new(Arc::new(|_, reply| Some(reply))),
            round_trip: Mutex::default(),
            claimed_provers: Mutex::default(),
            handshakes: Mutex::default(),
            datagrams: Mutex::default(),
            connection_count: AtomicU64::new(0),
            open_connection_count: AtomicU64::new(0),
        }
    }

    pub fn set_prover(&self, prover: &Arc<Prover>) {
        *self.prover.lock().unwrap() = prover.clone();
    }

    /// Affects only later connections, and claim requests in later datagrams.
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

    /// Never returns if the request is ignored or the reply is lost.
    pub async fn answer_datagram(&self, datagram: &[u8]) -> io::Result<Vec<u8>> {
        let (prover, behavior) = (self.prover.lock().unwrap().clone(), self.behavior.lock().unwrap().clone());
        let request = DatagramRequest::decode(datagram).unwrap();
        self.datagrams.lock().unwrap().push(request);
        let reply = match request {
            DatagramRequest::Probe(_) => Admission::Admitted.encode().to_vec(),
            DatagramRequest::Claim(request) => {
                let messages = build_messages(&prover, &behavior, &Request::Claim).await;
                let Some(claim) = messages.ok_or(io::ErrorKind::ConnectionRefused)?.pop() else {
                    return pending().await;
                };
                let genesis_hash = prover.view().consensus().genesis().hash;
                self.claimed_provers.lock().unwrap().push(prover);
                request.encrypt_reply(&genesis_hash, &self.key_pair, &claim).map_err(io::Error::other)?
            }
        };
        let filter = self.datagram_filter.lock().unwrap().clone();
        let Some(reply) = filter(&request, reply) else { return pending().await };
        self.wait_for_round_trip().await;
        Ok(reply)
    }

    pub async fn serve_stream(self: Arc<Self>, stream: impl Stream) {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        self.open_connection_count.fetch_add(1, Ordering::Relaxed);
        self.answer_requests(stream).await;
        self.open_connection_count.fetch_sub(1, Ordering::Relaxed);
    }

    async fn answer_requests(&self, mut stream: impl Stream) -> Option<()> {
        let (mut prover, behavior) =
            (self.prover.lock().unwrap().clone(), self.behavior.lock().unwrap().clone());
        let (genesis_hash, counter) = (prover.view().consensus().genesis().hash, ByteCounter::default());
        let (incoming, message) =
            transport::accept(&mut stream, &genesis_hash, &self.key_pair, MAXIMUM_REQUEST_BYTES, counter)
                .await
                .ok()?;
        let mut requests = FirstRequests::decode(&message).unwrap();
        self.handshakes.lock().unwrap().push(requests.clone());
        self.wait_for_round_trip().await;
        if let Some(tip) = requests.resumed_tip {
            let claimed_provers = self.claimed_provers.lock().unwrap();
            prover = claimed_provers.iter().find(|prover| shorten_hash(&prover.tip().hash) == tip)?.clone();
        }
        let messages = build_messages(&prover, &behavior, &requests.first).await?;
        if messages.is_empty() {
            drop(incoming);
            return tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok().map(drop);
        }
        let mut connection = incoming.respond(&messages).await.ok()?;
        loop {
            let request = match requests.rest.pop_front() {
                Some(request) => request,
                None => {
                    let message = connection.reader.read_message(MAXIMUM_REQUEST_BYTES).await.ok()?;
                    self.wait_for_round_trip().await;
                    decode(&message).unwrap()
                }
            };
            connection
                .writer
                .write_messages(&build_messages(&prover, &behavior, &request).await?)
                .await
                .ok()?;
        }
    }
}
