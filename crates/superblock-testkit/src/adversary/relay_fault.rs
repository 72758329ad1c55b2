//! The ways to relay claims badly.

use std::time::Duration;

use superblock_wire::{
    datagram::{Nonce, SignedClaim},
    relay::{RelayBatch, RelayRequest, RelayedClaims},
};

/// Just below the time after which a client takes another source.
const SHORT_DELAY: Duration = Duration::from_millis(450);
const LONG_DELAY: Duration = Duration::from_secs(3);

/// What a node does with a request for the claims of other peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum RelayFault {
    /// It relays every claim that it gets.
    None,
    /// It omits every claim.
    OmitAll,
    /// It omits the claims of other tips than its own.
    OmitOtherTips,
    /// It omits all claims but one.
    OmitAllButOne,
    /// Its reply is 450 ms late.
    ShortDelay,
    /// Its reply is 3 s late.
    LongDelay,
    /// It does not reply.
    Ignore,
    /// It presents its own claim as that of every named peer.
    Forge,
    /// Its claims are authentic, and for another nonce.
    Replay,
}

impl RelayFault {
    /// Returns the wait that it adds before the reply, or `None` if there is no reply.
    pub fn get_delay(self) -> Option<Duration> {
        match self {
            Self::Ignore => None,
            Self::ShortDelay => Some(SHORT_DELAY),
            Self::LongDelay => Some(LONG_DELAY),
            _ => Some(Duration::ZERO),
        }
    }

    /// Returns the reply to `request`. `fetch_claim` returns the claim for a nonce of the peer at a position in
    /// `request`, or without a position that of the node itself.
    pub fn build_reply(
        self,
        request: &RelayRequest,
        mut fetch_claim: impl FnMut(Option<usize>, Nonce) -> Option<SignedClaim>,
    ) -> RelayedClaims {
        let batch = RelayBatch::new(&[if self == Self::Replay { Nonce::default() } else { request.nonce }]);
        let needs_own_claim = matches!(self, Self::Forge | Self::OmitOtherTips);
        let own_claim = needs_own_claim.then(|| fetch_claim(None, batch.root())).flatten();
        let get_tip = |signed: &SignedClaim| signed.get_unverified_claim().0.tip;
        let select_claim = |position| {
            let signed = match self {
                Self::OmitAll => None,
                Self::Forge => own_claim.clone(),
                _ => fetch_claim(Some(position), batch.root()),
            }?;
            own_claim
                .as_ref()
                .is_none_or(|own| get_tip(own) == get_tip(&signed))
                .then_some((position, signed))
        };
        let claims = Vec::from_iter((0..request.peers.len()).filter_map(select_claim));
        let omitted_count = if self == Self::OmitAllButOne { claims.len().saturating_sub(1) } else { 0 };
        batch.build_reply(0, claims[omitted_count..].iter().map(|(position, signed)| (*position, signed)))
    }
}
