//! Superblock proofs and the evidence that settles disputes between them. This crate performs no
//! I/O and takes randomness from its caller.
//!
//! A [`Prover`] answers for one tip. A [`ProofWalk`] checks [`Segment`]s from the tip back to
//! genesis and yields a [`Proof`]. An [`Opening`] reveals parts of a tip's history tree, and a
//! [`SampleLog`] decides how many random openings bound a tip's real work.

mod audit;
mod compare;
mod error;
mod file;
mod inclusion;
mod multiproof;
mod opening;
mod poisson;
mod proof;
mod proof_header;
mod prover;
mod segment;
mod update;
mod walk;
mod windows;

pub use audit::{KnownHeaders, MINIMUM_SAMPLE_COUNT, SampleLog};
pub use compare::{Comparison, Score, compare_proofs, compute_limited_score, compute_score};
pub use error::ProofError;
pub use file::MAXIMUM_FILE_BYTES;
pub use inclusion::{AncestryProof, BlockLocation, HistoryPath, InclusionProof};
pub use opening::{
    BlockContent, MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, OpenedBlock, Opening, OpeningRequest,
    VerifiedOpening,
};
pub use proof::Proof;
pub use proof_header::{Interlink, ProofHeader};
pub use prover::{MAXIMUM_ARGUMENT_HEADERS, Prover};
pub use segment::Segment;
pub use update::{BlockChecksum, MAXIMUM_UPDATE_LENGTH, Update};
pub use walk::{HeaderPool, ProofWalk};
