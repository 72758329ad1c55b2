//! One signature for a batch of claims: it covers the root of a Merkle tree of the clients' nonces.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::Hash;

use crate::{Claim, ClaimDetails, KeyPair, PublicKey, SigningKey, encode, transport::PROTOCOL_VERSION};

const MAXIMUM_DEPTH: usize = 5;
/// The most nonces under one signature.
pub const MAXIMUM_SIGNED_BATCH_LENGTH: usize = 1 << MAXIMUM_DEPTH;

const LEAF_DOMAIN: u8 = 0x10;
const INNER_DOMAIN: u8 = 0x11;
const SIGNATURE_DOMAIN: &[u8] = b"superblock claim\0";

/// Random bytes that make a claim newer than its request.
pub type Nonce = [u8; 16];

/// A truncated SHA-256 digest. A replay needs a path from a fresh nonce to a signed root, which is
/// a preimage and not a collision, so 160 bits suffice.
type TreeNode = [u8; 20];

fn compute_node(domain: u8, left: &[u8], right: &[u8]) -> TreeNode {
    let digest = Sha256::new_with_prefix([domain]).chain_update(left).chain_update(right).finalize();
    std::array::from_fn(|index| digest[index])
}

fn encode_signed_message(
    genesis: &Hash,
    key: &PublicKey,
    root: &TreeNode,
    claim: &Claim,
    details: &ClaimDetails,
) -> Vec<u8> {
    [SIGNATURE_DOMAIN, &encode(&(PROTOCOL_VERSION, genesis, key, root, claim, details))].concat()
}

/// A claim that nobody has verified yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedClaim {
    claim: Claim,
    details: ClaimDetails,
    /// In two halves, because serde encodes no longer array without a length.
    signature: [[u8; 32]; 2],
    /// The index of the nonce's leaf.
    index: u8,
    /// The siblings from the leaf up.
    path: Vec<TreeNode>,
}

impl SignedClaim {
    /// The claim, its details, the signature, the index and the path, with the longest integers.
    pub(super) const MAXIMUM_SIZE: usize = 132 + 70 + 64 + 1 + (1 + MAXIMUM_DEPTH * size_of::<TreeNode>());

    /// Returns the claim for each of `nonces`, with one signature per [`MAXIMUM_SIGNED_BATCH_LENGTH`].
    pub fn sign_batch(
        genesis: &Hash,
        key_pair: &KeyPair,
        claim: Claim,
        details: ClaimDetails,
        nonces: &[Nonce],
    ) -> Vec<Self> {
        let mut signed_claims = Vec::with_capacity(nonces.len());
        for nonces in nonces.chunks(MAXIMUM_SIGNED_BATCH_LENGTH) {
            // The root is at 1, and the children of node `i` are at `2 i` and `2 i + 1`.
            let width = nonces.len().next_power_of_two();
            let mut tree = [TreeNode::default(); 2 * MAXIMUM_SIGNED_BATCH_LENGTH];
            for (leaf, nonce) in tree[width..].iter_mut().zip(nonces) {
                *leaf = compute_node(LEAF_DOMAIN, nonce, &[]);
            }
            for index in (1..width).rev() {
                tree[index] = compute_node(INNER_DOMAIN, &tree[2 * index], &tree[2 * index + 1]);
            }
            let message = encode_signed_message(genesis, &key_pair.public_key(), &tree[1], &claim, &details);
            let signature = key_pair.sign_message(&message);
            let signature = std::array::from_fn(|half| signature.as_chunks().0[half]);
            signed_claims.extend((0..nonces.len()).map(|index| {
                let path = (0..width.ilog2()).map(|depth| tree[((width + index) >> depth) ^ 1]).collect();
                Self { claim, details, signature, index: index as u8, path }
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
        if self.path.len() > MAXIMUM_DEPTH || self.index >> self.path.len() != 0 {
            return None;
        }
        let leaf = compute_node(LEAF_DOMAIN, nonce, &[]);
        let root = self.path.iter().enumerate().fold(leaf, |node, (depth, sibling)| {
            match (self.index >> depth) & 1 {
                0 => compute_node(INNER_DOMAIN, &node, sibling),
                _ => compute_node(INNER_DOMAIN, sibling, &node),
            }
        });
        let message = encode_signed_message(genesis, key, &root, &self.claim, &self.details);
        let signature = self.signature.as_flattened().try_into().ok()?;
        signing_key.verify_signature(&message, signature).then_some((self.claim, self.details))
    }

    /// Returns the claim without any check, for tools that observe traffic.
    pub fn get_unverified_claim(&self) -> (Claim, ClaimDetails) {
        (self.claim, self.details)
    }
}
