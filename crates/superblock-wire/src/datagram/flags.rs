//! The flags of a request, and the mark with which a node reports that it is busy.
//!
//! Neither is authenticated. A node of an earlier release reads the flags as padding.

use super::{CLAIM_REPLY, DatagramRequest, KNOWN_TIPS_REPLY, MAXIMUM_DATAGRAM_SIZE};

const ACCEPTS_MARK_BIT: u8 = 0x01;
/// The bit of [`RequestFlags::follows_loss`].
pub const LOSS_BIT: u8 = 0x02;
const ACCEPTS_WAIT_BIT: u8 = 0x04;
/// A bit in the type byte of a claim reply.
const OVERLOAD_MARK_BIT: u8 = 0x08;

/// The last byte after the fields of a request. Without such a byte, no flag is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestFlags {
    /// Whether the claim reply may have an overload mark.
    pub accepts_overload_mark: bool,
    /// Whether the sync's previous datagram to the same machine counts as lost.
    pub follows_loss: bool,
    /// Whether a request with a cookie may get a [`DatagramReply::Wait`](super::DatagramReply::Wait).
    pub accepts_wait: bool,
}

impl RequestFlags {
    pub(super) fn from_padding(padding: &[u8]) -> Self {
        let byte = padding.last().copied().unwrap_or(0);
        Self {
            accepts_overload_mark: byte & ACCEPTS_MARK_BIT != 0,
            follows_loss: byte & LOSS_BIT != 0,
            accepts_wait: byte & ACCEPTS_WAIT_BIT != 0,
        }
    }

    fn to_byte(self) -> u8 {
        (ACCEPTS_MARK_BIT * u8::from(self.accepts_overload_mark))
            | (LOSS_BIT * u8::from(self.follows_loss))
            | (ACCEPTS_WAIT_BIT * u8::from(self.accepts_wait))
    }
}

impl DatagramRequest {
    /// Like [`Self::encode`]. In a request with padding, `flags` replace its last byte. A full datagram omits them.
    pub fn encode_with_flags(&self, flags: RequestFlags) -> Vec<u8> {
        let (mut datagram, byte) = (self.encode(), flags.to_byte());
        if matches!(
            self,
            Self::Claim { .. }
                | Self::Hello { .. }
                | Self::Data { checksum: Some(_), .. }
                | Self::Attest { tail: Some(_), .. }
        ) {
            datagram.pop();
            datagram.push(byte);
        } else if byte & !ACCEPTS_MARK_BIT != 0 && datagram.len() < MAXIMUM_DATAGRAM_SIZE {
            datagram.push(byte & !ACCEPTS_MARK_BIT);
        }
        datagram
    }
}

/// Returns the type byte `kind` without an overload mark.
pub(super) fn remove_overload_mark(kind: u8) -> u8 {
    match kind & !OVERLOAD_MARK_BIT {
        unmarked @ (CLAIM_REPLY | KNOWN_TIPS_REPLY) => unmarked,
        _ => kind,
    }
}

/// Sets the overload mark of the encoded `reply`, if it is a claim reply.
pub fn set_overload_mark(reply: &mut [u8]) {
    if let Some(kind @ (&mut CLAIM_REPLY | &mut KNOWN_TIPS_REPLY)) = reply.first_mut() {
        *kind |= OVERLOAD_MARK_BIT;
    }
}

/// Returns whether the encoded `reply` is a claim reply with an overload mark.
pub fn has_overload_mark(reply: &[u8]) -> bool {
    reply.first().is_some_and(|kind| remove_overload_mark(*kind) != *kind)
}
