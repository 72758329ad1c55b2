//! Relayed claims: one node fetches the signed claims of others for many clients at once.
//!
//! The relay puts its clients' nonces into a Merkle tree, and asks each named peer for a claim with the root as
//! its nonce. A client checks the path from its own nonce to that root, and then each claim like a direct one, so
//! the relay can only omit claims.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Claim, ClaimDetails, PublicKey, RelayedAttestations, SignedAttestation,
    datagram::{ClaimSignature, Nonce, SignedClaim},
    nonce_tree::{NoncePath, NonceTree},
};

/// The most peers that one request names.
pub const MAXIMUM_RELAYED_PEERS: usize = 32;
const MAXIMUM_DEPTH: usize = 10;
/// The most nonces in a [`RelayBatch`].
pub const MAXIMUM_RELAY_BATCH_LENGTH: usize = 1 << MAXIMUM_DEPTH;
/// The size limit of an encoded [`Response::RelayedClaims`](crate::Response::RelayedClaims).
pub const MAXIMUM_RELAYED_CLAIMS_BYTES: usize =
    MAXIMUM_RELAY_PATH_BYTES + MAXIMUM_RELAYED_PEERS * (SignedClaim::MAXIMUM_SIZE + 2);
/// Covers the longest path, and the numbers and lengths around it.
pub(crate) const MAXIMUM_RELAY_PATH_BYTES: usize = 8 + MAXIMUM_DEPTH * size_of::<Nonce>();
const LEAF_DOMAIN: u8 = 0x12;
/// An omitted claim is *pending* for this long after the first request that its peer has left unanswered. That covers a restart.
pub const PENDING_DURATION: Duration = Duration::from_secs(8);
/// Replaces that if the list has monitors. They have marked a dead peer by then, so no further sync draws it.
pub const MONITORED_PENDING_DURATION: Duration = Duration::from_secs(4);
/// Added to the position of a pending claim. Earlier releases ignore a position that their request lacks.
const PENDING_FLAG: u8 = 0x80;

/// The first bytes of a peer's key. Two keys that share them can only cause an omission.
pub type KeyPrefix = [u8; 8];

/// Returns the name of the peer with `key` in a [`RelayRequest`].
pub fn shorten_key(key: &PublicKey) -> KeyPrefix {
    std::array::from_fn(|index| key.0[index])
}

pub(crate) fn compute_batch_root(path: &NoncePath<Nonce>, nonce: &Nonce) -> Option<Nonce> {
    path.compute_root(LEAF_DOMAIN, MAXIMUM_DEPTH, nonce)
}

/// A client's request for the claims of other peers, or for the attestations of monitors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRequest {
    /// Fresh for each request.
    pub nonce: Nonce,
    /// At most [`MAXIMUM_RELAYED_PEERS`]. They may include the relay itself.
    pub peers: Vec<KeyPrefix>,
}

/// Equal claims, with each signer's position in [`RelayRequest::peers`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ClaimGroup {
    claim: Claim,
    details: ClaimDetails,
    signatures: Vec<(u8, ClaimSignature)>,
}

/// The answer to a [`RelayRequest`], which nobody has verified yet. The default omits every claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedClaims {
    pub(crate) path: NoncePath<Nonce>,
    groups: Vec<ClaimGroup>,
}

impl RelayedClaims {
    /// Returns the nonce for which the claims must be signed, if the request had `nonce`.
    pub fn compute_root(&self, nonce: &Nonce) -> Option<Nonce> {
        compute_batch_root(&self.path, nonce)
    }

    /// Returns at most [`MAXIMUM_RELAYED_PEERS`] claims, each with its signer's position in the request.
    pub fn list_claims(&self) -> impl Iterator<Item = (usize, SignedClaim)> {
        let claims = self.groups.iter().flat_map(|&ClaimGroup { claim, details, ref signatures }| {
            signatures.iter().filter(|(position, _)| *position < PENDING_FLAG).map(
                move |(position, signature)| {
                    (
                        usize::from(*position),
                        SignedClaim { claim, details, signature: signature.clone(), known_tips: Vec::new() },
                    )
                },
            )
        });
        claims.take(MAXIMUM_RELAYED_PEERS)
    }

    /// Returns whether the relay says that the peer at `position` will soon give a ready claim: it is alive and has missed this batch,
    /// or has only just become unready. Nobody can verify that.
    pub fn is_pending(&self, position: usize) -> bool {
        let mut signatures = self.groups.iter().flat_map(|group| &group.signatures);
        signatures.any(|(other, _)| usize::from(*other) == position + usize::from(PENDING_FLAG))
    }

    /// Marks the claim at `position` as pending. The mark needs a group, so a reply without one gets that of `filler`.
    /// A reply with [`MAXIMUM_RELAYED_PEERS`] claims and marks has no room for it.
    pub fn mark_pending(&mut self, position: usize, filler: (Claim, ClaimDetails)) {
        if self.groups.iter().map(|group| group.signatures.len()).sum::<usize>() >= MAXIMUM_RELAYED_PEERS {
            return;
        } else if self.groups.is_empty() {
            self.groups.push(ClaimGroup { claim: filler.0, details: filler.1, signatures: Vec::new() });
        }
        self.groups[0].signatures.push((position as u8 | PENDING_FLAG, ClaimSignature::default()));
    }
}

/// The requests for which a relay asks each peer once.
#[derive(Clone, Debug)]
pub struct RelayBatch(NonceTree<Nonce>);

impl RelayBatch {
    /// Takes the nonces of 1 to [`MAXIMUM_RELAY_BATCH_LENGTH`] requests.
    pub fn new(nonces: &[Nonce]) -> Self {
        Self(NonceTree::new(LEAF_DOMAIN, nonces))
    }

    /// Returns the nonce with which the relay asks the peers.
    pub fn root(&self) -> Nonce {
        self.0.root()
    }

    /// Returns the answer to the request with the nonce at `index`. `claims` has the peers' answers to
    /// [`Self::root`], each with that peer's position in the request.
    pub fn build_reply<'a>(
        &self,
        index: usize,
        claims: impl IntoIterator<Item = (usize, &'a SignedClaim)>,
    ) -> RelayedClaims {
        let mut groups: Vec<ClaimGroup> = Vec::new();
        for (position, SignedClaim { claim, details, signature, .. }) in claims {
            let entry = (position as u8, signature.clone());
            match groups.iter_mut().find(|group| (&group.claim, &group.details) == (claim, details)) {
                Some(group) => group.signatures.push(entry),
                None => groups.push(ClaimGroup { claim: *claim, details: *details, signatures: vec![entry] }),
            }
        }
        RelayedClaims { path: self.0.build_path(index), groups }
    }

    /// Like [`Self::build_reply`], for the monitors' answers to [`Self::root`].
    pub fn build_attestation_reply<'a>(
        &self,
        index: usize,
        attestations: impl IntoIterator<Item = (usize, &'a SignedAttestation)>,
    ) -> RelayedAttestations {
        let attestations =
            attestations.into_iter().map(|(position, signed)| (position as u8, signed.clone()));
        RelayedAttestations { path: self.0.build_path(index), attestations: attestations.collect() }
    }
}
