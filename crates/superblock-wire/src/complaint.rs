//! A signed claim that has held up a wallet, as the wallet forwards it to the monitors.
//!
//! A peer can lie only to wallets. Its signature shows a monitor what it has said, and the [`NonceSeed`] shows that it has said
//! so after one of that monitor's recent challenges.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::Hash;

use crate::{
    Challenge, Claim, ClaimDetails, KnownTip, PublicKey, SigningKey,
    datagram::SignedClaim,
    mark_nonce,
    nonce_tree::{Nonce, NoncePath},
    relay::{KeyPrefix, RelayedClaims, compute_batch_root, shorten_key},
};

const NONCE_DOMAIN: u8 = 0x14;

/// The values from which a nonce derives. Without `salt`, nobody can tell that nonce from a random one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NonceSeed {
    /// Random, and new for each request.
    pub salt: Nonce,
    /// The newest challenge of each monitor that the wallet has heard.
    pub challenges: Vec<Challenge>,
}

impl NonceSeed {
    /// Returns a nonce that [asks for known tips](mark_nonce).
    pub fn derive_nonce(&self) -> Nonce {
        let hasher = Sha256::new_with_prefix([NONCE_DOMAIN]).chain_update(self.salt);
        let digest = hasher.chain_update(self.challenges.as_flattened()).finalize();
        mark_nonce(std::array::from_fn(|index| digest[index]))
    }
}

/// A claim with all that a monitor needs to verify it. Nobody has done that yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ComplaintFields", into = "ComplaintFields")]
pub struct Complaint {
    /// The claimant.
    pub peer: KeyPrefix,
    /// The origin of the request's nonce.
    pub seed: NonceSeed,
    /// From that nonce to the one that the claimant has signed, if the claim was relayed.
    relay_path: Option<NoncePath<Nonce>>,
    /// The claim, with its known tips.
    pub signed: SignedClaim,
}

/// The encoding of a [`SignedClaim`] lacks its known tips.
#[derive(Serialize, Deserialize)]
struct ComplaintFields(KeyPrefix, NonceSeed, Option<NoncePath<Nonce>>, SignedClaim, Vec<KnownTip>);

impl From<ComplaintFields> for Complaint {
    fn from(ComplaintFields(peer, seed, relay_path, signed, known_tips): ComplaintFields) -> Self {
        Self { peer, seed, relay_path, signed: signed.with_known_tips(known_tips) }
    }
}

impl From<Complaint> for ComplaintFields {
    fn from(Complaint { peer, seed, relay_path, signed }: Complaint) -> Self {
        let known_tips = signed.known_tips().to_vec();
        Self(peer, seed, relay_path, signed, known_tips)
    }
}

impl Complaint {
    /// Wraps the answer `signed` of the peer with `key` to the nonce of `seed`. `relayed` is the reply that had it, unless it came directly.
    pub fn new(
        key: &PublicKey,
        seed: NonceSeed,
        relayed: Option<&RelayedClaims>,
        signed: SignedClaim,
    ) -> Self {
        Self { peer: shorten_key(key), seed, relay_path: relayed.map(|relayed| relayed.path.clone()), signed }
    }

    /// Returns whether the claim has come through a relay, and so has no known tips.
    pub fn is_relayed(&self) -> bool {
        self.relay_path.is_some()
    }

    /// Returns the claim if the peer with `key` and `signing_key` made it for the nonce of [`Self::seed`], on the network
    /// with `genesis`. The caller checks that one of the seed's challenges is recent.
    pub fn verify(
        &self,
        genesis: &Hash,
        key: &PublicKey,
        signing_key: &SigningKey,
    ) -> Option<(Claim, ClaimDetails)> {
        let nonce = self.seed.derive_nonce();
        let nonce = self.relay_path.as_ref().map_or(Some(nonce), |path| compute_batch_root(path, &nonce))?;
        self.signed.verify(genesis, key, signing_key, &nonce)
    }
}
