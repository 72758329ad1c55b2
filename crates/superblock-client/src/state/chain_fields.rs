//! The stored chain, as every version of the state file verifies it.

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, Consensus, Hash, Work};
use superblock_client_core::sync::{RememberedAudit, StoredChain};
use superblock_proof::Proof;

pub(super) enum FormatError {
    Corrupt(String),
    Version(u8),
    /// With the file's genesis hash.
    Network(Hash),
}

impl<E: std::error::Error> From<E> for FormatError {
    fn from(cause: E) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

/// Version 2 has the same layout.
#[derive(Serialize, Deserialize)]
pub(super) struct ChainFields {
    pub(super) proof_file: Vec<u8>,
    pub(super) shown_work: Work,
    pub(super) reference_difficulty: Work,
    /// The anchor and the work.
    pub(super) audit: Option<(BlockReference, Work)>,
}

impl ChainFields {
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
