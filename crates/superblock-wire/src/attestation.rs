//! What a monitor signs: its tip, and the peers that wallets should not draw.
//!
//! A wallet gets attestations through a relay, as it gets [relayed claims](crate::relay). The signature covers the root of
//! the relay's nonces, so an attestation is newer than the wallet's request, and a monitor signs once for each batch.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use crate::{
    Claim, ClaimDetails, KeyPair, PublicKey, SigningKey,
    datagram::Chunk,
    decode, encode,
    message::{ShortHash, shorten_hash},
    noise::PROTOCOL_VERSION,
    nonce_tree::{Nonce, NoncePath},
    relay::{KeyPrefix, MAXIMUM_RELAY_PATH_BYTES, compute_batch_root},
    roles::MAXIMUM_MONITOR_COUNT,
};

/// The most keys that one attestation marks. With these it fits one datagram.
pub const MAXIMUM_MARK_COUNT: usize = 104;
/// The size limit of an encoded [`SignedAttestation`]: the claim, its details, the marks, the challenge and the signature.
pub(crate) const MAXIMUM_ATTESTATION_BYTES: usize =
    132 + 70 + (2 + MAXIMUM_MARK_COUNT * size_of::<KeyPrefix>()) + size_of::<Challenge>() + 64;
/// The size limit of an encoded [`Response::Attestations`](crate::Response::Attestations).
pub const MAXIMUM_RELAYED_ATTESTATIONS_BYTES: usize =
    MAXIMUM_RELAY_PATH_BYTES + MAXIMUM_MONITOR_COUNT * (MAXIMUM_ATTESTATION_BYTES + 1);

const SIGNATURE_DOMAIN: &[u8] = b"superblock attestation\0";

/// A value that only its monitor can predict, and that changes every few seconds. A claim whose nonce derives from it is
/// newer than it, so a [`Complaint`](crate::Complaint) cannot replay an old claim.
pub type Challenge = [u8; 8];

/// The peers that a monitor advises against, together at most [`MAXIMUM_MARK_COUNT`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// Those that have claimed a tip and not served it, or have claimed another chain.
    pub faulty: Vec<KeyPrefix>,
    /// Those that give no ready claim in time.
    pub down: Vec<KeyPrefix>,
}

/// A monitor's statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The monitor's tip. Unless it is ready, a wallet ignores the attestation.
    pub claim: Claim,
    /// The details of `claim`, with the version of the monitor's list.
    pub details: ClaimDetails,
    /// They name keys, so they hold across list versions.
    pub marks: Marks,
    /// The current challenge.
    pub challenge: Challenge,
}

/// An attestation that nobody has verified yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedAttestation {
    attestation: Attestation,
    /// In two halves, because serde encodes no longer array without a length.
    signature: [[u8; 32]; 2],
}

impl Attestation {
    fn encode_signed_message(&self, genesis: &Hash, key: &PublicKey, nonce: &Nonce) -> Vec<u8> {
        [SIGNATURE_DOMAIN, &encode(&(PROTOCOL_VERSION, genesis, key, nonce, self))].concat()
    }

    /// Signs it for `nonce`, on the network with `genesis`.
    pub fn sign(self, genesis: &Hash, key_pair: &KeyPair, nonce: &Nonce) -> SignedAttestation {
        let signature =
            key_pair.sign_message(&self.encode_signed_message(genesis, &key_pair.public_key(), nonce));
        SignedAttestation {
            attestation: self,
            signature: std::array::from_fn(|half| signature.as_chunks().0[half]),
        }
    }
}

impl SignedAttestation {
    /// Returns the attestation if the monitor with `key` and `signing_key` made it for `nonce`, on the network with
    /// `genesis`, and it has at most [`MAXIMUM_MARK_COUNT`] marks.
    pub fn verify(
        &self,
        genesis: &Hash,
        key: &PublicKey,
        signing_key: &SigningKey,
        nonce: &Nonce,
    ) -> Option<&Attestation> {
        let (attestation, signature) = (&self.attestation, self.signature.as_flattened().try_into().ok()?);
        let is_valid = attestation.marks.faulty.len() + attestation.marks.down.len() <= MAXIMUM_MARK_COUNT
            && signing_key
                .verify_signature(&attestation.encode_signed_message(genesis, key, nonce), signature);
        is_valid.then_some(attestation)
    }

    /// Returns the attestation without any check, for tools that observe traffic.
    pub fn get_unverified_attestation(&self) -> &Attestation {
        &self.attestation
    }
}

/// An attestation with its position, but without its claim and details.
type ShortAttestation = (u8, Marks, Challenge, [[u8; 32]; 2]);

/// The last bytes of the update of `tip`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateTail {
    /// The tip of the attestations that it has come with.
    pub tip: ShortHash,
    /// It ends with its body, and does not start with it.
    pub chunk: Chunk,
}

/// The answer to a [`Request::Attest`](crate::Request::Attest), which nobody has verified yet. The default omits every attestation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedAttestations {
    pub(crate) path: NoncePath<Nonce>,
    pub(crate) attestations: Vec<(u8, SignedAttestation)>,
}

impl RelayedAttestations {
    /// Returns the nonce for which the attestations must be signed, if the request had `nonce`.
    pub fn compute_root(&self, nonce: &Nonce) -> Option<Nonce> {
        compute_batch_root(&self.path, nonce)
    }

    /// Returns the encoding, without the largest attestations if it exceeds `byte_limit`. So one monitor's many marks cannot
    /// displace the others.
    pub fn encode_within(mut self, byte_limit: usize) -> Vec<u8> {
        let count_marks = |marks: &Marks| marks.faulty.len() + marks.down.len();
        self.attestations.sort_by_key(|(_, signed)| count_marks(&signed.attestation.marks));
        loop {
            let bytes = encode(&self);
            if bytes.len() <= byte_limit || self.attestations.pop().is_none() {
                return bytes;
            }
        }
    }

    /// Returns the tip of the attestations, if all have the same claim and details.
    pub fn find_common_tip(&self) -> Option<ShortHash> {
        let mut claims =
            self.attestations.iter().map(|(_, own)| (own.attestation.claim, own.attestation.details));
        let first = claims.next()?;
        claims.all(|other| other == first).then(|| shorten_hash(&first.0.tip.compute_hash()))
    }

    /// Returns a shorter encoding, filled up to `byte_limit` with the tail of `update`. That must be of [`Self::find_common_tip`].
    /// Returns `None` if no byte of it fits.
    pub fn encode_with_tail(&self, update: &[u8], byte_limit: usize) -> Option<Vec<u8>> {
        let (first, others) = self.attestations.split_at_checked(1)?;
        let others = others.iter().map(|(position, SignedAttestation { attestation, signature })| {
            (*position, attestation.marks.clone(), attestation.challenge, *signature)
        });
        let mut bytes = encode(&(&self.path, first, Vec::<ShortAttestation>::from_iter(others)));
        let length = byte_limit.checked_sub(bytes.len() + Chunk::OVERHEAD)?.min(update.len().checked_sub(1)?);
        let (body_length, offset) = (update.len() as u32, update.len() - length);
        bytes.extend(encode(&Chunk { body_length, offset: offset as u32, bytes: update[offset..].to_vec() }));
        (length > 0).then_some(bytes)
    }

    /// Decodes the `body` of a datagram, whether or not it is from [`Self::encode_with_tail`].
    pub fn decode_with_tail(body: &[u8]) -> Option<(Self, Option<UpdateTail>)> {
        let (mut relayed, rest): (Self, _) = postcard::take_from_bytes(body).ok()?;
        if rest.is_empty() {
            return Some((relayed, None));
        }
        let ((others, chunk), tip): ((Vec<ShortAttestation>, Chunk), _) =
            (decode(rest).ok()?, relayed.find_common_tip()?);
        let Attestation { claim, details, .. } = relayed.attestations[0].1.attestation;
        for (position, marks, challenge, signature) in others {
            let attestation = Attestation { claim, details, marks, challenge };
            relayed.attestations.push((position, SignedAttestation { attestation, signature }));
        }
        Some((relayed, chunk.is_tail().then_some(UpdateTail { tip, chunk })))
    }

    /// Returns at most [`MAXIMUM_MONITOR_COUNT`] attestations, each with its monitor's position in the request.
    pub fn list_attestations(&self) -> impl Iterator<Item = (usize, &SignedAttestation)> {
        let attestations = self.attestations.iter().take(MAXIMUM_MONITOR_COUNT);
        attestations.map(|(position, signed)| (usize::from(*position), signed))
    }
}
