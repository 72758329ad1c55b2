//! X25519 and ChaCha20-Poly1305 in pure Rust, as primitives for `snow`.

use curve25519_dalek::MontgomeryPoint;
use snow::{
    Error,
    params::CipherChoice,
    resolvers::{CryptoResolver, DefaultResolver},
    types::Cipher,
};
use zeroize::Zeroizing;

use super::resolver::KEY_SIZE;

pub(super) struct ExchangeKey(Zeroizing<[u8; KEY_SIZE]>);

impl ExchangeKey {
    pub(super) fn new(private_bytes: &[u8; KEY_SIZE]) -> Self {
        Self(Zeroizing::new(*private_bytes))
    }

    pub(super) fn compute_public_key(&self) -> [u8; KEY_SIZE] {
        MontgomeryPoint::mul_base_clamped(*self.0).0
    }

    pub(super) fn compute_secret(&self, public_key: &[u8; KEY_SIZE]) -> Result<[u8; KEY_SIZE], Error> {
        Ok(MontgomeryPoint(*public_key).mul_clamped(*self.0).0)
    }
}

pub(super) fn create_cipher(choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
    DefaultResolver.resolve_cipher(choice)
}
