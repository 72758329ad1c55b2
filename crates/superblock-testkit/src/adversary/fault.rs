//! The ways to deliver a response badly.

use std::time::Duration;

use rand::{Rng, RngCore};
use superblock_chain::Hash;
use superblock_proof::{Proof, Prover, Segment};
use superblock_wire::{Response, encode, message::MAXIMUM_MESSAGE_BYTES};

use super::Action;

/// What replaces a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// The response is sent as it is, even if it refutes the claim.
    None,
    /// The connection stays open without another byte.
    Silence,
    /// The connection is closed.
    Reset,
    /// The response arrives one byte at a time and takes minutes.
    Drip,
    /// The response arrives in small parts, the last one just before the client's timeout.
    Trickle,
    /// The responses to each request are sent just before the client's timeout.
    Delay,
    /// Like delay, with silence in place of a response that would refute the claim.
    DelayThenSilence,
    /// The node says that the tip is unknown, and claims a heavier one.
    UnknownTip,
    /// Like delay, with unknown-tip in place of a response that would refute the claim.
    ClaimsInTurn,
    /// The claim is sent, and nothing else.
    ClaimOnly,
    /// Proof headers are sent, and nothing else.
    WithholdAncestry,
    /// A request for proof headers gets all of them, whatever its limit, and any other gets nothing.
    Overrun,
    /// A segment lacks one header.
    Thin,
    /// A segment lacks its older half and claims to be the last.
    Truncate,
    /// A segment's older half is from another fork.
    Mix,
    /// Each header is sent as a valid segment of its own, which multiplies the bytes.
    Fragment,
    /// Proofs are right, but openings, ancestry proofs and inclusion proofs are not.
    WrongOpening,
    /// The message is random bytes.
    RandomMessage,
    /// Random bytes are written to the stream without encryption.
    RandomFrame,
    /// The message declares billions of elements.
    HugeCount,
    /// Messages of the largest size follow without end.
    Flood,
    /// The right response is repeated without end, as a segment that is never the last.
    Repeat,
}

/// How long a client may have to wait for a hostile peer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Responsiveness {
    /// The peer answers at once, rightly or wrongly.
    Answering,
    /// The peer stops answering, or its connections fail without an authenticated message.
    Silent,
    /// The peer answers as slowly as it can.
    Dripping,
}

/// What a fault needs to know besides the response.
pub(super) struct FaultContext<'a, R> {
    pub prover: &'a Prover,
    /// The proof of another fork, for [`Fault::Mix`].
    pub decoy: Option<&'a Proof>,
    /// The time that the late responses to one request take together.
    pub delay: Duration,
    /// The number of responses to the request.
    pub response_count: u32,
    /// Whether the response would refute the claim.
    pub is_refuting: bool,
    pub random: &'a mut R,
}

/// The number of parts of a response under [`Fault::Trickle`].
const TRICKLE_PART_COUNT: u32 = 16;
const DRIP_INTERVAL: Duration = Duration::from_millis(200);

impl Fault {
    /// Returns the latency class of a peer with this fault.
    pub fn get_responsiveness(self) -> Responsiveness {
        match self {
            Self::Silence
            | Self::Reset
            | Self::RandomFrame
            | Self::Flood
            | Self::ClaimOnly
            | Self::UnknownTip
            | Self::WithholdAncestry
            | Self::Overrun => Responsiveness::Silent,
            Self::Drip | Self::Trickle | Self::Delay | Self::DelayThenSilence | Self::ClaimsInTurn => {
                Responsiveness::Dripping
            }
            _ => Responsiveness::Answering,
        }
    }

    /// Returns the actions that replace `response`. `is_first` marks a request's first faulty response.
    pub(super) fn build_actions(
        self,
        response: Response,
        is_first: bool,
        context: &mut FaultContext<'_, impl RngCore>,
    ) -> Vec<Action> {
        let message = encode(&response);
        let mut draw_bytes = |byte_count| {
            let mut bytes = vec![0; byte_count];
            context.random.fill_bytes(&mut bytes);
            bytes
        };
        match self {
            Self::WithholdAncestry | Self::Overrun if matches!(response, Response::Segment { .. }) => {
                vec![Action::Send(message)]
            }
            Self::Silence | Self::ClaimOnly | Self::UnknownTip | Self::WithholdAncestry | Self::Overrun => {
                vec![Action::StaySilent]
            }
            Self::Reset => vec![Action::Close],
            Self::Drip => vec![Action::Drip { message, chunk_length: 1, interval: DRIP_INTERVAL }],
            Self::Trickle => {
                let frame_length = message.len() + superblock_wire::noise::HANDSHAKE_OVERHEAD;
                let chunk_length = frame_length.div_ceil(TRICKLE_PART_COUNT as usize);
                let interval = context.delay / (TRICKLE_PART_COUNT * context.response_count);
                vec![Action::Drip { message, chunk_length, interval }]
            }
            Self::None => vec![Action::Send(message)],
            Self::Delay | Self::DelayThenSilence | Self::ClaimsInTurn => {
                let is_withheld = context.is_refuting && self != Self::Delay;
                let action = if is_withheld { Action::StaySilent } else { Action::Send(message) };
                is_first.then_some(Action::Delay(context.delay)).into_iter().chain([action]).collect()
            }
            Self::RandomMessage => vec![Action::Send(draw_bytes(message.len()))],
            Self::RandomFrame => {
                let frame = [&(message.len() as u16).to_be_bytes()[..], &draw_bytes(message.len())].concat();
                vec![Action::SendRaw(frame), Action::Close]
            }
            Self::HugeCount => vec![Action::Send(encode_huge_count(response))],
            Self::Flood => vec![Action::Flood(draw_bytes(MAXIMUM_MESSAGE_BYTES))],
            Self::Repeat => vec![Action::Flood(match response {
                Response::Segment { segment, .. } => encode(&Response::Segment { segment, is_last: false }),
                _ => message,
            })],
            Self::Thin | Self::Truncate | Self::Mix | Self::Fragment | Self::WrongOpening => {
                let responses = self.corrupt_response(response, context);
                responses.iter().map(|response| Action::Send(encode(response))).collect()
            }
        }
    }

    fn corrupt_response(
        self,
        response: Response,
        context: &mut FaultContext<'_, impl RngCore>,
    ) -> Vec<Response> {
        match response {
            Response::Segment { segment, is_last }
                if self != Self::WrongOpening && segment.header_count > 0 =>
            {
                self.corrupt_segment(&segment, is_last, context)
            }
            Response::Opening(mut opening) if self != Self::Fragment => {
                match opening.blocks.last_mut() {
                    Some(block) => block.header.nonce ^= 1,
                    None => opening.tip.payload_root = Hash(context.random.random()),
                }
                vec![Response::Opening(opening)]
            }
            Response::Ancestry(_) if self == Self::WrongOpening => vec![Response::Ancestry(None)],
            Response::Inclusion(_) => vec![Response::Inclusion(None)],
            response => vec![response],
        }
    }

    fn corrupt_segment(
        self,
        segment: &Segment,
        is_last: bool,
        context: &mut FaultContext<'_, impl RngCore>,
    ) -> Vec<Response> {
        let proof = context.prover.proof();
        let previous = proof.find_at_or_below(segment.height);
        let mut headers = segment.decode(context.prover.view().consensus()).unwrap_or_default();
        let middle = headers.len() / 2;
        match self {
            Self::Fragment => {
                let fragments = headers.iter().enumerate().rev().map(|(index, header)| Response::Segment {
                    segment: Segment::encode(
                        index.checked_sub(1).map_or(previous, |older| &headers[older]),
                        std::slice::from_ref(header),
                    ),
                    is_last: is_last && index == 0,
                });
                return fragments.collect();
            }
            Self::Truncate if middle > 0 => {
                let segment = Segment::encode(&headers[middle - 1], &headers[middle..]);
                return vec![Response::Segment { segment, is_last: true }];
            }
            Self::Mix => {
                let decoy_headers = context.decoy.map_or(&[][..], Proof::headers).iter().rev();
                for (header, decoy_header) in headers.iter_mut().take(middle + 1).rev().zip(decoy_headers) {
                    *header = decoy_header.clone();
                }
            }
            _ if !headers.is_empty() => drop(headers.remove(context.random.random_range(0..headers.len()))),
            _ => {}
        }
        vec![Response::Segment { segment: Segment::encode(previous, &headers), is_last }]
    }
}

/// Returns a message of the type of `response` whose first count is about 4 billion.
fn encode_huge_count(response: Response) -> Vec<u8> {
    match response {
        Response::Segment { segment, is_last } => {
            encode(&Response::Segment { segment: Segment { header_count: u32::MAX, ..segment }, is_last })
        }
        // The variant index and the payload root precede the length of the tip's interlink.
        Response::Opening(_) => [&encode(&response)[..1 + size_of::<Hash>()], &encode(&u32::MAX)].concat(),
        _ => [&encode(&Response::PeerList(Some(Vec::new())))[..2], &encode(&u32::MAX)].concat(),
    }
}
