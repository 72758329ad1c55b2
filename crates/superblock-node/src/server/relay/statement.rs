//! What a relay fetches from a listed machine: a peer's claim or a monitor's attestation.

use superblock_chain::Hash;
use superblock_wire::{
    Claim, ClaimDetails, PublicKey, SignedAttestation, SigningKey,
    datagram::{Cookie, DatagramReply, Nonce, SignedClaim, Subject, Tag},
};

/// A signed answer to a nonce.
#[derive(Clone)]
pub(crate) enum Statement {
    Claim(SignedClaim),
    Attestation(SignedAttestation),
}

impl Statement {
    pub(super) fn from_reply(reply: DatagramReply) -> Option<(Tag, Self, Cookie)> {
        match reply {
            DatagramReply::Claim { tag, signed, cookie, .. } => Some((tag, Self::Claim(signed), cookie)),
            DatagramReply::Attestation { tag, signed, cookie } => {
                Some((tag, Self::Attestation(signed), cookie))
            }
            _ => None,
        }
    }

    pub(super) fn get_subject(&self) -> Subject {
        match self {
            Self::Claim(_) => Subject::Claim,
            Self::Attestation(_) => Subject::Attestation,
        }
    }

    pub(crate) fn get_unverified_claim(&self) -> (Claim, ClaimDetails) {
        match self {
            Self::Claim(signed) => signed.get_unverified_claim(),
            Self::Attestation(signed) => {
                let attestation = signed.get_unverified_attestation();
                (attestation.claim, attestation.details)
            }
        }
    }

    /// Returns whether the node with `key` and `signing_key` made it for `nonce`, on the network with `genesis`.
    pub(super) fn verify(
        &self,
        genesis: &Hash,
        key: &PublicKey,
        signing_key: &SigningKey,
        nonce: &Nonce,
    ) -> bool {
        match self {
            Self::Claim(signed) => signed.verify(genesis, key, signing_key, nonce).is_some(),
            Self::Attestation(signed) => signed.verify(genesis, key, signing_key, nonce).is_some(),
        }
    }

    pub(crate) fn as_claim(&self) -> Option<&SignedClaim> {
        if let Self::Claim(signed) = self { Some(signed) } else { None }
    }

    pub(crate) fn as_attestation(&self) -> Option<&SignedAttestation> {
        if let Self::Attestation(signed) = self { Some(signed) } else { None }
    }
}
