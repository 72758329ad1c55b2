//! Reassembly of an answer that arrives in chunks.

use std::ops::Range;

use superblock_wire::datagram::{
    CHUNK_LENGTH, Chunk, LARGE_CHUNK_LENGTH, LARGE_CHUNKS_LENGTH, MAXIMUM_BODY_LENGTH,
};

/// What a chunk has done to its [`Body`].
pub(crate) enum Insertion {
    Duplicate,
    Partial,
    Complete,
    /// No node sends it: it is not aligned, or disagrees with an earlier chunk about the length.
    Invalid,
}

#[derive(Debug, Default)]
pub(crate) struct Body {
    /// Empty until the first chunk tells the length.
    pub(crate) bytes: Vec<u8>,
    /// `None` until a chunk with bytes has arrived.
    chunk_length: Option<u32>,
    /// One bit for each chunk that has not arrived.
    missing_chunks: u64,
    /// The probable end of the body. It completes a chunk that stops where it starts.
    pub(super) tail: Option<Chunk>,
}

impl Body {
    /// Returns the smallest range that contains all missing bytes, and the length of the chunks in which to request it.
    pub(super) fn find_missing_range(&self, allows_large_chunks: bool) -> (Range<u32>, u32) {
        let bits = self.missing_chunks;
        match self.chunk_length.filter(|length| *length == CHUNK_LENGTH || allows_large_chunks) {
            Some(length) => (bits.trailing_zeros() * length..(bits.ilog2() + 1) * length, length),
            None if allows_large_chunks => (0..LARGE_CHUNKS_LENGTH, LARGE_CHUNK_LENGTH),
            None => (0..MAXIMUM_BODY_LENGTH, CHUNK_LENGTH),
        }
    }

    pub(super) fn has_last_chunk(&self) -> bool {
        self.find_missing_range(true).0.end < self.bytes.len() as u32
    }

    pub(super) fn count_tail_bytes(&self) -> u16 {
        self.tail.as_ref().and_then(|tail| tail.bytes.len().try_into().ok()).unwrap_or(0)
    }

    pub(crate) fn insert_chunk(&mut self, chunk: &Chunk) -> Insertion {
        let &Chunk { body_length, mut offset, ref bytes } = chunk;
        let is_next = |tail: &&Chunk| {
            (tail.body_length, tail.offset as usize) == (body_length, offset as usize + bytes.len())
        };
        let Some(tail) = self.tail.as_ref().filter(is_next) else { return self.insert_aligned_chunk(chunk) };
        let is_large = bytes.len() > CHUNK_LENGTH as usize || !offset.is_multiple_of(CHUNK_LENGTH);
        let (length, mut result) =
            (if is_large { LARGE_CHUNK_LENGTH } else { CHUNK_LENGTH }, Insertion::Duplicate);
        for bytes in [&bytes[..], &tail.bytes].concat().chunks(length as usize) {
            match self.insert_aligned_chunk(&Chunk { body_length, offset, bytes: bytes.to_vec() }) {
                Insertion::Duplicate => {}
                Insertion::Partial => result = Insertion::Partial,
                end => return end,
            }
            offset += length;
        }
        result
    }

    fn insert_aligned_chunk(&mut self, Chunk { body_length, offset, bytes }: &Chunk) -> Insertion {
        let is_first = self.bytes.is_empty();
        if bytes.is_empty() && *offset == 0 && *body_length > 0 {
            self.bytes.resize(if is_first { *body_length as usize } else { self.bytes.len() }, 0);
            return if is_first { Insertion::Partial } else { Insertion::Duplicate };
        }
        let chunk_length = [CHUNK_LENGTH, LARGE_CHUNK_LENGTH].into_iter().find(|length| {
            offset.is_multiple_of(*length)
                && offset < body_length
                && bytes.len() == (body_length - offset).min(*length) as usize
        });
        let Some(length) = chunk_length.filter(|_| is_first || self.bytes.len() == *body_length as usize)
        else {
            return Insertion::Invalid;
        };
        // The usual chunks replace the large ones, of which a path with a small MTU passes only the last.
        if self.chunk_length.is_none_or(|old_length| length < old_length) {
            self.bytes.resize(*body_length as usize, 0);
            (self.chunk_length, self.missing_chunks) =
                (chunk_length, (1 << body_length.div_ceil(length)) - 1);
        }
        let bit = 1 << (offset / length);
        if self.chunk_length != chunk_length || self.missing_chunks & bit == 0 {
            return Insertion::Duplicate;
        }
        self.missing_chunks &= !bit;
        self.bytes[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
        if self.missing_chunks == 0 { Insertion::Complete } else { Insertion::Partial }
    }
}

#[cfg(test)]
mod tests {
    use superblock_responder::split_body_without_tail;
    use superblock_wire::datagram::{DatagramReply, Tag};

    use super::*;

    #[test]
    fn a_tail_completes_a_body_whether_the_node_omits_it_or_not_and_a_lost_chunk_is_repaired() {
        let lengths = (2..4500)
            .step_by(7)
            .flat_map(|count| [(count, MAXIMUM_BODY_LENGTH), (count, LARGE_CHUNKS_LENGTH)]);
        for (body_length, length) in lengths {
            let expected = Vec::from_iter((0..body_length).map(|index| (index % 251) as u8));
            let list_chunks = |offset, length, tail_length| {
                let replies = split_body_without_tail(Tag::default(), &expected, offset, length, tail_length);
                Vec::from_iter(replies.filter_map(|reply| match reply {
                    DatagramReply::Data { chunk, .. } => Some(chunk),
                    _ => None,
                }))
            };
            let tail_length = (body_length - 1).min(1 + body_length % 1100);
            let tail = list_chunks(body_length - tail_length, MAXIMUM_BODY_LENGTH, 0).pop();
            for (omitted_length, lost_index) in (0..5).flat_map(|index| [(0, index), (tail_length, index)]) {
                let (mut body, mut chunks) = (
                    Body { tail: tail.clone(), ..Body::default() },
                    list_chunks(0, length, omitted_length as u16),
                );
                let is_lost = (lost_index < chunks.len()).then(|| chunks.remove(lost_index)).is_some();
                let insert_chunks = |body: &mut Body, chunks: Vec<Chunk>| {
                    chunks.iter().any(|chunk| match body.insert_chunk(chunk) {
                        Insertion::Invalid => {
                            panic!("body_length is {body_length}, offset is {}", chunk.offset)
                        }
                        insertion => matches!(insertion, Insertion::Complete),
                    })
                };
                if !insert_chunks(&mut body, chunks) {
                    let (range, _) = body.find_missing_range(length == LARGE_CHUNKS_LENGTH);
                    assert!(
                        is_lost && insert_chunks(&mut body, list_chunks(range.start, range.len() as u32, 0))
                    );
                }
                assert_eq!(body.bytes, expected);
            }
        }
    }
}
