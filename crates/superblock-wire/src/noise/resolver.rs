//! The primitives for `snow`. Its own key exchange would keep unerased copies of the private keys.

use std::sync::Arc;

use snow::{
    Error,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types::{Cipher, Dh, Hash, Random},
};
use zeroize::Zeroizing;

use super::backend;
use crate::KeyPair;

pub(super) const KEY_SIZE: usize = 32;

/// An imported private key. The import derives the public key, so a server does it only once.
pub(crate) struct ImportedKey {
    key: backend::ExchangeKey,
    private_bytes: Zeroizing<[u8; KEY_SIZE]>,
    public_bytes: [u8; KEY_SIZE],
}

impl ImportedKey {
    pub(crate) fn import(private_bytes: [u8; KEY_SIZE]) -> Arc<Self> {
        let key = backend::ExchangeKey::new(&private_bytes);
        Arc::new(Self { public_bytes: key.compute_public_key(), key, private_bytes: private_bytes.into() })
    }
}

/// Resolves the primitives of the handshake.
pub(super) struct Resolver {
    static_key: Option<Arc<ImportedKey>>,
}

impl Resolver {
    /// `key_pair` must be the handshake's local static key, if it has one.
    pub(super) fn new(key_pair: Option<&KeyPair>) -> Self {
        Self { static_key: key_pair.map(|key_pair| key_pair.imported_key.clone()) }
    }
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(KeyExchange { static_key: self.static_key.clone(), key: None }))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        backend::create_cipher(choice)
    }
}

struct KeyExchange {
    static_key: Option<Arc<ImportedKey>>,
    key: Option<Arc<ImportedKey>>,
}

impl KeyExchange {
    fn get_key(&self) -> &ImportedKey {
        self.key.as_ref().expect("snow sets or generates a key before its use")
    }
}

impl Dh for KeyExchange {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_SIZE
    }

    fn priv_len(&self) -> usize {
        KEY_SIZE
    }

    /// `snow` sets only the static key, which is imported already.
    fn set(&mut self, _private_key: &[u8]) {
        self.key = self.static_key.take();
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut private_bytes = [0; KEY_SIZE];
        random.try_fill_bytes(&mut private_bytes)?;
        self.key = Some(ImportedKey::import(private_bytes));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.get_key().public_bytes
    }

    fn privkey(&self) -> &[u8] {
        self.get_key().private_bytes.as_slice()
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        let secret = self.get_key().key.compute_secret(public_key.first_chunk().ok_or(Error::Dh)?)?;
        output[..KEY_SIZE].copy_from_slice(&secret);
        Ok(())
    }
}
