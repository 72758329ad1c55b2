//! A node's keys: X25519 is its identity, and Ed25519 signs its claims.

use std::{fmt, sync::Arc};

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signature, VerifyingKey};
use hex::FromHex;
use sha2::{Digest, Sha256};
use superblock_chain::implement_hex_formats;
use zeroize::Zeroizing;

use crate::{FileError, TextFile};

/// A node's identity. Text formats use hexadecimal; binary formats use the 32 bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(pub [u8; 32]);

/// A public Ed25519 key, in the same formats as a [`PublicKey`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SigningKey(pub [u8; 32]);

impl PublicKey {
    /// Returns whether a private key can have this public key: it is the canonical form of a point of prime order.
    /// One in 32 random values is, and no private key of [`KeyPair::generate`].
    pub fn is_well_formed(&self) -> bool {
        let point = MontgomeryPoint(self.0).to_edwards(0);
        point.is_some_and(|point| point.is_torsion_free() && point.to_montgomery().0 == self.0)
    }
}

impl SigningKey {
    /// Verifies strictly: a key or a commitment of small order and a non-canonical scalar fail.
    pub(crate) fn verify_signature(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let verify = || {
            VerifyingKey::from_bytes(&self.0)
                .is_ok_and(|key| key.verify_strict(message, &Signature::from_bytes(signature)).is_ok())
        };
        #[cfg(feature = "signature-cache")]
        let verify = || crate::signature_cache::verify_once(&self.0, signature, message, verify);
        verify()
    }
}

/// The text is not a key.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("expected a key of 64 hexadecimal digits: {0}")]
pub struct ParseKeyError(hex::FromHexError);

implement_hex_formats!(PublicKey, ParseKeyError);
implement_hex_formats!(SigningKey, ParseKeyError);

/// Parses the text before the `@` of a peer: a public key, optionally followed by its signing key.
pub fn parse_keys(text: &str) -> Result<(PublicKey, Option<SigningKey>), ParseKeyError> {
    match text.split_at_checked(64).filter(|_| text.len() == 128) {
        Some((key, signing_key)) => Ok((key.parse()?, Some(signing_key.parse()?))),
        None => Ok((text.parse()?, None)),
    }
}

/// Erased when the last clone of its [`KeyPair`] is dropped. Copies on the stack are not.
struct Secrets {
    private_key: Zeroizing<[u8; 32]>,
    signer: ed25519_dalek::SigningKey,
    /// Gives the same signatures with AWS-LC's assembly code.
    #[cfg(feature = "aws-lc")]
    aws_lc_signer: aws_lc_rs::signature::Ed25519KeyPair,
}

/// A node's private key with its public keys. A key file holds the private key in hexadecimal.
#[derive(Clone)]
pub struct KeyPair {
    secrets: Arc<Secrets>,
    public_key: PublicKey,
    pub(crate) imported_key: Arc<crate::noise::ImportedKey>,
}

impl KeyPair {
    /// Draws a key from the operating system's generator.
    pub fn generate() -> Self {
        let mut private_key = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *private_key).expect("the operating system provides random bytes");
        // X25519 ignores this bit, and no public key has it, so the two cannot be confused.
        private_key[31] |= 0x80;
        Self::from_private_key(*private_key)
    }

    /// Derives the public keys. Any 32 bytes are a valid private key.
    pub fn from_private_key(private_key: [u8; 32]) -> Self {
        let private_key = Zeroizing::new(private_key);
        let public_key = PublicKey(MontgomeryPoint::mul_base_clamped(*private_key).0);
        let hasher = Sha256::new_with_prefix("superblock signing key").chain_update(private_key.as_slice());
        let signer = ed25519_dalek::SigningKey::from_bytes(&Zeroizing::new(hasher.finalize().into()));
        Self {
            public_key,
            imported_key: crate::noise::ImportedKey::import(*private_key),
            secrets: Arc::new(Secrets {
                #[cfg(feature = "aws-lc")]
                aws_lc_signer: aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(signer.as_bytes())
                    .expect("any 32 bytes are a seed"),
                private_key,
                signer,
            }),
        }
    }

    /// Returns the public key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the key that verifies this node's signatures.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey(self.secrets.signer.verifying_key().to_bytes())
    }

    /// Returns both public keys, as they stand before the `@` of a peer.
    pub fn format_public_keys(&self) -> String {
        format!("{}{}", self.public_key, self.signing_key())
    }

    pub(crate) fn private_key(&self) -> &[u8; 32] {
        &self.secrets.private_key
    }

    /// Returns the X25519 secret of this node's signing key and `peer_key`, or `None` if that is no point or has a small order.
    pub(crate) fn exchange_signing_keys(&self, peer_key: &SigningKey) -> Option<Zeroizing<[u8; 32]>> {
        let peer_key = VerifyingKey::from_bytes(&peer_key.0).ok().filter(|key| !key.is_weak())?;
        Some(Zeroizing::new(peer_key.to_montgomery().mul_clamped(self.secrets.signer.to_scalar_bytes()).0))
    }

    pub(crate) fn exchange_noise_keys(&self, peer_key: &PublicKey) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(MontgomeryPoint(peer_key.0).mul_clamped(*self.private_key()).0)
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> [u8; 64] {
        #[cfg(feature = "aws-lc")]
        let signature = self.secrets.aws_lc_signer.sign(message);
        #[cfg(not(feature = "aws-lc"))]
        let signature = ed25519_dalek::Signer::sign(&self.secrets.signer, message).to_bytes();
        let signature = signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        // With the cache, a simulated client need not verify what a simulated node has just signed.
        #[cfg(feature = "signature-cache")]
        crate::signature_cache::verify_once(&self.signing_key().0, &signature, message, || true);
        signature
    }

    /// Parses a key file.
    pub fn parse(file: &TextFile) -> Result<Self, FileError> {
        FromHex::from_hex(file.get_trimmed_text())
            .map(Self::from_private_key)
            .map_err(|cause| file.create_error(0..0, ParseKeyError(cause)))
    }

    /// Returns the contents of a key file.
    pub fn to_key_file(&self) -> Zeroizing<[u8; 65]> {
        let mut text = Zeroizing::new([b'\n'; 65]);
        hex::encode_to_slice(self.private_key(), &mut text[..64]).expect("32 bytes are 64 digits");
        text
    }
}

impl fmt::Debug for KeyPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyPair").field("public_key", &self.public_key).finish_non_exhaustive()
    }
}
