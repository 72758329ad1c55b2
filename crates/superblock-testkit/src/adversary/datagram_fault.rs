//! The ways to misuse datagrams, and the streams that follow them.

use rand::Rng;
use superblock_wire::datagram::{Chunk, DatagramReply, MAXIMUM_UPDATE_LENGTH};

use super::Responsiveness;

/// The copies of a repeated datagram.
const REPEAT_COUNT: usize = 16;
const OVERSIZED_DATAGRAM_BYTES: usize = 9000;
/// What happens to datagrams and to the streams that follow them, in addition to the adversary's [`super::Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum DatagramFault {
    /// Datagrams are answered.
    None,
    /// Datagrams get no reply.
    Ignore,
    /// Datagrams get no reply, and a claim by TCP arrives just before the client's window closes.
    LateFallback,
    /// A claim arrives just before the client's window closes.
    LateClaim,
    /// One request gets several claims, each later and heavier than the one before.
    RisingClaims,
    /// Each reply has the right type and tag, followed by random bytes.
    Garbage,
    /// Each reply is far larger than the limit.
    Oversized,
    /// Each reply is sent many times.
    Repeat,
    /// A claim is signed with another key.
    BadSignature,
    /// A claim is signed for another nonce.
    Replay,
    /// One bit of each stripe and chunk is wrong.
    CorruptData,
    /// Claims have no stripe, and requests for data get no reply.
    WithholdData,
    /// Stripes and chunks state that the update ends with them, or that it has the largest length.
    FalseLength,
    /// Claims have no stripe, and requests for data are answered "unavailable".
    Unavailable,
    /// Datagrams are answered, and every TCP connection is refused.
    RefuseStream,
    /// A stream that asks for the claimed tip is closed.
    ResetStream,
    /// A stream that asks for the claimed tip stays open without a byte.
    SilentStream,
    /// Such a stream's first response arrives just before the client's timeout.
    LateStream,
    /// Requests for the claimed tip are answered for another one.
    OtherTip,
}

impl DatagramFault {
    /// Returns the latency class of a peer with this fault.
    pub fn get_responsiveness(self) -> Responsiveness {
        match self {
            Self::RefuseStream | Self::ResetStream | Self::SilentStream => Responsiveness::Silent,
            Self::LateFallback | Self::LateClaim | Self::RisingClaims | Self::LateStream => {
                Responsiveness::Dripping
            }
            _ => Responsiveness::Answering,
        }
    }

    pub(super) fn corrupt_chunk(self, chunk: &mut Chunk, random: &mut impl Rng) {
        let length = chunk.bytes.len();
        match self {
            Self::CorruptData if length > 0 => chunk.bytes[random.random_range(0..length)] ^= 1,
            Self::FalseLength if random.random() => chunk.body_length = chunk.offset + length as u32,
            Self::FalseLength => chunk.body_length = MAXIMUM_UPDATE_LENGTH,
            _ => {}
        }
    }

    /// Returns the datagrams that replace `reply`.
    pub(super) fn encode_reply(self, mut reply: DatagramReply, random: &mut impl Rng) -> Vec<Vec<u8>> {
        match (self, &mut reply) {
            (Self::Ignore | Self::LateFallback, _) | (Self::WithholdData, DatagramReply::Data { .. }) => {
                return Vec::new();
            }
            (Self::WithholdData | Self::Unavailable, DatagramReply::Claim { stripe, .. }) => *stripe = None,
            (Self::Unavailable, DatagramReply::Data { tag, .. }) => {
                reply = DatagramReply::Unavailable { tag: *tag }
            }
            (_, DatagramReply::Claim { stripe: Some(chunk), .. } | DatagramReply::Data { chunk, .. }) => {
                self.corrupt_chunk(chunk, random);
            }
            _ => {}
        }
        let mut datagram = reply.encode();
        match self {
            Self::Garbage => {
                let header_size = DatagramReply::Unavailable { tag: Default::default() }.encode().len();
                random.fill(&mut datagram[header_size..]);
            }
            Self::Oversized => datagram.resize(OVERSIZED_DATAGRAM_BYTES, 0),
            _ => {}
        }
        vec![datagram; if self == Self::Repeat { REPEAT_COUNT } else { 1 }]
    }
}
