//! Domain-separated SHA-256.

use std::ops::Range;

use sha2::{Digest, Sha256, block_api::compress256};

/// The length of a header's hash input, domain byte included.
pub(crate) const PREIMAGE_LENGTH: usize = 81;
/// The offset of the nonce in the hash input. It lies in the second SHA-256 block.
pub(crate) const NONCE_OFFSET: usize = 73;

/// The first byte of every hash input.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Header = 0,
    Content = 1,
    InterlinkEntry = 2,
    HistoryNode = 3,
    HistoryPeak = 4,
    Transaction = 5,
    PayloadNode = 6,
    Parameters = 7,
    PayloadLeaf = 8,
}

/// The SHA-256 state before the first block (FIPS 180-4, section 5.3.3).
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
/// The input lengths that SHA-256 pads to exactly two blocks.
const TWO_BLOCK_LENGTHS: Range<usize> = 56..120;

/// Returns the padded SHA-256 input `domain || parts`, or `None` unless it fills two blocks.
///
/// Headers, interlink entries and tree nodes all do. Compressing them directly avoids the
/// buffering of the streaming hasher; see `journal/generator-speed.md`.
#[inline(always)]
fn pad_two_blocks(domain: Domain, parts: &[&[u8]]) -> Option<[[u8; 64]; 2]> {
    if !TWO_BLOCK_LENGTHS.contains(&(1 + parts.iter().map(|part| part.len()).sum::<usize>())) {
        return None;
    }
    let mut blocks = [[0; 64]; 2];
    let bytes = blocks.as_flattened_mut();
    bytes[0] = domain as u8;
    let mut length = 1;
    for part in parts {
        bytes[length..][..part.len()].copy_from_slice(part);
        length += part.len();
    }
    bytes[length] = 0x80;
    bytes[120..].copy_from_slice(&(8 * length as u64).to_be_bytes());
    Some(blocks)
}

/// A SHA-256 digest. Text formats use hexadecimal; binary formats use the 32 bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The root of an empty history or payload.
    pub const ZERO: Self = Self([0; 32]);

    #[inline(always)]
    fn from_state(state: [u32; 8]) -> Self {
        let mut bytes = [0; 32];
        for (chunk, word) in bytes.chunks_exact_mut(4).zip(state) {
            chunk.copy_from_slice(&word.to_be_bytes());
        }
        Self(bytes)
    }

    #[inline(always)]
    pub(crate) fn compute(domain: Domain, parts: &[&[u8]]) -> Self {
        if let Some(blocks) = pad_two_blocks(domain, parts) {
            let mut state = INITIAL_STATE;
            compress256(&mut state, &blocks);
            return Self::from_state(state);
        }
        let mut hasher = Sha256::new_with_prefix([domain as u8]);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Returns the first 16 bytes as a big-endian integer, which decides the puzzle and the level.
    pub fn get_puzzle_value(&self) -> u128 {
        u128::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }
}

/// The number of nonces hashed together. Independent compressions overlap in the CPU's pipeline.
const BATCH_LENGTH: usize = 4;

/// Returns the first of `nonces` whose hash satisfies `is_solution`, with that hash.
///
/// `preimage` is a header's hash input, which ends with the nonce.
#[inline]
pub(crate) fn search_nonces(
    preimage: &[u8; PREIMAGE_LENGTH],
    nonces: Range<u64>,
    mut is_solution: impl FnMut(&Hash) -> bool,
) -> Option<(u64, Hash)> {
    let [first_block, second_block] =
        pad_two_blocks(Domain::Header, &[&preimage[1..]]).expect("a header fills two SHA-256 blocks");
    let mut midstate = INITIAL_STATE;
    compress256(&mut midstate, &[first_block]);
    let mut blocks = [[second_block]; BATCH_LENGTH];
    for first_nonce in nonces.clone().step_by(BATCH_LENGTH) {
        for ([block], nonce) in blocks.iter_mut().zip(first_nonce..nonces.end) {
            block[NONCE_OFFSET - 64..PREIMAGE_LENGTH - 64].copy_from_slice(&nonce.to_be_bytes());
        }
        let mut states = [midstate; BATCH_LENGTH];
        for (state, block) in states.iter_mut().zip(&blocks) {
            compress256(state, block);
        }
        for (state, nonce) in states.into_iter().zip(first_nonce..nonces.end) {
            let hash = Hash::from_state(state);
            if is_solution(&hash) {
                return Some((nonce, hash));
            }
        }
    }
    None
}

/// The text is not a hash.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("expected a hash of 64 hexadecimal digits: {0}")]
pub struct ParseHashError(hex::FromHexError);

crate::implement_hex_formats!(Hash, ParseHashError);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_compression_equals_the_streaming_hasher() {
        for length in 0..200 {
            let input: Vec<u8> = [Domain::Transaction as u8].into_iter().chain(0..length).collect();
            let (left, right) = input[1..].split_at(usize::from(length / 3));
            assert_eq!(Hash::compute(Domain::Transaction, &[left, right]).0, Sha256::digest(&input)[..]);
        }
    }

    #[test]
    fn nonce_search_visits_exactly_its_range() {
        for nonces in [0..0, 0..1, 3..14, u64::MAX - 6..u64::MAX] {
            let mut preimage = [Domain::Header as u8; PREIMAGE_LENGTH];
            let mut hashes = Vec::new();
            let solution = search_nonces(&preimage, nonces.clone(), |hash| {
                hashes.push(*hash);
                false
            });
            let expected_hashes = nonces.map(|nonce| {
                preimage[NONCE_OFFSET..].copy_from_slice(&nonce.to_be_bytes());
                Hash(Sha256::digest(preimage).into())
            });
            assert_eq!((solution, hashes), (None, expected_hashes.collect()));
        }
    }
}
