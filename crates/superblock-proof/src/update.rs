//! The proof data that a client fetches by datagram.

use serde::{Deserialize, Serialize};
use superblock_chain::{Consensus, Hash, ReadError};

use crate::{AncestryProof, Proof, Prover, Segment};

/// The size limit of an encoded [`Update`].
pub const MAXIMUM_UPDATE_LENGTH: u32 = 20_000;
const MAXIMUM_WINDOW_LENGTH: u64 = 16;

/// The last bytes of the hash of a client's block at its rounded height.
pub type BlockChecksum = [u8; 2];

/// What a client lacks of a tip's proof. It does not depend on the exact stored height, so that a node can cache it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The proof headers above the block k below the rounded height: the newest that fit in
    /// [`MAXIMUM_UPDATE_LENGTH`]. An *incremental* update has only those above the rounded height, and no interlink.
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

fn compute_checksum(hash: &Hash) -> BlockChecksum {
    [hash.0[30], hash.0[31]]
}

impl Update {
    /// Returns the checksum with which a client that has `stored` requests an incremental update. There is none unless `stored`
    /// has the older headers of every later tip's proof whose chain contains its block at `rounded_height`.
    pub fn find_checksum(
        consensus: &Consensus,
        stored: &Proof,
        rounded_height: u64,
    ) -> Option<BlockChecksum> {
        let header = stored.find_header(rounded_height).filter(|_| rounded_height > 0)?;
        let depth = stored.tip().header.height - rounded_height;
        (depth <= consensus.parameters().count_uncompressed_headers().into())
            .then(|| compute_checksum(&header.hash))
    }

    /// Returns `checksum` if it is that of the block of `prover` at `rounded_height`, and that is below its tip.
    pub fn match_checksum(
        prover: &Prover,
        rounded_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Result<Option<BlockChecksum>, ReadError> {
        let Some(checksum) = checksum.filter(|_| rounded_height < prover.tip().height) else {
            return Ok(None);
        };
        Ok((compute_checksum(&prover.view().read_record(rounded_height)?.hash) == checksum)
            .then_some(checksum))
    }

    /// Gives an incremental update the interlink that it omits, if `stored` has the header that precedes it.
    pub fn restore_interlink(&mut self, stored: &Proof) {
        if let Some(previous) =
            stored.find_header(self.segment.height).filter(|_| self.segment.interlink.is_empty())
        {
            self.segment.interlink = Segment::encode(previous, &[]).interlink;
        }
    }

    /// Rounds down to a multiple of the largest power of two that exceeds neither 16 nor k.
    pub fn round_height(consensus: &Consensus, stored_height: u64) -> u64 {
        stored_height - stored_height % get_window_length(consensus)
    }

    /// Returns the update for a client whose stored height rounds to `rounded_height`. That is 0
    /// for a new client.
    pub fn build(prover: &Prover, rounded_height: u64) -> Result<Self, ReadError> {
        Self::build_after(prover, rounded_height, prover.view().consensus().get_stable_height(rounded_height))
    }

    /// Like [`Self::build`], but the update is incremental if `checksum` [matches](Self::match_checksum).
    pub fn build_for_checksum(
        prover: &Prover,
        rounded_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Result<Self, ReadError> {
        if Self::match_checksum(prover, rounded_height, checksum)?.is_none() {
            return Self::build(prover, rounded_height);
        }
        let mut update = Self::build_after(prover, rounded_height, rounded_height)?;
        // The client lacks the header before an update that did not fit.
        if update.segment.height <= rounded_height {
            update.segment.interlink.clear();
        }
        Ok(update)
    }

    fn build_after(prover: &Prover, rounded_height: u64, after_height: u64) -> Result<Self, ReadError> {
        let consensus = prover.view().consensus();
        let window = match rounded_height {
            0 => None,
            _ => AncestryProof::build_window(&**prover.view(), rounded_height, get_window_length(consensus))?,
        };
        let (ancestry, later_hashes) = window.unzip();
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
