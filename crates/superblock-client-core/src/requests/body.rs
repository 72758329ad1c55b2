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

    pub(crate) fn insert_chunk(&mut self, Chunk { body_length, offset, bytes }: &Chunk) -> Insertion {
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
