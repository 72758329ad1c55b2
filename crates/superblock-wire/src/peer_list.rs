//! The list of peers that a network's publisher signs.

use serde::{Deserialize, Serialize};

use crate::{KeyPair, PeerAddress, SigningKey, encode};

/// The size limit of a signed list: about 300 peers.
pub const MAXIMUM_PEER_LIST_BYTES: usize = 50_000;
const SIGNATURE_DOMAIN: &[u8] = b"superblock peer list\0";

/// The peers that replace those of the network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PeerList {
    /// A list replaces those with a lower version. Version 0 stands for no list.
    pub version: u64,
    /// At least one peer.
    pub peers: Vec<PeerAddress>,
}

/// The bytes are not a list of this publisher.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum PeerListError {
    #[error("the peer list has {0} bytes, but the limit is {MAXIMUM_PEER_LIST_BYTES}")]
    TooLarge(usize),
    #[error("the peer list is malformed: {0}")]
    Malformed(String),
    #[error("the peer list has no peer")]
    Empty,
    #[error("the peer list is not signed by the publisher {0}")]
    WrongSignature(SigningKey),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    version: u64,
    peers: Vec<PeerAddress>,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Fields {
    fn parse(bytes: &[u8]) -> Result<Self, PeerListError> {
        if bytes.len() > MAXIMUM_PEER_LIST_BYTES {
            return Err(PeerListError::TooLarge(bytes.len()));
        }
        toml::from_slice(bytes).map_err(|cause| PeerListError::Malformed(cause.message().to_owned()))
    }

    fn to_toml(&self) -> Vec<u8> {
        toml::to_string_pretty(self).expect("strings and an integer always serialize").into_bytes()
    }
}

impl PeerList {
    fn encode_signed_message(&self) -> Vec<u8> {
        [SIGNATURE_DOMAIN, &encode(self)].concat()
    }

    /// Returns the signed list as TOML. The signature covers the values, not their formatting.
    pub fn sign(&self, key_pair: &KeyPair) -> Vec<u8> {
        let signature = key_pair.sign_message(&self.encode_signed_message());
        Fields { version: self.version, peers: self.peers.clone(), signature }.to_toml()
    }

    /// Returns a signed list as [`Self::sign`] wrote it, without what its signature does not cover.
    pub fn normalize(bytes: &[u8]) -> Result<Vec<u8>, PeerListError> {
        Ok(Fields::parse(bytes)?.to_toml())
    }

    /// Returns the list in `bytes` if `publisher` signed it. The caller compares its version.
    pub fn verify(bytes: &[u8], publisher: &SigningKey) -> Result<Self, PeerListError> {
        let Fields { version, peers, signature } = Fields::parse(bytes)?;
        let list = Self { version, peers };
        if list.peers.is_empty() {
            Err(PeerListError::Empty)
        } else if publisher.verify_signature(&list.encode_signed_message(), &signature) {
            Ok(list)
        } else {
            Err(PeerListError::WrongSignature(*publisher))
        }
    }
}
