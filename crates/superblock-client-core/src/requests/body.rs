//! Reassembly of an answer that arrives in chunks.

use std::ops::Range;

use superblock_wire::datagram::{CHUNK_LENGTH, Chunk, MAXIMUM_BODY_LENGTH};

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
    /// One bit for each chunk that has not arrived.
    missing_chunks: u64,
}

impl Body {
    /// Returns the smallest range that contains all missing bytes.
    pub(super) fn find_missing_range(&self) -> Range<u32> {
        match self.missing_chunks {
            0 => 0..MAXIMUM_BODY_LENGTH,
            bits => bits.trailing_zeros() * CHUNK_LENGTH..(bits.ilog2() + 1) * CHUNK_LENGTH,
        }
    }

    pub(super) fn has_last_chunk(&self) -> bool {
        self.find_missing_range().end < self.bytes.len() as u32
    }

    pub(crate) fn insert_chunk(&mut self, Chunk { body_length, offset, bytes }: &Chunk) -> Insertion {
        let is_probe = bytes.is_empty() && *offset == 0 && *body_length > 0;
        let is_aligned = offset.is_multiple_of(CHUNK_LENGTH)
            && offset < body_length
            && bytes.len() == CHUNK_LENGTH.min(body_length - offset) as usize;
        let is_first = self.bytes.is_empty();
        if is_first && (is_aligned || is_probe) {
            self.bytes = vec![0; *body_length as usize];
            self.missing_chunks = (1 << body_length.div_ceil(CHUNK_LENGTH)) - 1;
        }
        let bit = 1 << (offset / CHUNK_LENGTH);
        if is_probe {
            return if is_first { Insertion::Partial } else { Insertion::Duplicate };
        } else if !is_aligned || self.bytes.len() != *body_length as usize {
            return Insertion::Invalid;
        } else if self.missing_chunks & bit == 0 {
            return Insertion::Duplicate;
        }
        self.missing_chunks &= !bit;
        self.bytes[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
        if self.missing_chunks == 0 { Insertion::Complete } else { Insertion::Partial }
    }
}
