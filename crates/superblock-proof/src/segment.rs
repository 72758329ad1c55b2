//! The encoding of consecutive proof headers.

use serde::{Deserialize, Serialize};
use superblock_chain::{Consensus, Hash, Header, Level, Work, interlink::Witness};

use crate::{Interlink, ProofError, ProofHeader};

/// Consecutive proof headers, with what is needed to compute their hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The preceding proof header's hash, then its interlink entries of higher levels. Genesis is
    /// left out.
    pub interlink: Vec<Hash>,
    /// The preceding proof header's height.
    pub height: u64,
    /// The preceding proof header's timestamp.
    pub timestamp: u64,
    /// The preceding proof header's cumulative work.
    pub work: Work,
    /// The number of headers in `body`.
    pub header_count: u32,
    /// The headers from oldest to newest, each relative to the one before.
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
}

/// The increase of the height, of the parent timestamp over the preceding header's timestamp, and
/// of the work. A child of the preceding header needs none of them.
type Gap = (u64, u64, Work);
/// The timestamp step, the nonce and the witness.
type Fields = (u64, u64, Hash);

/// Appends the encoding of `current`, which follows `previous`, to `body`.
pub(crate) fn encode_header(previous: &Header, current: &ProofHeader, body: &mut Vec<u8>) {
    let Header { height, timestamp, parent_timestamp, work, nonce } = current.header;
    let gap: Gap = (
        height.wrapping_sub(previous.height),
        parent_timestamp.wrapping_sub(previous.timestamp),
        work.wrapping_sub(previous.work),
    );
    let fields: Fields = (timestamp.wrapping_sub(parent_timestamp), nonce, current.witness.hash);
    let tag = current.witness.tag;
    let buffer = std::mem::take(body);
    let encoded = match tag {
        0 => postcard::to_extend(&(tag, fields), buffer),
        _ => postcard::to_extend(&(tag, gap, fields), buffer),
    };
    *body = encoded.expect("integers and arrays always serialize");
}

fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, ProofError> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

fn decode_header(
    consensus: &Consensus,
    previous: &Header,
    bytes: &mut &[u8],
) -> Result<(Header, Witness), ProofError> {
    let tag: Level = take_value(bytes)?;
    let (height_gap, time_gap, work_gap): Gap = match tag {
        0 => (1, 0, consensus.compute_difficulty(previous.height.wrapping_add(1), previous.timestamp)),
        _ => take_value(bytes)?,
    };
    let (timestamp_step, nonce, hash): Fields = take_value(bytes)?;
    let parent_timestamp = previous.timestamp.wrapping_add(time_gap);
    let header = Header {
        height: previous.height.wrapping_add(height_gap),
        timestamp: parent_timestamp.wrapping_add(timestamp_step),
        parent_timestamp,
        work: previous.work.wrapping_add(work_gap),
        nonce,
    };
    Ok((header, Witness { hash, tag }))
}

impl Segment {
    /// Encodes `headers`, which follow `previous`. Nothing is checked.
    pub fn encode(previous: &ProofHeader, headers: &[ProofHeader]) -> Self {
        let mut body = Vec::new();
        for (older, current) in std::iter::once(previous).chain(headers).zip(headers) {
            encode_header(&older.header, current, &mut body);
        }
        Self::from_body(previous, headers.len(), body)
    }

    pub(crate) fn from_body(previous: &ProofHeader, header_count: usize, body: Vec<u8>) -> Self {
        let mut interlink: Vec<Hash> =
            previous.build_next_interlink().iter().map(|entry| entry.hash).collect();
        interlink.pop();
        let Header { height, timestamp, work, .. } = previous.header;
        Self { interlink, height, timestamp, work, header_count: header_count as u32, body }
    }

    /// Returns the headers from oldest to newest, with their hashes. No consensus rule is checked.
    pub fn decode(&self, consensus: &Consensus) -> Result<Vec<ProofHeader>, ProofError> {
        let mut interlink = Interlink::from_genesis(consensus).extend(consensus, &self.interlink)?;
        let mut previous =
            Header { height: self.height, timestamp: self.timestamp, work: self.work, ..Header::default() };
        let mut bytes = self.body.as_slice();
        let mut headers =
            Vec::with_capacity((self.header_count as usize).min(bytes.len() / size_of::<Hash>()));
        for _ in 0..self.header_count {
            let (header, witness) = decode_header(consensus, &previous, &mut bytes)?;
            let hash = header.compute_hash(&witness.absorb(interlink.iter()).hash);
            let current =
                ProofHeader { header, hash, level: consensus.compute_level(&hash), witness, interlink };
            interlink = current.build_next_interlink();
            previous = header;
            headers.push(current);
        }
        match bytes.len() {
            0 => Ok(headers),
            byte_count => Err(ProofError::Encoding(format!("{byte_count} bytes follow the last header"))),
        }
    }
}
