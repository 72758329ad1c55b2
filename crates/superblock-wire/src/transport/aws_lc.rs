//! X25519 and ChaCha20-Poly1305 from AWS-LC, as primitives for `snow`.

use std::sync::Arc;

use aws_lc_rs::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey},
    agreement::{PrivateKey, UnparsedPublicKey, X25519, agree},
};
use snow::{
    Error,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types::{Cipher, Dh, Hash, Random},
};
use zeroize::Zeroizing;

use super::TAG_SIZE;
use crate::KeyPair;

const KEY_SIZE: usize = 32;

/// An imported private key. The import derives the public key, so a server does it only once.
pub(crate) struct ImportedKey {
    key: PrivateKey,
    private_bytes: Zeroizing<[u8; KEY_SIZE]>,
    public_bytes: [u8; KEY_SIZE],
}

impl ImportedKey {
    pub(crate) fn import(private_bytes: [u8; KEY_SIZE]) -> Arc<Self> {
        let key = PrivateKey::from_private_key(&X25519, &private_bytes).expect("any 32 bytes are a key");
        let public_key = key.compute_public_key().expect("the import derived the public key");
        let public_bytes = public_key.as_ref().try_into().expect("an X25519 key has 32 bytes");
        Arc::new(Self { key, private_bytes: private_bytes.into(), public_bytes })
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

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(ChaChaPoly(None)))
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
        let public_key = UnparsedPublicKey::new(&X25519, &public_key[..KEY_SIZE]);
        agree(&self.get_key().key, public_key, Error::Dh, |secret| {
            output[..KEY_SIZE].copy_from_slice(secret);
            Ok(())
        })
    }
}

struct ChaChaPoly(Option<LessSafeKey>);

impl ChaChaPoly {
    fn get_key(&self) -> &LessSafeKey {
        self.0.as_ref().expect("snow sets a key before its use")
    }
}

/// Noise's nonce for ChaChaPoly is 4 zero bytes and the little-endian message counter.
fn encode_nonce(counter: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Cipher for ChaChaPoly {
    fn name(&self) -> &'static str {
        "ChaChaPoly"
    }

    fn set(&mut self, key: &[u8; KEY_SIZE]) {
        self.0 =
            Some(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes")));
    }

    fn encrypt(&self, counter: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        let (ciphertext, rest) = output.split_at_mut(plaintext.len());
        ciphertext.copy_from_slice(plaintext);
        let tag = self.get_key().seal_in_place_separate_tag(
            encode_nonce(counter),
            Aad::from(associated_data),
            ciphertext,
        );
        rest[..TAG_SIZE].copy_from_slice(tag.expect("a frame is far below the cipher's size limit").as_ref());
        plaintext.len() + TAG_SIZE
    }

    fn decrypt(
        &self,
        counter: u64,
        associated_data: &[u8],
        message: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let (ciphertext, tag) = message.split_last_chunk::<TAG_SIZE>().ok_or(Error::Decrypt)?;
        let (nonce, plaintext) = (encode_nonce(counter), &mut output[..ciphertext.len()]);
        let result = self.get_key().open_separate_gather(
            nonce,
            Aad::from(associated_data),
            ciphertext,
            tag,
            plaintext,
        );
        result.map(|()| ciphertext.len()).map_err(|_| Error::Decrypt)
    }
}
