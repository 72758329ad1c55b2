//! A Merkle tree of nonces, so that one signature over its root is fresh for each of them.
//!
//! Nodes are truncated SHA-256 digests. A replay needs a path from a fresh nonce to a signed root, which is a
//! preimage and not a collision, so 128 bits suffice. A tree's leaves have the hash domain `leaf_domain`, and its
//! inner nodes the next one.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Random bytes that make a claim newer than its request.
pub type Nonce = [u8; 16];

fn compute_node<const LENGTH: usize>(domain: u8, left: &[u8], right: &[u8]) -> [u8; LENGTH] {
    let digest = Sha256::new_with_prefix([domain]).chain_update(left).chain_update(right).finalize();
    std::array::from_fn(|index| digest[index])
}

/// The root is at 1, and the children of node `i` are at `2 i` and `2 i + 1`.
#[derive(Clone, Debug)]
pub(crate) struct NonceTree<Node>(Vec<Node>);

/// The position of one nonce in a [`NonceTree`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NoncePath<Node> {
    index: u16,
    /// From the leaf up.
    siblings: Vec<Node>,
}

impl<const LENGTH: usize> NonceTree<[u8; LENGTH]> {
    pub(crate) fn new(leaf_domain: u8, nonces: &[Nonce]) -> Self {
        let width = nonces.len().next_power_of_two();
        let mut nodes = vec![[0; LENGTH]; 2 * width];
        for (leaf, nonce) in nodes[width..].iter_mut().zip(nonces) {
            *leaf = compute_node(leaf_domain, nonce, &[]);
        }
        for index in (1..width).rev() {
            nodes[index] = compute_node(leaf_domain + 1, &nodes[2 * index], &nodes[2 * index + 1]);
        }
        Self(nodes)
    }

    pub(crate) fn root(&self) -> [u8; LENGTH] {
        self.0[1]
    }

    pub(crate) fn build_path(&self, index: usize) -> NoncePath<[u8; LENGTH]> {
        let width = self.0.len() / 2;
        NoncePath {
            index: index as u16,
            siblings: (0..width.ilog2()).map(|depth| self.0[((width + index) >> depth) ^ 1]).collect(),
        }
    }
}

impl<const LENGTH: usize> NoncePath<[u8; LENGTH]> {
    /// Returns `None` if the path is longer than `maximum_depth`, or too short for its index.
    pub(crate) fn compute_root(
        &self,
        leaf_domain: u8,
        maximum_depth: usize,
        nonce: &Nonce,
    ) -> Option<[u8; LENGTH]> {
        (self.siblings.len() <= maximum_depth && self.index >> self.siblings.len() == 0).then(|| {
            self.siblings.iter().enumerate().fold(
                compute_node(leaf_domain, nonce, &[]),
                |node, (depth, sibling)| match (self.index >> depth) & 1 {
                    0 => compute_node(leaf_domain + 1, &node, sibling),
                    _ => compute_node(leaf_domain + 1, sibling, &node),
                },
            )
        })
    }
}
