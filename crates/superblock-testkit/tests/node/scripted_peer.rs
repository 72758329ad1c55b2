//! A peer that speaks the real protocol, with the claim and the responses that a test chooses.

use std::sync::Arc;

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::peer::{
    PeerError,
    link::Link,
    protocol::{Announcement, Hello, Message, PeerRequest, PeerResponse, SyncStatus},
    respond_from_chain,
};
use superblock_wire::{
    KeyPair, PeerAddress,
    message::MAXIMUM_REQUEST_BYTES,
    transport::{ByteCounter, EncryptedRequest},
};
use tokio::{net::TcpListener, time::timeout};

use crate::fixture::TIMEOUT;

/// Replaces the truthful response to a request. After `None` the peer answers nothing more.
type ResponseFilter = dyn Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync;

#[derive(Clone)]
pub struct ScriptedPeer {
    chain: Arc<MemoryChain>,
    announcement: Announcement,
    filter: Arc<ResponseFilter>,
}

impl ScriptedPeer {
    pub fn new(chain: &MemoryChain) -> Self {
        let announcement = Announcement::read(chain, SyncStatus::Ready).unwrap();
        Self { chain: Arc::new(chain.clone()), announcement, filter: Arc::new(|_, response| Some(response)) }
    }

    pub fn inflate_claim(mut self) -> Self {
        self.announcement.tip.work *= 1000;
        self
    }

    pub fn filter_responses(
        self,
        filter: impl Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync + 'static,
    ) -> Self {
        Self { filter: Arc::new(filter), ..self }
    }

    fn build_hello(&self) -> Hello {
        Hello { advertised_address: None, addresses: Vec::new(), announcement: self.announcement.clone() }
    }

    /// Returns a connection to `node` after both `Hello` messages.
    pub async fn connect(&self, node: &PeerAddress) -> Link {
        let (mut link, _) = Link::connect(node, None, &self.chain.consensus().genesis().hash).await.unwrap();
        link.exchange_hello(self.build_hello()).await.unwrap();
        link
    }

    /// Connects to `node` and returns when the node closes the connection.
    pub async fn run_until_closed(&self, node: &PeerAddress) {
        let session = self.answer_requests(self.connect(node).await);
        timeout(TIMEOUT, session).await.expect("the node closes the connection").unwrap_err();
    }

    /// Accepts nodes' outbound connections until the test ends.
    pub async fn listen(self) -> PeerAddress {
        let (listener, key_pair) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), KeyPair::generate());
        let address = PeerAddress::new(key_pair.public_key(), listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (peer, key_pair) = (self.clone(), key_pair.clone());
                tokio::spawn(async move {
                    let request =
                        EncryptedRequest::receive(stream, MAXIMUM_REQUEST_BYTES, ByteCounter::default())
                            .await?;
                    let (incoming, _) = request.decrypt(&peer.chain.consensus().genesis().hash, &key_pair)?;
                    let mut link = Link::from(incoming.respond(&[[]]).await?);
                    link.exchange_hello(peer.build_hello()).await?;
                    peer.answer_requests(link).await
                });
            }
        });
        address
    }

    /// Echoes keepalive messages, so that only a missing response can time out.
    pub async fn answer_requests(&self, mut link: Link) -> Result<(), PeerError> {
        let mut is_answering = true;
        loop {
            let reply = match link.reader.read_message().await? {
                Message::Request(request) if is_answering => {
                    let response =
                        (self.filter)(&request, respond_from_chain(&*self.chain, &request).unwrap());
                    is_answering = response.is_some();
                    response.map(Message::Response)
                }
                Message::PoolSequence(_) => Some(Message::PoolSequence(0)),
                _ => None,
            };
            if let Some(message) = reply {
                link.writer.write_message(&message).await?;
            }
        }
    }
}
