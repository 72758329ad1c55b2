//! The claims and proof data that one sync received.

use superblock_chain::BlockReference;
use superblock_proof::{Segment, Update};
use superblock_wire::{
    Claim,
    datagram::{ByteRange, Chunk},
    decode,
    message::{ShortHash, shorten_hash},
};

use super::observer::Observer;
use crate::recording::RecordId;

struct ReceivedChunk {
    peer: usize,
    /// `None` if the request was for the peer's current tip.
    tip: Option<ShortHash>,
    rounded_height: u64,
    chunk: Chunk,
}

/// A `peer` is an index into the address book.
#[derive(Default)]
pub(super) struct SyncReplies {
    claimed_tips: Vec<(usize, BlockReference)>,
    chunks: Vec<ReceivedChunk>,
    /// With their peers, in order of arrival.
    ids: Vec<(usize, RecordId)>,
}

/// Returns the bytes of an update, if its `chunks`, which are sorted by offset, leave no gap.
fn join_chunks(chunks: &[ReceivedChunk]) -> Option<Vec<u8>> {
    let length = chunks.first()?.chunk.body_length as usize;
    let mut bytes = Vec::with_capacity(length);
    for ReceivedChunk { chunk, .. } in chunks {
        let overlap = bytes.len().checked_sub(chunk.offset as usize)?;
        bytes.extend_from_slice(chunk.bytes.get(overlap..).unwrap_or_default());
    }
    (bytes.len() == length).then_some(bytes)
}

impl SyncReplies {
    fn add_id(&mut self, peer: usize, id: RecordId) {
        if !self.ids.contains(&(peer, id)) {
            self.ids.push((peer, id));
        }
    }

    fn find_tip(&self, hash: &ShortHash) -> Option<BlockReference> {
        self.claimed_tips.iter().map(|(_, tip)| *tip).find(|tip| shorten_hash(&tip.hash) == *hash)
    }

    /// Adds an authentic `claim`, and returns its tip.
    pub(super) fn add_claim(&mut self, observer: &Observer, peer: usize, claim: &Claim) -> ShortHash {
        let tip = claim.tip.header.to_reference(claim.tip.compute_hash());
        self.claimed_tips.push((peer, tip));
        self.add_id(peer, observer.observe_claim(tip, claim.is_ready));
        shorten_hash(&tip.hash)
    }

    /// Adds a `segment` that `peer` sent for `tip`.
    pub(super) fn add_segment(
        &mut self,
        observer: &Observer,
        peer: usize,
        tip: &ShortHash,
        segment: &Segment,
    ) {
        if let Some((id, _)) = self.find_tip(tip).and_then(|tip| observer.observe_segment(tip, segment)) {
            self.add_id(peer, id);
        }
    }

    /// Adds a `chunk` that answers a request for `range` of the update of `tip`.
    pub(super) fn add_chunk(&mut self, peer: usize, tip: Option<ShortHash>, range: ByteRange, chunk: Chunk) {
        self.chunks.push(ReceivedChunk { peer, tip, rounded_height: range.rounded_height, chunk });
    }

    /// Returns each reply with its peer. A complete update counts for each peer that sent a part of
    /// it. One that does not end in its tip counts only if one peer sent all of it for that tip.
    pub(super) fn finish_replies(mut self, observer: &Observer) -> Vec<(usize, RecordId)> {
        let (mut chunks, claimed_tips) = (std::mem::take(&mut self.chunks), self.claimed_tips.clone());
        let identify_update = |received: &ReceivedChunk| {
            let claims = || claimed_tips.iter().filter(|(peer, _)| *peer == received.peer);
            let tip = received.tip.or_else(|| claims().next().map(|(_, tip)| shorten_hash(&tip.hash)));
            (tip, received.rounded_height, received.chunk.body_length)
        };
        chunks.sort_by_cached_key(|received| (identify_update(received), received.chunk.offset));
        for chunks in chunks.chunk_by(|left, right| identify_update(left) == identify_update(right)) {
            let tip = identify_update(&chunks[0]).0.and_then(|tip| self.find_tip(&tip));
            let update = join_chunks(chunks).and_then(|bytes| decode::<Update>(&bytes).ok());
            let observation =
                tip.zip(update).and_then(|(tip, update)| observer.observe_segment(tip, &update.segment));
            let has_one_author =
                chunks.iter().all(|other| other.peer == chunks[0].peer && other.tip.is_some());
            if let Some((id, _)) = observation.filter(|(_, ends_in_tip)| *ends_in_tip || has_one_author) {
                chunks.iter().for_each(|received| self.add_id(received.peer, id));
            }
        }
        self.ids
    }
}

#[cfg(test)]
mod tests {
    use superblock_wire::{build_claim, encode};

    use super::*;
    use crate::{recording::Recorder, simulator::build_history};

    /// Returns the peers that are recorded with the update, after `senders` have sent its halves.
    fn list_update_authors(senders: &[usize], is_corrupt: bool) -> Vec<usize> {
        let (prover, file) = (build_history(200, 1), tempfile::NamedTempFile::new().unwrap());
        let observer =
            Observer::new(prover.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        let mut update = Update::build(&prover, 0).unwrap();
        *update.segment.body.last_mut().unwrap() ^= u8::from(is_corrupt);
        let (bytes, mut replies) = (encode(&update), SyncReplies::default());
        let tip = replies.add_claim(&observer, 9, &build_claim(&prover, true));
        let half_length = bytes.len().div_ceil(2);
        for (index, (peer, half)) in senders.iter().zip(bytes.chunks(half_length)).enumerate().rev() {
            let (body_length, offset) = (bytes.len() as u32, (index * half_length) as u32);
            let range = ByteRange { rounded_height: 0, offset, length: body_length };
            replies.add_chunk(*peer, Some(tip), range, Chunk { body_length, offset, bytes: half.to_vec() });
        }
        replies
            .finish_replies(&observer)
            .into_iter()
            .map(|(peer, _)| peer)
            .filter(|peer| *peer != 9)
            .collect()
    }

    #[test]
    fn an_update_is_recorded_only_for_peers_that_are_responsible_for_it() {
        assert_eq!(list_update_authors(&[1, 2], false), [1, 2]);
        assert_eq!(list_update_authors(&[1, 1], true), [1]);
        assert!(list_update_authors(&[1, 2], true).is_empty());
        assert!(list_update_authors(&[1], false).is_empty());
    }
}
