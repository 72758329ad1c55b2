//! One signature for a batch of claims: it covers the root of a Merkle tree of the clients' nonces.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use crate::{
    Claim, ClaimDetails, KeyPair, KnownTip, PublicKey, SigningKey, encode,
    noise::PROTOCOL_VERSION,
    nonce_tree::{Nonce, NoncePath, NonceTree},
};

const MAXIMUM_DEPTH: usize = 5;
/// The most nonces under one signature.
pub const MAXIMUM_SIGNED_BATCH_LENGTH: usize = 1 << MAXIMUM_DEPTH;

const LEAF_DOMAIN: u8 = 0x10;

const SIGNATURE_DOMAIN: &[u8] = b"superblock claim\0";

type TreeNode = [u8; 20];

fn encode_signed_message(
    genesis: &Hash,
    key: &PublicKey,
    root: &TreeNode,
    claim: &Claim,
    details: &ClaimDetails,
    known_tips: &[KnownTip],
) -> Vec<u8> {
    let suffix = if known_tips.is_empty() { Vec::new() } else { encode(&known_tips) };
    [SIGNATURE_DOMAIN, &encode(&(PROTOCOL_VERSION, genesis, key, root, claim, details)), &suffix].concat()
}

/// A claim that nobody has verified yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedClaim {
    pub(crate) claim: Claim,
    pub(crate) details: ClaimDetails,
    pub(crate) signature: ClaimSignature,
    /// Only a datagram of its own type carries these. Without them, the signature is invalid.
    #[serde(skip)]
    pub(crate) known_tips: Vec<KnownTip>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClaimSignature {
    /// In two halves, because serde encodes no longer array without a length.
    halves: [[u8; 32]; 2],
    path: NoncePath<TreeNode>,
}

impl SignedClaim {
    /// The claim, its details, the signature, the index and the path, with the longest integers.
    pub(crate) const MAXIMUM_SIZE: usize = 132 + 70 + 64 + 1 + (1 + MAXIMUM_DEPTH * size_of::<TreeNode>());

    /// Returns the bytes that a reply with `claim` and `details` has for known tips and the nodes of a path together.
    pub fn count_free_bytes(claim: &Claim, details: &ClaimDetails) -> usize {
        Self::MAXIMUM_SIZE - encode(&(claim, details)).len() - (64 + 1 + 1)
    }

    /// Returns the claim for each of `nonces`, with one signature per [`MAXIMUM_SIGNED_BATCH_LENGTH`].
    pub fn sign_batch(
        genesis: &Hash,
        key_pair: &KeyPair,
        claim: Claim,
        details: ClaimDetails,
        nonces: &[Nonce],
    ) -> Vec<Self> {
        Self::sign_with_known_tips(genesis, key_pair, claim, details, &[], nonces)
    }

    /// Like [`Self::sign_batch`]. A batch is shorter if `known_tips` leave no room for the longest path.
    pub fn sign_with_known_tips(
        genesis: &Hash,
        key_pair: &KeyPair,
        claim: Claim,
        details: ClaimDetails,
        known_tips: &[KnownTip],
        nonces: &[Nonce],
    ) -> Vec<Self> {
        let mut signed_claims = Vec::with_capacity(nonces.len());
        let depth = match known_tips {
            [] => MAXIMUM_DEPTH,
            _ => {
                (Self::count_free_bytes(&claim, &details) - encode(&known_tips).len()) / size_of::<TreeNode>()
            }
        };
        for nonces in nonces.chunks(1 << depth.min(MAXIMUM_DEPTH)) {
            let tree = NonceTree::new(LEAF_DOMAIN, nonces);
            let signature = key_pair.sign_message(&encode_signed_message(
                genesis,
                &key_pair.public_key(),
                &tree.root(),
                &claim,
                &details,
                known_tips,
            ));
            let halves = std::array::from_fn(|half| signature.as_chunks().0[half]);
            let signatures =
                (0..nonces.len()).map(|index| ClaimSignature { halves, path: tree.build_path(index) });
            signed_claims.extend(signatures.map(|signature| Self {
                claim,
                details,
                signature,
                known_tips: known_tips.to_vec(),
            }));
        }
        signed_claims
    }

    /// Returns the claim if the node with `key` and `signing_key` made it for `nonce`, on the
    /// network with `genesis`.
    pub fn verify(
        &self,
        genesis: &Hash,
        key: &PublicKey,
        signing_key: &SigningKey,
        nonce: &Nonce,
    ) -> Option<(Claim, ClaimDetails)> {
        let root = self.signature.path.compute_root(LEAF_DOMAIN, MAXIMUM_DEPTH, nonce)?;
        let message =
            encode_signed_message(genesis, key, &root, &self.claim, &self.details, &self.known_tips);
        let signature = self.signature.halves.as_flattened().try_into().ok()?;
        signing_key.verify_signature(&message, signature).then_some((self.claim, self.details))
    }

    /// Returns the heavier tips that an unready node knows of, and the entry with its process id. They are authentic if [`Self::verify`] succeeds.
    pub fn known_tips(&self) -> &[KnownTip] {
        &self.known_tips
    }

    /// Restores the `known_tips` that have travelled beside its encoding.
    pub fn with_known_tips(self, known_tips: Vec<KnownTip>) -> Self {
        Self { known_tips, ..self }
    }

    /// Returns the claim without any check, for tools that observe traffic.
    pub fn get_unverified_claim(&self) -> (Claim, ClaimDetails) {
        (self.claim, self.details)
    }
}
