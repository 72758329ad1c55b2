//! The ways to misuse the admission probe, the claim datagram and the stream that resumes it.

use std::time::Duration;

use rand::RngCore;
use superblock_client::decision::SyncOptions;
use superblock_wire::transport::datagram::{Admission, MAXIMUM_REPLY_SIZE};

use super::{Action, Adversary, Responsiveness};

/// The copies of a repeated datagram.
const REPEAT_COUNT: usize = 16;
const OVERSIZED_DATAGRAM_BYTES: usize = 9000;

/// What happens to datagrams and resumed streams, in addition to the adversary's [`super::Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, clap::ValueEnum)]
#[strum(serialize_all = "kebab-case")]
pub enum DatagramFault {
    /// Datagrams are answered, and streams resume the claimed tip.
    None,
    /// Datagrams get no reply.
    Ignore,
    /// Datagrams get no reply, and a claim by TCP arrives just before the client's timeout.
    LateFallback,
    /// Each reply is random bytes.
    Garbage,
    /// Each reply is far larger than the limit.
    Oversized,
    /// Each reply is sent many times.
    Repeat,
    /// Datagrams are answered, and every TCP connection is refused.
    RefuseStream,
    /// A resumed stream is closed.
    ResetStream,
    /// A resumed stream stays open without a byte.
    SilentStream,
    /// A resumed stream's first response arrives just before the client's timeout.
    LateStream,
    /// A resumed stream answers for another tip than the claimed one.
    OtherTip,
}

/// Returns the longest safe wait for the first response of a stream.
pub(super) fn compute_stream_delay() -> Duration {
    SyncOptions::default().claim_timeout.mul_f64(0.85)
}

impl DatagramFault {
    /// Returns the latency class of a peer with this fault.
    pub(crate) fn get_responsiveness(self) -> Responsiveness {
        match self {
            Self::RefuseStream | Self::ResetStream | Self::SilentStream => Responsiveness::Silent,
            Self::LateFallback | Self::LateStream => Responsiveness::Dripping,
            _ => Responsiveness::Answering,
        }
    }

    /// Converts the script of a reply to one of `Send`, `SendRaw` and `Delay`, with a datagram per
    /// message. A reply that only a stream can spoil is omitted, which makes the client open one.
    pub(super) fn convert_actions(self, actions: Vec<Action>, random: &mut impl RngCore) -> Vec<Action> {
        let mut draw_datagram = |byte_count| {
            let mut bytes = vec![0; byte_count];
            random.fill_bytes(&mut bytes);
            vec![Action::SendRaw(bytes)]
        };
        let convert_action = |action| match action {
            Action::Flood(message) => vec![Action::Send(message); REPEAT_COUNT],
            Action::Drip { .. } | Action::StaySilent | Action::Close => Vec::new(),
            Action::Delay(_) => vec![action],
            action => vec![action; if self == Self::Repeat { REPEAT_COUNT } else { 1 }],
        };
        match self {
            Self::Ignore | Self::LateFallback => Vec::new(),
            Self::Garbage => draw_datagram(MAXIMUM_REPLY_SIZE),
            Self::Oversized => draw_datagram(OVERSIZED_DATAGRAM_BYTES),
            _ => actions.into_iter().flat_map(convert_action).collect(),
        }
    }
}

impl Adversary {
    /// Returns the script for an admission probe, of `SendRaw`.
    pub fn respond_to_probe(&self, random: &mut impl RngCore) -> Vec<Action> {
        let send_admission = |admission: Admission| Action::SendRaw(admission.encode().to_vec());
        if self.is_busy {
            vec![send_admission(Admission::Busy)]
        } else {
            self.datagram_fault.convert_actions(vec![send_admission(Admission::Admitted)], random)
        }
    }
}
