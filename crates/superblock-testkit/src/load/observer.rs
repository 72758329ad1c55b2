//! Records each distinct reply and proof once, so that a sync's record holds only their ids.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::{HashSet, quality::FixedState};
use parking_lot::RwLock;
use superblock_chain::{BlockReference, Consensus};
use superblock_client::driver::Reply;
use superblock_proof::Proof;
use superblock_wire::{Response, decode};

use crate::recording::{ProofRecord, Record, RecordId, Recorder, ReplyRecord};

/// The replies of one peer in one sync.
#[derive(Clone, Default)]
pub(super) struct PeerReplies {
    /// The last claim's tip and readiness.
    claim: Option<(BlockReference, bool)>,
    pub ids: Vec<RecordId>,
}

pub(super) struct Observer {
    consensus: Consensus,
    recorder: Recorder,
    recorded_ids: RwLock<HashSet<RecordId>>,
}

/// Returns a 53-bit digest of `values`.
pub(super) fn compute_id(values: impl IntoIterator<Item = impl Hash>) -> RecordId {
    let mut hasher = FixedState::default().build_hasher();
    values.into_iter().for_each(|value| value.hash(&mut hasher));
    hasher.finish() >> 11
}

impl Observer {
    pub(super) fn new(consensus: Consensus, recorder: Recorder) -> Self {
        Self { consensus, recorder, recorded_ids: RwLock::default() }
    }

    fn record_once(&self, id: RecordId, build_record: impl FnOnce() -> Record) -> RecordId {
        let is_known = self.recorded_ids.read().contains(&id);
        if !is_known && self.recorded_ids.write().insert(id) {
            self.recorder.write_record(&build_record());
        }
        id
    }

    /// Adds `reply` to `replies` if it is a claim or a segment with headers.
    pub(super) fn observe_reply(&self, reply: Reply<'_>, replies: &mut PeerReplies) {
        let is_segment = match decode(reply.message) {
            Ok(Response::Claim(claim)) => {
                replies.claim =
                    Some((claim.tip.header.to_reference(claim.tip.compute_hash()), claim.is_ready));
                false
            }
            Ok(Response::Segment { segment, .. }) if segment.header_count > 0 => true,
            _ => return,
        };
        let Some((tip, is_ready)) = replies.claim else { return };
        let id = compute_id([&tip.hash.0[..], &[u8::from(is_ready)], reply.message]);
        replies.ids.push(self.record_once(id, || {
            let blocks = if is_segment { reply.decode_blocks(&self.consensus) } else { Vec::new() };
            let headers = blocks.iter().map(|block| (block.height, block.hash)).collect();
            Record::Reply(ReplyRecord { id, tip, is_ready, headers })
        }));
    }

    /// Returns the id of an adopted proof. A new one is verified again, as a file.
    pub(super) fn observe_proof(&self, proof: &Proof) -> RecordId {
        let id = compute_id(proof.headers().iter().map(|header| header.hash.0));
        self.record_once(id, || {
            let headers = proof.headers().iter().map(|header| (header.header.height, header.hash)).collect();
            let error = Proof::verify_file(&self.consensus, &proof.encode_file()).err();
            Record::Proof(ProofRecord { id, headers, error: error.map(|error| error.to_string()) })
        })
    }
}
