//! The monitors of one simulated sync.

use std::sync::Arc;

use superblock_proof::Prover;
use superblock_wire::{Attestation, Claim, ClaimDetails, MAXIMUM_MARK_COUNT, Marks, relay::shorten_key};

use super::{SimulatedPeer, peer::get_key_pair};

/// One listed monitor. Change its fields with struct update syntax.
#[derive(Clone)]
pub struct SimulatedMonitor {
    /// It attests the claim of this node, and has that node's route and faults.
    pub node: SimulatedPeer,
    /// The peers that it marks as faulty, each by its [`SimulatedPeer::key_index`].
    pub faulty_keys: Vec<usize>,
    /// The same for the peers that it marks as down.
    pub down_keys: Vec<usize>,
    /// Whether the adversary has its key. Only the classifier knows that.
    pub is_compromised: bool,
    /// Whether `node` has an [`HonestFault`](super::HonestFault). Only the classifier knows that too.
    pub has_fault: bool,
}

impl SimulatedMonitor {
    /// Returns a correct monitor that marks no peer.
    pub fn new(node: SimulatedPeer) -> Self {
        Self { node, faulty_keys: Vec::new(), down_keys: Vec::new(), is_compromised: false, has_fault: false }
    }

    /// Returns a correct, ready monitor with the chain of `prover`.
    pub fn from_prover(prover: &Arc<Prover>) -> Self {
        Self::new(SimulatedPeer::from_prover(prover))
    }

    /// Returns the statement of the monitor at `index` when its node has `claim`.
    pub(super) fn build_attestation(&self, index: usize, claim: Claim, details: ClaimDetails) -> Attestation {
        let name_keys = |keys: &[usize], limit| {
            Vec::from_iter(keys.iter().take(limit).map(|key| shorten_key(&get_key_pair(*key).public_key())))
        };
        let faulty = name_keys(&self.faulty_keys, MAXIMUM_MARK_COUNT);
        let marks = Marks { down: name_keys(&self.down_keys, MAXIMUM_MARK_COUNT - faulty.len()), faulty };
        Attestation { claim, details, marks, challenge: [index as u8; 8] }
    }
}
