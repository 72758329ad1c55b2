//! X25519 and ChaCha20-Poly1305 from AWS-LC, as primitives for `snow`.

use aws_lc_rs::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey},
    agreement::{PrivateKey, UnparsedPublicKey, X25519, agree},
};
use snow::{Error, params::CipherChoice, types::Cipher};

use super::{TAG_SIZE, resolver::KEY_SIZE};

pub(super) struct ExchangeKey(PrivateKey);

impl ExchangeKey {
    pub(super) fn new(private_bytes: &[u8; KEY_SIZE]) -> Self {
        Self(PrivateKey::from_private_key(&X25519, private_bytes).expect("any 32 bytes are a key"))
    }

    pub(super) fn compute_public_key(&self) -> [u8; KEY_SIZE] {
        let public_key = self.0.compute_public_key().expect("the import derived the public key");
        public_key.as_ref().try_into().expect("an X25519 key has 32 bytes")
    }

    pub(super) fn compute_secret(&self, public_key: &[u8; KEY_SIZE]) -> Result<[u8; KEY_SIZE], Error> {
        let public_key = UnparsedPublicKey::new(&X25519, public_key);
        agree(&self.0, public_key, Error::Dh, |secret| secret.try_into().map_err(|_| Error::Dh))
    }
}

pub(super) fn create_cipher(_: &CipherChoice) -> Option<Box<dyn Cipher>> {
    Some(Box::new(ChaChaPoly(None)))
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
