//! A peer with one fixed script, whose steps panic on failure.

use std::sync::Arc;

use superblock_chain::MemoryChain;
use superblock_node::peer::{
    link::Link,
    protocol::{PeerRequest, PeerResponse},
};
use superblock_proof::Prover;
use superblock_testkit::hostile_peer::{PeerScript, ScriptPlayer};
use superblock_wire::PeerAddress;
use tokio::time::timeout;

use crate::fixture::TIMEOUT;

#[derive(Clone)]
pub struct ScriptedPeer(PeerScript);

impl ScriptedPeer {
    pub fn new(chain: &MemoryChain) -> Self {
        Self(PeerScript::new(chain).unwrap())
    }

    pub fn inflate_claim(self) -> Self {
        Self(self.0.inflate_claim())
    }

    /// Answers audits from `prover`.
    pub fn set_prover(mut self, prover: Arc<Prover>) -> Self {
        self.0.prover = Some(prover);
        self
    }

    pub fn filter_responses(
        self,
        filter: impl Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync + 'static,
    ) -> Self {
        Self(self.0.filter_responses(filter))
    }

    fn create_player(&self) -> ScriptPlayer {
        self.0.clone().into()
    }

    /// Returns a connection to `node` after both `Hello` messages.
    pub async fn connect(&self, node: &PeerAddress) -> Link {
        self.create_player().connect(node).await.unwrap()
    }

    /// Connects to `node` and returns when the node closes the connection.
    pub async fn run_until_closed(&self, node: &PeerAddress) {
        let (player, link) = (self.create_player(), self.connect(node).await);
        timeout(TIMEOUT, player.run_session(link))
            .await
            .expect("the node closes the connection")
            .unwrap_err();
    }

    /// Connects to `node` and answers its requests until the test ends.
    pub async fn start_session(&self, node: &PeerAddress) {
        let (player, link) = (self.create_player(), self.connect(node).await);
        tokio::spawn(async move { player.run_session(link).await });
    }

    /// Accepts nodes' outbound connections until the test ends.
    pub async fn start_listener(self) -> PeerAddress {
        let (address, server) = self.create_player().bind_listener().await.unwrap();
        tokio::spawn(server);
        address
    }
}
