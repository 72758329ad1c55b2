//! A message as observers of a sync see it.

use superblock_chain::{BlockReference, Consensus};
use superblock_proof::ProofHeader;
use superblock_wire::{Response, decode};

use crate::decision::ConnectionId;

/// An authenticated message that has not been verified.
#[derive(Clone, Copy, Debug)]
pub struct Reply<'a> {
    /// The connection. Its `peer` is an index into the candidates.
    pub connection: ConnectionId,
    /// The encoded [`Response`].
    pub message: &'a [u8],
}

impl Reply<'_> {
    /// Returns the tip of a claim or the headers of a segment, oldest first. It is empty for any
    /// other message. This hashes the headers a second time.
    pub fn decode_blocks(&self, consensus: &Consensus) -> Vec<BlockReference> {
        match decode(self.message) {
            Ok(Response::Claim(claim)) => vec![claim.tip.header.to_reference(claim.tip.compute_hash())],
            Ok(Response::Segment { segment, .. }) => {
                segment.decode(consensus).iter().flatten().map(ProofHeader::to_reference).collect()
            }
            _ => Vec::new(),
        }
    }
}
