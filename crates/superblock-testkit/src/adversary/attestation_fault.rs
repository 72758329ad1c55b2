//! The ways to relay attestations badly.

use std::time::Duration;

use superblock_wire::{
    RelayedAttestations, SignedAttestation,
    datagram::Nonce,
    relay::{RelayBatch, RelayRequest},
};

/// Just below the time after which a client asks another entry.
const SHORT_DELAY: Duration = Duration::from_millis(180);

/// What a node does as an entry. It always answers a hello.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::Display,
    strum::VariantArray,
    clap::ValueEnum,
    serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum AttestationFault {
    /// It relays every attestation that it gets.
    None,
    /// It omits every attestation.
    OmitAll,
    /// It relays only the one with the fewest marks, and then the least work.
    ChooseOne,
    /// It relays the smallest majority, chosen like that.
    ChooseMajority,
    /// Like choose-majority, just before the client asks another entry.
    Delay,
    /// It does not reply.
    Ignore,
    /// It presents an attestation of its own as that of every monitor.
    Forge,
    /// Its attestations are authentic, and for another nonce.
    Replay,
    /// Its hello names the highest list version.
    HugeListVersion,
}

impl AttestationFault {
    /// Returns the wait that it adds before the reply, or `None` if there is no reply.
    pub fn get_delay(self) -> Option<Duration> {
        (self != Self::Ignore).then_some(if self == Self::Delay { SHORT_DELAY } else { Duration::ZERO })
    }

    /// Returns the batch for whose root the node asks the monitors of `request`.
    pub fn create_batch(self, request: &RelayRequest) -> RelayBatch {
        RelayBatch::new(&[if self == Self::Replay { Nonce::default() } else { request.nonce }])
    }

    /// Returns the reply to `request`. `fetch_attestation` returns the attestation for a nonce of the monitor at a position in
    /// `request`, or without a position one that the node itself has signed.
    pub fn build_reply(
        self,
        request: &RelayRequest,
        mut fetch_attestation: impl FnMut(Option<usize>, Nonce) -> Option<SignedAttestation>,
    ) -> RelayedAttestations {
        let (batch, monitor_count) = (self.create_batch(request), request.peers.len());
        let fetch_signed = |position| {
            Some((position, fetch_attestation((self != Self::Forge).then_some(position), batch.root())?))
        };
        let mut attestations = Vec::from_iter((0..monitor_count).filter_map(fetch_signed));
        attestations.sort_by_key(|(_, signed)| {
            let attestation = signed.get_unverified_attestation();
            (attestation.marks.faulty.len() + attestation.marks.down.len(), attestation.claim.tip.header.work)
        });
        attestations.truncate(match self {
            Self::OmitAll => 0,
            Self::ChooseOne => 1,
            Self::ChooseMajority | Self::Delay => monitor_count / 2 + 1,
            _ => monitor_count,
        });
        batch.build_attestation_reply(0, attestations.iter().map(|(position, signed)| (*position, signed)))
    }
}
