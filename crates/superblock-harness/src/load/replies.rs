//! The claims and proof data that one sync received.

use superblock_chain::BlockReference;
use superblock_checker::recording::RecordId;
use superblock_proof::{Proof, Segment, Update};
use superblock_wire::{
    Claim, Response,
    datagram::{Chunk, Nonce},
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
    /// In the answer to a joint bundle whose relay request has this nonce. It may be for the tip of any of those claims.
    JointBundle(Nonce),
    /// With attestations.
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
    /// The tips in the answers to relay requests, with the nonces of those.
    relayed_tips: Vec<(Nonce, BlockReference)>,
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

    /// Adds the tip of a `claim` in the answer to the relay request with `nonce`.
    pub(super) fn add_relayed_tip(&mut self, nonce: Nonce, claim: &Claim) {
        self.relayed_tips.push((nonce, claim.tip.header.to_reference(claim.tip.compute_hash())));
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
            // A repair is for the requested tip, and a joint answer need not be. So each is also recorded without the other.
            let is_joint = |own: &&ReceivedChunk| matches!(own.origin, Origin::JointBundle(_));
            let is_repair = |own: &&ReceivedChunk| own.origin == Origin::Request;
            let chunks = Vec::from_iter(chunks);
            let is_mixed = chunks.iter().any(is_joint) && chunks.iter().any(is_repair);
            self.add_body(observer, stored, &chunks, is_mixed);
            if is_mixed {
                for is_omitted in [is_joint, is_repair] {
                    let part = Vec::from_iter(chunks.iter().copied().filter(|own| !is_omitted(own)));
                    self.add_body(observer, stored, &part, false);
                }
            }
        }
        self.ids
    }

    /// Returns the other tips than the requested one that the joint answer among `chunks` may be for: those of its claims, or any
    /// claimed one if those were lost.
    fn list_joint_tips(&self, chunks: &[&ReceivedChunk]) -> Vec<BlockReference> {
        let has_nonce = |nonce| chunks.iter().any(|own| own.origin == Origin::JointBundle(nonce));
        let relayed_tips = self.relayed_tips.iter().filter(|(nonce, _)| has_nonce(*nonce));
        let mut tips = Vec::from_iter(relayed_tips.map(|(_, tip)| *tip));
        if tips.is_empty() && chunks.iter().any(|own| matches!(own.origin, Origin::JointBundle(_))) {
            tips.clone_from(&self.claimed_tips);
        }
        tips.retain(|tip| shorten_hash(&tip.hash) != chunks[0].tip);
        tips
    }

    /// Records the segments of the body that `chunks` form, and of the one in which its tail replaces the other chunks. `is_mixed`
    /// means that they are of a joint answer and of a repair.
    fn add_body(
        &mut self,
        observer: &Observer,
        stored: Option<&Proof>,
        chunks: &[&ReceivedChunk],
        is_mixed: bool,
    ) {
        let Some(bytes) = join_chunks(chunks.iter().map(|own| &own.chunk)) else { return };
        let (joint_tips, body) = (self.list_joint_tips(chunks), chunks[0].body);
        let mut segments = body.decode_segments(&bytes, stored);
        let find_joint_tip = |segment| {
            let hash = observer.find_segment_tip(segment)?;
            joint_tips.iter().copied().find(|tip| shorten_hash(&tip.hash) == hash)
        };
        let joint_tip = segments.first().filter(|_| !joint_tips.is_empty()).and_then(find_joint_tip);
        let heaviest_tip = joint_tips.iter().max_by_key(|tip| tip.work).copied();
        let Some(tip) = joint_tip.or(self.find_tip(&chunks[0].tip)).or(heaviest_tip) else { return };
        for Chunk { offset, bytes: tail, .. } in
            chunks.iter().filter(|own| own.origin == Origin::Tail).map(|own| &own.chunk)
        {
            let start = &bytes[..bytes.len().min(*offset as usize)];
            if joint_tip.is_none() && !bytes.ends_with(tail) {
                segments.extend(body.decode_segments(&[start, tail].concat(), stored));
            }
        }
        let has_one_author =
            chunks.iter().all(|own| own.peer == chunks[0].peer) && (!is_mixed || joint_tips.is_empty());
        for segment in segments {
            let observation = observer.observe_segment(tip, &segment);
            if let Some((id, _)) = observation.filter(|(_, ends_in_tip)| *ends_in_tip || has_one_author) {
                chunks.iter().for_each(|own| self.add_id(own.peer, id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use superblock_checker::recording::Recorder;
    use superblock_responder::{build_claim, encode_query_body};
    use superblock_testkit::chains::{build_branch, build_history};
    use superblock_wire::{Request, encode};

    use super::*;

    const RELAY_NONCE: Nonce = [1; 16];
    const JOINT_ORIGIN: Origin = Origin::JointBundle(RELAY_NONCE);

    /// Returns whether a node is recorded with a segment that does not end in its tip. Two tips are claimed. The node is asked for the
    /// older one and relays those with `relayed_heights`. It sends `parts`: ranges of the update of a tip, or of a corrupt one for `None`.
    fn records_false_segment(relayed_heights: &[u64], parts: &[(Origin, Option<u64>, Range<usize>)]) -> bool {
        let (chain, file) = (build_history(200, 1), tempfile::NamedTempFile::new().unwrap());
        let observer =
            Observer::new(chain.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        let (build_tip, mut replies) = (|height| build_branch(&chain, height, 0, 0), SyncReplies::default());
        for height in [199, 200] {
            let claim = build_claim(&build_tip(height), true);
            replies.add_claim(&observer, 9, &claim);
            if relayed_heights.contains(&height) {
                replies.add_relayed_tip(RELAY_NONCE, &claim);
            }
        }
        let (requested_tip, mut false_ids) = (build_tip(199).tip(), Vec::new());
        for (origin, height, range) in parts {
            let mut update = Update::build(&build_tip(height.unwrap_or(199)), 0).unwrap();
            *update.segment.body.last_mut().unwrap() ^= u8::from(height.is_none());
            let (id, ends_in_tip) = observer.observe_segment(requested_tip, &update.segment).unwrap();
            false_ids.extend((!ends_in_tip).then_some((1, id)));
            let body = encode(&update);
            let bytes = body[range.start..range.end.min(body.len())].to_vec();
            let chunk = Chunk { body_length: body.len() as u32, offset: range.start as u32, bytes };
            replies.add_chunk(
                1,
                shorten_hash(&requested_tip.hash),
                Body::Update { rounded_height: 0 },
                chunk,
                *origin,
            );
        }
        replies.finish_replies(&observer, None).iter().any(|id| false_ids.contains(id))
    }

    #[test]
    fn a_joint_answer_may_end_only_in_a_tip_of_its_own_claims() {
        let parts = [(JOINT_ORIGIN, Some(200), 0..usize::MAX)];
        assert!(!records_false_segment(&[199, 200], &parts));
        assert!(records_false_segment(&[199], &parts));
    }

    #[test]
    fn a_repair_hides_no_corrupt_answer() {
        let (whole, start, rest) = (0..usize::MAX, 0..900, 900..usize::MAX);
        for (origin, other_origin) in [(JOINT_ORIGIN, Origin::Request), (Origin::Request, JOINT_ORIGIN)] {
            assert!(records_false_segment(
                &[199, 200],
                &[(origin, None, whole.clone()), (other_origin, Some(199), start.clone())]
            ));
        }
        let parts = [(JOINT_ORIGIN, Some(199), start), (Origin::Request, None, rest)];
        assert!(records_false_segment(&[199], &parts));
        // The two may be of different tips.
        assert!(!records_false_segment(&[199, 200], &parts));
    }

    #[test]
    fn a_corrupt_tail_is_recorded_although_other_chunks_cover_it() {
        let parts = [(JOINT_ORIGIN, Some(199), 0..usize::MAX), (Origin::Tail, None, 900..usize::MAX)];
        assert!(records_false_segment(&[199], &parts));
    }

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
            (new.tip(), JOINT_ORIGIN, new.tip()),
            (old.tip(), JOINT_ORIGIN, new.tip()),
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
