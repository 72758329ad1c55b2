//! The claims and proof data that one sync received.

use superblock_chain::BlockReference;
use superblock_checker::recording::RecordId;
use superblock_proof::{Proof, Segment, Update};
use superblock_wire::{
    Claim, Response,
    datagram::Chunk,
    decode,
    message::{ShortHash, shorten_hash},
};

use super::observer::Observer;

/// What a series of chunks holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Body {
    Update { rounded_height: u64 },
    Proof { after_height: u64, before_height: u64 },
}

impl Body {
    fn decode_segments(self, bytes: &[u8], stored: Option<&Proof>) -> Vec<Segment> {
        let get_segment =
            |response| if let Response::Segment { segment, .. } = response { Some(segment) } else { None };
        match self {
            Self::Update { .. } => Vec::from_iter(decode::<Update>(bytes).map(|mut update| {
                stored.inspect(|stored| update.restore_interlink(stored));
                update.segment
            })),
            Self::Proof { .. } => {
                decode::<Vec<Response>>(bytes).into_iter().flatten().filter_map(get_segment).collect()
            }
        }
    }
}

/// How a chunk has arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Request,
    /// In the answer to a joint bundle, which may be for any claimed tip.
    JointBundle,
    /// With attestations. It only fills what the other chunks omit.
    Tail,
}

struct ReceivedChunk {
    origin: Origin,
    peer: usize,
    tip: ShortHash,
    body: Body,
    chunk: Chunk,
}

/// A `peer` is an index into the address book.
#[derive(Default)]
pub(super) struct SyncReplies {
    claimed_tips: Vec<BlockReference>,
    chunks: Vec<ReceivedChunk>,
    /// With their peers, in order of arrival.
    ids: Vec<(usize, RecordId)>,
}

/// Returns the bytes of a body, if its `chunks`, which are sorted by offset, leave no gap.
pub(super) fn join_chunks<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> Option<Vec<u8>> {
    let mut chunks = chunks.peekable();
    let length = chunks.peek()?.body_length as usize;
    let mut bytes = Vec::with_capacity(length);
    for chunk in chunks {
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
        self.claimed_tips.iter().copied().find(|tip| shorten_hash(&tip.hash) == *hash)
    }

    /// Adds an authentic `claim`, and returns its id and its tip.
    pub(super) fn add_claim(
        &mut self,
        observer: &Observer,
        peer: usize,
        claim: &Claim,
    ) -> (RecordId, BlockReference) {
        let tip = claim.tip.header.to_reference(claim.tip.compute_hash());
        self.claimed_tips.push(tip);
        let id = observer.observe_claim(tip, claim.is_ready);
        self.add_id(peer, id);
        (id, tip)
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

    /// Adds a `chunk` of `body` that `peer` sent for `tip`.
    pub(super) fn add_chunk(
        &mut self,
        peer: usize,
        tip: ShortHash,
        body: Body,
        chunk: Chunk,
        origin: Origin,
    ) {
        self.chunks.push(ReceivedChunk { origin, peer, tip, body, chunk });
    }

    /// Returns each reply with its peer. A segment of a complete body counts for each peer that sent a part
    /// of that body. One that does not end in its tip counts only if one peer sent all of it.
    pub(super) fn finish_replies(
        mut self,
        observer: &Observer,
        stored: Option<&Proof>,
    ) -> Vec<(usize, RecordId)> {
        let mut chunks = std::mem::take(&mut self.chunks);
        let identify_body =
            |received: &ReceivedChunk| (received.tip, received.body, received.chunk.body_length);
        chunks.sort_by_key(|own| (identify_body(own), own.origin == Origin::Tail, own.chunk.offset));
        for chunks in chunks.chunk_by(|left, right| identify_body(left) == identify_body(right)) {
            let Some(bytes) = join_chunks(chunks.iter().map(|received| &received.chunk)) else { continue };
            let has_origin = |origin| chunks.iter().any(|received| received.origin == origin);
            let is_other = |tip: &&BlockReference| shorten_hash(&tip.hash) != chunks[0].tip;
            let other_tip = self.claimed_tips.iter().filter(is_other).max_by_key(|tip| tip.work).copied();
            let other_tip = other_tip.filter(|_| has_origin(Origin::JointBundle));
            // A repair is for the requested tip, so with a joint answer for another one it is like a second author.
            let has_one_author = chunks.iter().all(|other| other.peer == chunks[0].peer)
                && !(other_tip.is_some() && has_origin(Origin::Request));
            for segment in chunks[0].body.decode_segments(&bytes, stored) {
                let own_tip = other_tip.and_then(|_| self.find_tip(&observer.find_segment_tip(&segment)?));
                let Some(tip) = own_tip.or(self.find_tip(&chunks[0].tip)).or(other_tip) else { continue };
                let observation = observer.observe_segment(tip, &segment);
                if let Some((id, _)) = observation.filter(|(_, ends_in_tip)| *ends_in_tip || has_one_author) {
                    chunks.iter().for_each(|received| self.add_id(received.peer, id));
                }
            }
        }
        self.ids
    }
}

#[cfg(test)]
mod tests {
    use superblock_checker::recording::Recorder;
    use superblock_responder::{build_claim, encode_query_body};
    use superblock_testkit::chains::{build_branch, build_history};
    use superblock_wire::{Request, encode};

    use super::*;

    /// Returns the peers that are recorded with a segment of `body`, after `senders` have sent its halves.
    fn list_authors(body: Body, senders: &[usize], is_corrupt: bool) -> Vec<usize> {
        let (prover, file) = (build_history(200, 1), tempfile::NamedTempFile::new().unwrap());
        let observer =
            Observer::new(prover.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        let bytes = match body {
            Body::Update { rounded_height } => {
                let mut update = Update::build(&prover, rounded_height).unwrap();
                *update.segment.body.last_mut().unwrap() ^= u8::from(is_corrupt);
                encode(&update)
            }
            Body::Proof { after_height, before_height } => {
                encode_query_body(&prover, &Request::Proof { after_height, before_height, header_limit: 999 })
                    .unwrap()
                    .unwrap()
            }
        };
        let mut replies = SyncReplies::default();
        let tip = shorten_hash(&replies.add_claim(&observer, 9, &build_claim(&prover, true)).1.hash);
        let half_length = bytes.len().div_ceil(2);
        for (index, (peer, half)) in senders.iter().zip(bytes.chunks(half_length)).enumerate().rev() {
            let (body_length, offset) = (bytes.len() as u32, (index * half_length) as u32);
            replies.add_chunk(
                *peer,
                tip,
                body,
                Chunk { body_length, offset, bytes: half.to_vec() },
                Origin::Request,
            );
        }
        let mut authors: Vec<_> =
            replies.finish_replies(&observer, None)[1..].iter().map(|(peer, _)| *peer).collect();
        authors.dedup();
        authors
    }

    #[test]
    fn a_joint_answer_is_recorded_for_the_claimed_tip_that_it_ends_in_and_a_tail_completes_it() {
        let (new, file) = (build_history(200, 1), tempfile::NamedTempFile::new().unwrap());
        let old = build_branch(&new, 199, 0, 0);
        let observer = Observer::new(new.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        let (body, update) = (Body::Update { rounded_height: 0 }, Update::build(&new, 0).unwrap());
        let (bytes, find_id) =
            (encode(&update), |tip| observer.observe_segment(tip, &update.segment).unwrap().0);
        for (requested_tip, origin, expected_tip) in [
            (new.tip(), Origin::JointBundle, new.tip()),
            (old.tip(), Origin::JointBundle, new.tip()),
            (old.tip(), Origin::Request, old.tip()),
        ] {
            let mut replies = SyncReplies::default();
            replies.add_claim(&observer, 8, &build_claim(&old, true));
            replies.add_claim(&observer, 9, &build_claim(&new, true));
            for (range, origin) in [(900..bytes.len(), Origin::Tail), (0..900, origin)] {
                let (body_length, offset) = (bytes.len() as u32, range.start as u32);
                let chunk = Chunk { body_length, offset, bytes: bytes[range].to_vec() };
                replies.add_chunk(1, shorten_hash(&requested_tip.hash), body, chunk, origin);
            }
            assert_eq!(replies.finish_replies(&observer, None)[2..], [(1, find_id(expected_tip))]);
        }
    }

    #[test]
    fn a_segment_is_recorded_only_for_peers_that_are_responsible_for_it() {
        let update = Body::Update { rounded_height: 0 };
        assert_eq!(list_authors(update, &[1, 2], false), [1, 2]);
        assert_eq!(list_authors(update, &[1, 1], true), [1]);
        assert!(list_authors(update, &[1, 2], true).is_empty());
        assert!(list_authors(update, &[1], false).is_empty());
        assert_eq!(list_authors(Body::Proof { after_height: 0, before_height: 150 }, &[1, 1], false), [1]);
    }
}
