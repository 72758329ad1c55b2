//! The flags with which clients report losses to a node, and the mark with which a node reports an overload to clients.
//!
//! Neither is authenticated. A node of an earlier release reads the flags as padding.

use super::{CLAIM_REPLY, DatagramRequest, KNOWN_TIPS_REPLY, MAXIMUM_DATAGRAM_SIZE};

const ACCEPTS_MARK_BIT: u8 = 0x01;
/// The bit of [`RequestFlags::follows_loss`].
pub const LOSS_BIT: u8 = 0x02;
/// A bit in the type byte of a claim reply.
const OVERLOAD_MARK_BIT: u8 = 0x08;

/// The last byte after the fields of a request. Without such a byte, no flag is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestFlags {
    /// Whether the claim reply may have an overload mark.
    pub accepts_overload_mark: bool,
    /// Whether the sync's previous datagram to the same machine counts as lost.
    pub follows_loss: bool,
}

impl RequestFlags {
    pub(super) fn from_padding(padding: &[u8]) -> Self {
        let byte = padding.last().copied().unwrap_or(0);
        Self { accepts_overload_mark: byte & ACCEPTS_MARK_BIT != 0, follows_loss: byte & LOSS_BIT != 0 }
    }
}

impl DatagramRequest {
    /// Like [`Self::encode`]. In a claim request, `flags` replace a byte of padding. A full datagram omits them.
    pub fn encode_with_flags(&self, flags: RequestFlags) -> Vec<u8> {
        let (mut datagram, loss_bit) = (self.encode(), LOSS_BIT * u8::from(flags.follows_loss));
        if matches!(self, Self::Claim { .. }) {
            datagram.pop();
            datagram.push(loss_bit | (ACCEPTS_MARK_BIT * u8::from(flags.accepts_overload_mark)));
        } else if flags.follows_loss && datagram.len() < MAXIMUM_DATAGRAM_SIZE {
            datagram.push(loss_bit);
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
