//! The immutable state that a node serves for one flushed tip.

use std::sync::Arc;

use superblock_chain::{BlockReference, ReadError};
use superblock_proof::{Proof, Prover};
use superblock_store::StoreView;

/// One flushed chain with its proof and the node's readiness. A reader that holds a snapshot
/// cannot observe two forks, or the readiness of a later tip.
#[derive(Clone)]
pub struct Snapshot {
    prover: Arc<Prover>,
    view: Arc<StoreView>,
    tip: BlockReference,
    is_ready: bool,
    is_awaiting_repair: bool,
}

impl Snapshot {
    /// Builds the proof for the tip of `view`.
    pub fn new(view: Arc<StoreView>, is_ready: bool) -> Result<Self, ReadError> {
        Ok(Self::from_prover(Prover::new(view.clone())?, view, is_ready))
    }

    /// Like [`Self::new`] for a node that is not ready, but reuses the headers of `known_proof`.
    pub(crate) fn with_known_proof(view: Arc<StoreView>, known_proof: &Proof) -> Result<Self, ReadError> {
        Ok(Self::from_prover(Prover::with_known_proof(view.clone(), known_proof)?, view, false))
    }

    /// Returns the same snapshot on other files, or `None` if `view` has another tip.
    pub(crate) fn with_view(&self, view: Arc<StoreView>) -> Option<Self> {
        Some(Self { prover: Arc::new(self.prover.with_view(view.clone())?), view, ..self.clone() })
    }

    fn from_prover(prover: Prover, view: Arc<StoreView>, is_ready: bool) -> Self {
        Self { tip: prover.tip(), prover: Arc::new(prover), view, is_ready, is_awaiting_repair: false }
    }

    /// Returns the same chain and proof with another readiness.
    pub(crate) fn with_readiness(&self, is_ready: bool) -> Self {
        Self { is_ready, ..self.clone() }
    }

    /// Returns the same chain and proof as the substitute for a stored chain that is corrupt.
    pub(crate) fn with_pending_repair(&self) -> Self {
        Self { is_ready: false, is_awaiting_repair: true, ..self.clone() }
    }

    /// Reverses [`Self::with_pending_repair`], except for the readiness.
    pub(crate) fn with_completed_repair(self) -> Self {
        Self { is_awaiting_repair: false, ..self }
    }

    /// Returns whether the node stores a later tip, which it cannot serve until a repair ends.
    pub(crate) fn is_awaiting_repair(&self) -> bool {
        self.is_awaiting_repair
    }

    /// Returns the prover, which holds the cached proof.
    pub fn prover(&self) -> &Prover {
        &self.prover
    }

    pub(crate) fn shared_prover(&self) -> &Arc<Prover> {
        &self.prover
    }

    /// Returns the chain.
    pub fn view(&self) -> &Arc<StoreView> {
        &self.view
    }

    /// Returns the last block.
    pub fn tip(&self) -> BlockReference {
        self.tip
    }

    /// Returns whether the node had caught up with its peers, and so vouches for the tip.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }
}
