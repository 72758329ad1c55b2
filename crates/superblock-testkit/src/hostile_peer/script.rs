//! One side of the peer protocol, with the claim and the responses that its user chooses.

use std::{
    convert::Infallible,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use superblock_chain::{ChainView, Hash, MemoryChain, ReadError};
use superblock_net::transport::{ByteCounter, EncryptedRequest};
use superblock_node::peer::{
    PeerError,
    link::Link,
    protocol::{
        Announcement, GossipAddress, Hello, MAXIMUM_ADDRESS_COUNT, Message, PeerRequest, PeerResponse,
        SyncStatus,
    },
    respond_from_chain,
};
use superblock_proof::Prover;
use superblock_responder::StreamResponder;
use superblock_wire::{KeyPair, PeerAddress, PublicKey, Request, decode, message::MAXIMUM_REQUEST_BYTES};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
    task::JoinSet,
};

use crate::generator::get_unix_time;

/// Replaces the truthful response to a request. After `None` a connection answers nothing more.
type ResponseFilter = dyn Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync;

/// What a peer announces and answers.
#[derive(Clone)]
pub struct PeerScript {
    chain: Arc<MemoryChain>,
    /// The claimed tip and readiness.
    pub announcement: Announcement,
    /// If set, every `Hello` is full of new keys at this socket.
    pub gossiped_socket: Option<SocketAddr>,
    /// If set, it answers the client protocol, and so audits. Otherwise such connections are closed.
    pub prover: Option<Arc<Prover>>,
    filter: Arc<ResponseFilter>,
}

impl PeerScript {
    /// Returns the script of an honest, ready peer with `chain`.
    pub fn new(chain: &MemoryChain) -> Result<Self, ReadError> {
        Ok(Self {
            chain: Arc::new(chain.clone()),
            announcement: Announcement::read(chain, SyncStatus::Ready)?,
            gossiped_socket: None,
            prover: None,
            filter: Arc::new(|_, response| Some(response)),
        })
    }

    /// Claims 1,000 times the tip's work.
    pub fn inflate_claim(mut self) -> Self {
        self.announcement.tip.work *= 1000;
        self
    }

    /// Passes each request and its truthful response to `filter`. After it returns `None`, that
    /// connection carries only announcements and keepalive messages.
    pub fn filter_responses(
        self,
        filter: impl Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync + 'static,
    ) -> Self {
        Self { filter: Arc::new(filter), ..self }
    }

    fn build_hello(&self) -> Hello {
        let invent_address = || {
            self.gossiped_socket
                .map(|socket_address| GossipAddress { key: PublicKey(rand::random()), socket_address })
        };
        let addresses = std::iter::from_fn(invent_address).take(MAXIMUM_ADDRESS_COUNT).collect();
        Hello { advertised_address: invent_address(), addresses, announcement: self.announcement.clone() }
    }

    fn build_response(&self, request: &PeerRequest) -> Option<PeerResponse> {
        let response = match *request == PeerRequest::TIME {
            true => PeerResponse::Time(get_unix_time()),
            false => respond_from_chain(&*self.chain, request).unwrap_or(PeerResponse::Unavailable),
        };
        (self.filter)(request, response)
    }
}

/// Plays the newest script of a channel on any number of connections.
#[derive(Clone)]
pub struct ScriptPlayer(watch::Receiver<PeerScript>);

impl From<watch::Receiver<PeerScript>> for ScriptPlayer {
    fn from(scripts: watch::Receiver<PeerScript>) -> Self {
        Self(scripts)
    }
}

impl From<PeerScript> for ScriptPlayer {
    fn from(script: PeerScript) -> Self {
        Self(watch::channel(script).1)
    }
}

impl ScriptPlayer {
    fn get_genesis_hash(&self) -> Hash {
        self.0.borrow().chain.consensus().genesis().hash
    }

    async fn exchange_hello(&self, mut link: Link) -> Result<Link, PeerError> {
        let hello = self.0.borrow().build_hello();
        link.exchange_hello(hello).await?;
        Ok(link)
    }

    /// Returns a connection to `node` after both `Hello` messages.
    pub async fn connect(&self, node: &PeerAddress) -> Result<Link, PeerError> {
        self.exchange_hello(Link::connect(node, None, &self.get_genesis_hash()).await?.0).await
    }

    /// Binds a loopback port under a new key. The returned future serves the nodes that connect to it,
    /// and dropping it closes their connections.
    pub async fn bind_listener(self) -> io::Result<(PeerAddress, impl Future<Output = ()>)> {
        let (listener, key_pair) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, KeyPair::generate());
        let address = PeerAddress::new(key_pair.public_key(), listener.local_addr()?);
        let accept_nodes = async move {
            let mut sessions = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                while sessions.try_join_next().is_some() {}
                sessions.spawn(self.clone().serve_stream(stream, key_pair.clone()));
            }
        };
        Ok((address, accept_nodes))
    }

    async fn serve_stream(self, stream: TcpStream, key_pair: KeyPair) -> Result<(), PeerError> {
        let request =
            EncryptedRequest::receive(stream, MAXIMUM_REQUEST_BYTES, ByteCounter::default()).await?;
        let (incoming, request) = request.decrypt(&self.get_genesis_hash(), &key_pair).await?;
        if matches!(decode(&request), Ok(Request::JoinPeerNetwork)) {
            return self.run_session(self.exchange_hello(incoming.respond(&[[]]).await?.into()).await?).await;
        }
        let Some(prover) = self.0.borrow().prover.clone() else { return Ok(()) };
        let mut responder = StreamResponder::new(key_pair);
        let mut respond = |request: &[u8]| responder.respond(&prover, request).unwrap_or_default();
        let mut connection = incoming.respond(&respond(&request)).await?;
        loop {
            let request = connection.reader.read_message(MAXIMUM_REQUEST_BYTES).await?;
            connection.writer.write_messages(&respond(&request)).await?;
        }
    }

    /// Answers requests and announces each new script. Keepalive messages are echoed, so that only a
    /// missing response can time out. A script with a gossiped socket ends the session, since only
    /// a new `Hello` carries more addresses.
    pub async fn run_session(&self, Link { mut reader, mut writer }: Link) -> Result<(), PeerError> {
        let (mut scripts, (reply_sender, mut replies)) = (self.0.clone(), mpsc::unbounded_channel());
        let read_messages = async {
            let mut is_answering = true;
            loop {
                let reply = match reader.read_message().await? {
                    Message::Request(request) if is_answering => {
                        let response = self.0.borrow().build_response(&request);
                        is_answering = response.is_some();
                        response.map(Message::Response)
                    }
                    Message::PoolSequence(_) => Some(Message::PoolSequence(0)),
                    _ => None,
                };
                if let Some(reply) = reply {
                    reply_sender.send(reply).ok();
                }
            }
        };
        let write_messages = async {
            while scripts.borrow().gossiped_socket.is_none() {
                let message = tokio::select! {
                    Some(reply) = replies.recv() => reply,
                    Ok(()) = scripts.changed() => Message::Announcement(scripts.borrow().announcement.clone()),
                };
                writer.write_message(&message).await?;
            }
            Ok(())
        };
        tokio::select! {
            Err::<Infallible, _>(error) = read_messages => Err(error),
            result = write_messages => result,
        }
    }
}
