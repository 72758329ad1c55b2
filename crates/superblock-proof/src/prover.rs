//! The immutable snapshot that answers for one tip.

use std::{ops::Range, sync::Arc};

use superblock_chain::{BlockReference, ChainView, ReadError, SealedHeader, interlink::Witness};

use crate::{Proof, ProofHeader, Segment, compute_score, segment::encode_header, windows::Windows};

/// The limit on the headers of a best argument.
pub const MAXIMUM_ARGUMENT_HEADERS: usize = 64;

/// One chain with its tip's encoded proof. Building it reads O(m log n) blocks.
pub struct Prover {
    view: Arc<dyn ChainView>,
    sealed_tip: SealedHeader,
    proof: Proof,
    /// The encoded headers after genesis.
    body: Vec<u8>,
    /// For each proof header, the offset in `body` at which its encoding ends.
    end_offsets: Vec<usize>,
}

/// Follows the interlink from the tip, each time at the lowest level whose window is open.
fn build_proof(view: &dyn ChainView) -> Result<Proof, ReadError> {
    let consensus = view.consensus();
    let mut windows = Windows::new(consensus.parameters());
    let mut selected = Vec::new();
    let mut record = view.read_tip()?;
    while record.header.height > 0 {
        let level = consensus.compute_level(&record.hash);
        let minimum_level = windows.count_header(level);
        let mut witness = Witness::new(record.content_hash);
        let mut older = view.read_record(record.header.height - 1)?;
        while consensus.compute_level(&older.hash) < minimum_level {
            witness = witness.absorb([older.to_interlink_entry(consensus)]);
            older = view.read_record(older.higher_level_height)?;
        }
        selected.push((record.header, record.hash, level, witness));
        record = older;
    }
    let mut headers = vec![ProofHeader::from_genesis(consensus)];
    for (header, hash, level, witness) in selected.into_iter().rev() {
        let interlink = headers[headers.len() - 1].build_next_interlink();
        headers.push(ProofHeader { header, hash, level, witness, interlink });
    }
    Ok(Proof::from_headers(headers.into()))
}

impl Prover {
    /// Builds the proof of the tip of `view`.
    pub fn new(view: Arc<dyn ChainView>) -> Result<Self, ReadError> {
        let proof = build_proof(&*view)?;
        let (mut body, mut end_offsets) = (Vec::new(), vec![0]);
        for pair in proof.headers().windows(2) {
            encode_header(&pair[0].header, &pair[1], &mut body);
            end_offsets.push(body.len());
        }
        let tip = proof.tip();
        let sealed_tip = SealedHeader {
            header: tip.header,
            interlink_root: tip.witness.absorb(tip.interlink.iter()).hash,
        };
        Ok(Self { view, sealed_tip, proof, body, end_offsets })
    }

    /// Returns the chain.
    pub fn view(&self) -> &Arc<dyn ChainView> {
        &self.view
    }

    /// Returns the reference to the tip.
    pub fn tip(&self) -> BlockReference {
        self.proof.tip().to_reference()
    }

    /// Returns the tip's complete header.
    pub fn sealed_tip(&self) -> &SealedHeader {
        &self.sealed_tip
    }

    /// Returns the tip's proof. [`Proof::encode_file`] gives it as a file.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// Returns the indexes of the newest `header_limit` proof headers strictly between two heights.
    pub fn find_header_range(
        &self,
        after_height: u64,
        before_height: u64,
        header_limit: usize,
    ) -> Range<usize> {
        let end = self.proof.count_up_to(before_height.saturating_sub(1));
        self.proof.count_up_to(after_height).clamp(end.saturating_sub(header_limit), end)..end
    }

    /// Returns the proof headers at `indexes`, which exclude genesis, as a slice of the cached bytes.
    pub fn slice_segment(&self, indexes: Range<usize>) -> Segment {
        let body = &self.body[self.end_offsets[indexes.start - 1]..self.end_offsets[indexes.end - 1]];
        Segment::from_body(&self.proof.headers()[indexes.start - 1], indexes.len(), body.to_vec())
    }

    /// Returns the superblocks of the best argument after `after_height`.
    pub fn build_argument(&self, after_height: u64) -> Segment {
        let level = compute_score(self.view.consensus(), self.proof.get_headers_after(after_height), 0).level;
        let superblocks = self.proof.headers().iter().filter(|header| header.level >= level);
        let headers: Vec<ProofHeader> = superblocks.map(|header| header.skip_below(level)).collect();
        let start = headers.partition_point(|header| header.header.height <= after_height);
        let start = start.max(headers.len().saturating_sub(MAXIMUM_ARGUMENT_HEADERS));
        Segment::encode(&headers[start - 1], &headers[start..])
    }
}
