//! The framing of the log. It is the same in every format version.
//!
//! Each frame is written twice in one write. A single copy could not distinguish a torn write,
//! which must be discarded, from a flipped bit in the last acknowledged frame, which must not.
//!
//! A frame is `SBLG`, a 64-bit log id, a 32-bit sequence number, a 64-bit body length, the body and
//! a 64-bit XXH3 checksum. Integers are little-endian, and bodies use `postcard`.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8] = b"SBLG";

/// One atomic entry of a log.
pub(crate) struct Frame<'a> {
    /// Random per log file, so that a frame inside a transaction is never taken for a real one.
    pub(crate) log_id: u64,
    pub(crate) sequence_number: u32,
    pub(crate) body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns both copies.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u64_le(self.log_id);
        bytes.put_u32_le(self.sequence_number);
        bytes.put_u64_le(self.body.len() as u64);
        bytes.put_slice(self.body);
        bytes.put_u64_le(xxh3_64(&bytes));
        bytes.repeat(2)
    }

    /// Returns the copy at the start of `bytes` and its length, if it is intact and belongs to
    /// `expected_log_id`.
    fn decode(bytes: &'a [u8], expected_log_id: Option<u64>) -> Option<(Self, usize)> {
        let mut rest = bytes.strip_prefix(MAGIC)?;
        let log_id =
            rest.try_get_u64_le().ok().filter(|id| expected_log_id.is_none_or(|other| other == *id))?;
        let sequence_number = rest.try_get_u32_le().ok()?;
        let body_length = usize::try_from(rest.try_get_u64_le().ok()?).ok()?;
        let (body, mut rest) = rest.split_at_checked(body_length)?;
        let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
        (rest.try_get_u64_le().ok()? == checksum)
            .then(|| (Self { log_id, sequence_number, body }, bytes.len() - rest.len()))
    }
}

/// The readable content of a log file.
pub(crate) struct Frames<'a> {
    pub(crate) bodies: Vec<&'a [u8]>,
    /// The bytes in no intact copy: a torn write, or damage that the other copy covers.
    pub(crate) skipped_byte_count: usize,
    copy_count: usize,
    log_id: Option<u64>,
}

impl Frames<'_> {
    /// Returns whether the file consists of two intact copies of each frame.
    pub(crate) fn is_complete(&self) -> bool {
        self.copy_count > 0 && self.copy_count == 2 * self.bodies.len() && self.skipped_byte_count == 0
    }
}

/// Decodes a log file. Fails with its sequence number if a frame before the last is lost.
pub(crate) fn decode_frames(mut bytes: &[u8]) -> Result<Frames<'_>, usize> {
    let mut frames = Frames { bodies: Vec::new(), skipped_byte_count: 0, copy_count: 0, log_id: None };
    while !bytes.is_empty() {
        let Some((frame, length)) = Frame::decode(bytes, frames.log_id) else {
            frames.skipped_byte_count += 1;
            bytes.advance(1);
            continue;
        };
        match (frame.sequence_number as usize).checked_sub(frames.bodies.len()) {
            None => {}
            Some(0) => frames.bodies.push(frame.body),
            Some(_) => return Err(frames.bodies.len()),
        }
        frames.log_id = Some(frame.log_id);
        frames.copy_count += 1;
        bytes.advance(length);
    }
    Ok(frames)
}
