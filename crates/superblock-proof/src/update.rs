//! The proof data that a client fetches by datagram.

use serde::{Deserialize, Serialize};
use superblock_chain::{Consensus, Hash, ReadError};

use crate::{AncestryProof, Prover, Segment};

/// The size limit of an encoded [`Update`].
pub const MAXIMUM_UPDATE_LENGTH: u32 = 20_000;
const MAXIMUM_WINDOW_LENGTH: u64 = 16;

/// What a client lacks of a tip's proof: a function of the tip and the rounded stored height only,
/// so that parts of its encoding can come from different nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The proof headers above the block k below the rounded height: the newest that fit in
    /// [`MAXIMUM_UPDATE_LENGTH`].
    pub segment: Segment,
    /// For [`AncestryProof::verify_window`]. `None` if the rounded height is 0 or is not below the
    /// block k deep.
    pub ancestry: Option<AncestryProof>,
    /// The blocks after the rounded height that round to it and are below the block k deep.
    pub later_hashes: Vec<Hash>,
}

fn get_window_length(consensus: &Consensus) -> u64 {
    1 << consensus.suffix_length().clamp(1, MAXIMUM_WINDOW_LENGTH).ilog2()
}

impl Update {
    /// Rounds down to a multiple of the largest power of two that exceeds neither 16 nor k.
    pub fn round_height(consensus: &Consensus, stored_height: u64) -> u64 {
        stored_height - stored_height % get_window_length(consensus)
    }

    /// Returns the update for a client whose stored height rounds to `rounded_height`. That is 0
    /// for a new client.
    pub fn build(prover: &Prover, rounded_height: u64) -> Result<Self, ReadError> {
        let consensus = prover.view().consensus();
        let window = match rounded_height {
            0 => None,
            _ => AncestryProof::build_window(&**prover.view(), rounded_height, get_window_length(consensus))?,
        };
        let (ancestry, later_hashes) = window.unzip();
        let after_height = consensus.get_stable_height(rounded_height);
        // Each header contains a hash, which bounds the headers that fit and those to remove.
        let header_limit = MAXIMUM_UPDATE_LENGTH as usize / size_of::<Hash>();
        let mut indexes = prover.find_header_range(after_height, u64::MAX, header_limit);
        let segment = prover.slice_segment(indexes.clone());
        let mut update = Self { segment, ancestry, later_hashes: later_hashes.unwrap_or_default() };
        while let excess @ 1.. = update.count_bytes().saturating_sub(MAXIMUM_UPDATE_LENGTH as usize) {
            indexes.start += excess.div_ceil(2 * size_of::<Hash>());
            update.segment = prover.slice_segment(indexes.clone());
        }
        Ok(update)
    }

    fn count_bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("an update always serializes")
    }
}
