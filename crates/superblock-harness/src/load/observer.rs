//! Records each distinct reply and proof once, so that a sync's record holds only their ids.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::{HashMap, HashSet, quality::FixedState};
use parking_lot::RwLock;
use superblock_chain::{BlockReference, Consensus};
use superblock_checker::recording::{ProofRecord, Record, RecordId, Recorder, ReplyRecord};
use superblock_proof::{Proof, Segment};
use superblock_wire::{
    Claim, PeerAddress, SignedAttestation,
    datagram::{Nonce, SignedClaim},
    encode,
    message::{ShortHash, shorten_hash},
};

pub(super) struct Observer {
    consensus: Consensus,
    recorder: Recorder,
    recorded_ids: RwLock<HashSet<RecordId>>,
    /// Whether each recorded segment ends in its tip; `None` if it has no valid header.
    segments: RwLock<HashMap<RecordId, Option<bool>>>,
}

/// Returns a 53-bit digest of `values`.
pub(super) fn compute_id(values: impl IntoIterator<Item = impl Hash>) -> RecordId {
    let mut hasher = FixedState::default().build_hasher();
    values.into_iter().for_each(|value| value.hash(&mut hasher));
    hasher.finish() >> 11
}

impl Observer {
    pub(super) fn new(consensus: Consensus, recorder: Recorder) -> Self {
        let (recorded_ids, segments) = Default::default();
        Self { consensus, recorder, recorded_ids, segments }
    }

    fn record_once(&self, id: RecordId, build_record: impl FnOnce() -> Record) -> RecordId {
        let is_known = self.recorded_ids.read().contains(&id);
        if !is_known && self.recorded_ids.write().insert(id) {
            self.recorder.write_record(&build_record());
        }
        id
    }

    /// Returns the claim, if `peer` has signed it for `nonce`.
    pub(super) fn authenticate_claim(
        &self,
        peer: &PeerAddress,
        nonce: &Nonce,
        signed: &SignedClaim,
    ) -> Option<Claim> {
        signed
            .verify(&self.consensus.genesis().hash, &peer.key, &peer.signing_key?, nonce)
            .map(|(claim, _)| claim)
    }

    /// Returns the attested claim, if `monitor` has signed it for `nonce`.
    pub(super) fn authenticate_attestation(
        &self,
        monitor: &PeerAddress,
        nonce: &Nonce,
        signed: &SignedAttestation,
    ) -> Option<Claim> {
        let attestation =
            signed.verify(&self.consensus.genesis().hash, &monitor.key, &monitor.signing_key?, nonce)?;
        Some(attestation.claim)
    }

    /// Returns the id of a claim.
    pub(super) fn observe_claim(&self, tip: BlockReference, is_ready: bool) -> RecordId {
        let id = compute_id([(tip.hash, is_ready)]);
        self.record_once(id, || Record::Reply(ReplyRecord { id, tip, is_ready, headers: Vec::new() }))
    }

    /// Returns the id of a `segment` that has headers, and whether the last of them is `tip`.
    pub(super) fn observe_segment(&self, tip: BlockReference, segment: &Segment) -> Option<(RecordId, bool)> {
        let id = compute_id([&tip.hash.0[..], &encode(segment)]);
        let known = self.segments.read().get(&id).copied();
        let ends_in_tip = known.unwrap_or_else(|| {
            let decoded = segment.decode(&self.consensus).unwrap_or_default();
            let headers: Vec<_> = decoded.iter().map(|header| (header.header.height, header.hash)).collect();
            let ends_in_tip = headers.last().map(|(_, hash)| *hash == tip.hash);
            if self.segments.write().insert(id, ends_in_tip).is_none() && ends_in_tip.is_some() {
                self.recorder.write_record(&Record::Reply(ReplyRecord { id, tip, is_ready: false, headers }));
            }
            ends_in_tip
        });
        ends_in_tip.map(|ends_in_tip| (id, ends_in_tip))
    }

    /// Returns the last header of `segment`.
    pub(super) fn find_segment_tip(&self, segment: &Segment) -> Option<ShortHash> {
        Some(shorten_hash(&segment.decode(&self.consensus).ok()?.last()?.hash))
    }

    /// Returns the id of an adopted proof. A new one is verified again, as a file.
    pub(super) fn observe_proof(&self, proof: &Proof) -> RecordId {
        let id = compute_id(proof.headers().iter().map(|header| header.hash.0));
        self.record_once(id, || {
            let headers = proof.headers().iter().map(|header| (header.header.height, header.hash)).collect();
            let error = Proof::verify_file(&self.consensus, &proof.encode_file()).err();
            let suffix_work =
                (proof.tip().header.work - proof.get_stable_header(&self.consensus).header.work) as f64;
            Record::Proof(ProofRecord {
                id,
                headers,
                suffix_work,
                error: error.map(|error| error.to_string()),
            })
        })
    }
}
