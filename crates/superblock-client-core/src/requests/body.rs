//! Reassembly of an answer that arrives in chunks.

use std::ops::Range;

use superblock_wire::datagram::{CHUNK_LENGTH, Chunk, LARGE_CHUNK_LENGTH, MAXIMUM_BODY_LENGTH};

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
    /// One bit for each [`CHUNK_LENGTH`] bytes that have not all arrived.
    missing_chunks: u64,
    /// One bit for each chunk of [`LARGE_CHUNK_LENGTH`] that has arrived.
    large_chunks: u64,
    pub(super) has_last_chunk: bool,
}

impl Body {
    /// Returns the smallest range that contains all missing bytes.
    pub(super) fn find_missing_range(&self) -> Range<u32> {
        match self.missing_chunks {
            0 => 0..MAXIMUM_BODY_LENGTH,
            bits => bits.trailing_zeros() * CHUNK_LENGTH..(bits.ilog2() + 1) * CHUNK_LENGTH,
        }
    }

    pub(crate) fn insert_chunk(&mut self, Chunk { body_length, offset, bytes }: &Chunk) -> Insertion {
        let is_probe = bytes.is_empty() && *offset == 0 && *body_length > 0;
        let chunk_length = [CHUNK_LENGTH, LARGE_CHUNK_LENGTH].into_iter().find(|length| {
            offset.is_multiple_of(*length)
                && offset < body_length
                && bytes.len() == (body_length - offset).min(*length) as usize
        });
        let is_first = self.bytes.is_empty();
        if is_first && (chunk_length.is_some() || is_probe) {
            self.bytes = vec![0; *body_length as usize];
            self.missing_chunks = (1 << body_length.div_ceil(CHUNK_LENGTH)) - 1;
        }
        let old_bits = (self.missing_chunks, self.large_chunks);
        match chunk_length.filter(|_| self.bytes.len() == *body_length as usize) {
            None if is_probe => return if is_first { Insertion::Partial } else { Insertion::Duplicate },
            None => return Insertion::Invalid,
            Some(CHUNK_LENGTH) => self.missing_chunks &= !(1 << (offset / CHUNK_LENGTH)),
            Some(_) => self.record_large_chunk(*offset),
        }
        if (self.missing_chunks, self.large_chunks) == old_bits {
            return Insertion::Duplicate;
        }
        self.has_last_chunk |= *offset as usize + bytes.len() == self.bytes.len();
        self.bytes[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
        if self.missing_chunks == 0 { Insertion::Complete } else { Insertion::Partial }
    }

    /// A usual chunk has arrived once the large ones with its first and its last byte have.
    fn record_large_chunk(&mut self, offset: u32) {
        self.large_chunks |= 1 << (offset / LARGE_CHUNK_LENGTH);
        let body_length = self.bytes.len() as u32;
        for start in (0..body_length).step_by(CHUNK_LENGTH as usize) {
            let offsets = [start, body_length.min(start + CHUNK_LENGTH) - 1];
            if offsets.iter().all(|offset| self.large_chunks >> (offset / LARGE_CHUNK_LENGTH) & 1 == 1) {
                self.missing_chunks &= !(1 << (start / CHUNK_LENGTH));
            }
        }
    }
}
