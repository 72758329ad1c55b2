//! Reasons to reject a proof or an opening.

use superblock_chain::{Hash, Level, ValidationError, Work};

/// Evidence that an honest prover never produces.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum ProofError {
    #[error("malformed encoding: {0}")]
    Encoding(String),
    #[error("not a proof file: it does not start with \"SBPF\"")]
    NotAProofFile,
    #[error(
        "proof format version {version} is not supported; this program reads version {supported_version}"
    )]
    UnsupportedVersion { version: u8, supported_version: u8 },
    #[error("proof belongs to the network with genesis {genesis}, expected {expected_genesis}")]
    WrongNetwork { genesis: Hash, expected_genesis: Hash },
    #[error(transparent)]
    Invalid(#[from] ValidationError),
    #[error(
        "proof has block {hash:.16} at height {height} where the interlink points to {expected_hash:.16}"
    )]
    UnexpectedHeader { height: u64, hash: Hash, expected_hash: Hash },
    #[error("proof omits a superblock of level {level} or higher before height {height}")]
    Omission { height: u64, level: Level },
    #[error("interlink at height {height} contradicts the interlink of the preceding proof header")]
    InconsistentInterlink { height: u64 },
    #[error("proof ends at height {height}, before it reaches genesis")]
    Truncated { height: u64 },
    #[error("opening does not match the history root of block {hash:.16}")]
    WrongHistory { hash: Hash },
    #[error("opening has a block at height {height} that is out of order or was not requested")]
    UnrequestedBlock { height: u64 },
    #[error("opening lacks the block at height {height}")]
    MissingBlock { height: u64 },
    #[error("no block covers the sampled point {point} of the claimed work")]
    UncoveredWork { point: Work },
    #[error("history has block {hash:.16} at height {height}, but the proof has {other_hash:.16}")]
    Contradiction { height: u64, hash: Hash, other_hash: Hash },
    #[error("the tip's history does not end with the proof's blocks after height {height}")]
    UnboundHistory { height: u64 },
    #[error("inclusion proof does not lead to the adopted chain's block at height {height}")]
    WrongInclusion { height: u64 },
}

impl From<postcard::Error> for ProofError {
    fn from(error: postcard::Error) -> Self {
        Self::Encoding(error.to_string())
    }
}
