//! The immutable snapshot that answers for one tip.

use std::{ops::Range, sync::Arc};

use superblock_chain::{
    BlockRecord, BlockReference, ChainView, Hash, Header, Level, ReadError, SealedHeader, interlink::Witness,
};

use crate::{Proof, ProofHeader, Segment, compute_score, segment::encode_header, windows::Windows};

/// The limit on the headers of a best argument.
pub const MAXIMUM_ARGUMENT_HEADERS: usize = 64;

/// One chain with its tip's encoded proof.
#[derive(Clone)]
pub struct Prover {
    view: Arc<dyn ChainView>,
    sealed_tip: SealedHeader,
    proof: Proof,
    /// The encoded headers after genesis.
    body: Vec<u8>,
    /// For each proof header, the offset in `body` at which its encoding ends.
    end_offsets: Vec<usize>,
}

/// Returns the witness of the block at `height` for the entries below `minimum_level`, and the
/// latest older block of at least that level.
fn read_step(
    view: &dyn ChainView,
    height: u64,
    minimum_level: Level,
) -> Result<(Witness, Header, Hash), ReadError> {
    let consensus = view.consensus();
    let mut witness = Witness::new(view.read_record(height)?.content_hash);
    let mut older = view.read_record(height - 1)?;
    while consensus.compute_level(&older.hash) < minimum_level {
        witness = witness.absorb([older.to_interlink_entry(consensus)]);
        older = view.read_record(older.higher_level_height)?;
    }
    Ok((witness, older.header, older.hash))
}

/// Like [`read_step`] without a read, if the last of `known_headers` is the block with `hash` and
/// shows its interlink from `minimum_level` on.
fn reuse_step(
    known_headers: &[ProofHeader],
    hash: Hash,
    minimum_level: Level,
) -> Option<(Witness, Header, Hash)> {
    let (known, older_headers) = known_headers.split_last()?;
    if known.hash != hash || known.witness.tag > minimum_level {
        return None;
    }
    let older = older_headers.iter().rfind(|older| older.level >= minimum_level)?;
    Some((known.skip_below(minimum_level).witness, older.header, older.hash))
}

/// Follows the interlink from the tip, each time at the lowest level whose window is open.
/// `known_headers` are those of any proof, or none.
fn build_proof(view: &dyn ChainView, mut known_headers: &[ProofHeader]) -> Result<Proof, ReadError> {
    let consensus = view.consensus();
    let mut windows = Windows::new(consensus.parameters());
    let mut selected = Vec::with_capacity(known_headers.len());
    let BlockRecord { mut header, mut hash, .. } = view.read_tip()?;
    while header.height > 0 {
        let level = consensus.compute_level(&hash);
        let minimum_level = windows.count_header(level);
        known_headers = &known_headers[..known_headers
            .iter()
            .rposition(|known| known.header.height <= header.height)
            .map_or(0, |index| index + 1)];
        let (witness, older_header, older_hash) = match reuse_step(known_headers, hash, minimum_level) {
            Some(step) => step,
            None => read_step(view, header.height, minimum_level)?,
        };
        selected.push((header, hash, level, witness));
        (header, hash) = (older_header, older_hash);
    }
    let mut headers = vec![ProofHeader::from_genesis(consensus)];
    for (header, hash, level, witness) in selected.into_iter().rev() {
        let interlink = headers[headers.len() - 1].build_next_interlink();
        headers.push(ProofHeader { header, hash, level, witness, interlink });
    }
    Ok(Proof::from_headers(headers.into()))
}

impl Prover {
    /// Builds the proof of the tip of `view`. It has O(m log n) headers, and each takes O(log n) reads.
    pub fn new(view: Arc<dyn ChainView>) -> Result<Self, ReadError> {
        Ok(Self::from_proof(build_proof(&*view, &[])?, view))
    }

    /// Returns the same as [`Self::new`], but reads only for the headers that `known_proof` lacks.
    /// That may be the proof of any tip of the network, also on another fork.
    pub fn with_known_proof(view: Arc<dyn ChainView>, known_proof: &Proof) -> Result<Self, ReadError> {
        Ok(Self::from_proof(build_proof(&*view, known_proof.headers())?, view))
    }

    fn from_proof(proof: Proof, view: Arc<dyn ChainView>) -> Self {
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
        Self { view, sealed_tip, proof, body, end_offsets }
    }

    /// Returns the same proof on `view`, without a build, or `None` if `view` has another tip.
    pub fn with_view(&self, view: Arc<dyn ChainView>) -> Option<Self> {
        view.read_tip()
            .is_ok_and(|record| record.hash == self.tip().hash)
            .then(|| Self { view, ..self.clone() })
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
