//! What all versions of the stored bytes have in common.

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, Consensus, Hash, Work};
use superblock_proof::Proof;

use crate::sync::{RememberedAudit, StoredChain};

/// Why stored bytes are unusable.
#[derive(Debug, PartialEq, Eq)]
pub enum FormatError {
    /// With the cause.
    Corrupt(String),
    /// With their version, which is unknown.
    Version(u8),
    /// With their genesis hash, which is that of another network.
    Network(Hash),
}

impl<E: std::error::Error> From<E> for FormatError {
    fn from(cause: E) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

/// Versions 2 to 4 have the same layout.
#[derive(Serialize, Deserialize)]
pub(super) struct ChainFields {
    proof_file: Vec<u8>,
    shown_work: Work,
    reference_difficulty: Work,
    /// The anchor and the work.
    audit: Option<(BlockReference, Work)>,
}

impl ChainFields {
    pub(super) fn new(chain: &StoredChain) -> Self {
        Self {
            proof_file: chain.proof.encode_file(),
            shown_work: chain.shown_work,
            reference_difficulty: chain.reference_difficulty,
            audit: chain.audit.as_ref().map(|audit| (audit.anchor, audit.work)),
        }
    }

    pub(super) fn verify_chain(self, consensus: &Consensus) -> Result<StoredChain, FormatError> {
        Ok(StoredChain {
            proof: Proof::verify_file(consensus, &self.proof_file)?,
            shown_work: self.shown_work,
            reference_difficulty: self.reference_difficulty,
            audit: self.audit.map(|(anchor, work)| RememberedAudit { anchor, work }),
        })
    }
}

pub(super) fn check_network(genesis_hash: Hash, consensus: &Consensus) -> Result<(), FormatError> {
    if genesis_hash == consensus.genesis().hash { Ok(()) } else { Err(FormatError::Network(genesis_hash)) }
}
