//! The list of peers that a network's publisher signs.
//!
//! A list (format 3) has a `[network]` table, whose signature covers the genesis hash and every other value, and a commitment
//! to its `[roles]` table. So release 0.4.0, which rejects that table, verifies the list without it, and every later release
//! notices if it was removed.
//!
//! Earlier releases have stored two other formats. In place of the commitment, both have a signature of the version and
//! the peers. An *unnamed* list (format 1) has only that, and is never signed, sent or adopted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::Hash;

use crate::{
    KeyPair, PeerAddress, RoleError, Roles, SigningKey, encode,
    text_file::find_line_number,
    toml_text::{TomlError, parse_toml},
};

/// The size limit of a signed list: about 300 peers.
pub const MAXIMUM_PEER_LIST_BYTES: usize = 50_000;
/// The largest integer of TOML.
pub const MAXIMUM_LIST_VERSION: u64 = i64::MAX as u64;
/// Bounds the signature checks for one list.
const MAXIMUM_ROTATION_COUNT: usize = 32;
const UNNAMED_LIST_DOMAIN: &[u8] = b"superblock peer list\0";
const NAMED_LIST_DOMAIN: &[u8] = b"superblock named peer list\0";
/// The first half of a commitment to the roles. No signature begins with it.
const ROLES_MARKER: &[u8; 32] = b"superblock commitment to roles\0\0";
const ROTATION_DOMAIN: &[u8] = b"superblock publisher rotation\0";

/// The peers that replace those of the network file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerList {
    /// A list replaces those with a lower version. Version 0 stands for no list.
    pub version: u64,
    /// At least one peer.
    pub peers: Vec<PeerAddress>,
    /// The monitors and entries.
    pub roles: Roles,
}

/// The bytes are not a list of this publisher and network.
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
    #[error("the peer list has version {0}, expected 1 to {MAXIMUM_LIST_VERSION}")]
    VersionRange(u64),
    #[error("the peer list is not signed by the publisher {0}")]
    WrongSignature(SigningKey),
    #[error("the peer list names no network; sign it again with `superblock peer-list sign --network`")]
    Unnamed,
    #[error(
        "the peer list is for the network with the genesis hash {genesis_hash}, expected {expected_hash}"
    )]
    WrongNetwork { genesis_hash: Hash, expected_hash: Hash },
    #[error("the peer list has {0} key rotations, but the limit is {MAXIMUM_ROTATION_COUNT}")]
    TooManyRotations(usize),
    #[error("the publisher key {0} was retired by a rotation, and cannot be used again")]
    RetiredKey(SigningKey),
    #[error(transparent)]
    Roles(#[from] RoleError),
    #[error("the peer list lacks the monitors and entries that its publisher has signed, or has others")]
    WrongRoles,
}

/// A retired key's signature on the key that follows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRotation {
    previous_publisher: SigningKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkTable {
    genesis_hash: Hash,
    publisher: SigningKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
    /// The oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rotations: Vec<KeyRotation>,
}

/// A well-formed list with its signatures, which only [`Self::verify`] checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedPeerList {
    version: u64,
    peers: Vec<PeerAddress>,
    /// The commitment to `roles`, or an earlier release's signature of the unnamed list.
    #[serde(with = "hex")]
    signature: [u8; 64],
    #[serde(default, skip_serializing_if = "Roles::is_empty")]
    roles: Roles,
    network: Option<NetworkTable>,
}

fn encode_rotation_message(genesis_hash: &Hash, previous_key: &SigningKey, next_key: &SigningKey) -> Vec<u8> {
    [ROTATION_DOMAIN, &encode(&(genesis_hash, previous_key, next_key))].concat()
}

fn encode_unnamed_message(version: u64, peers: &[PeerAddress]) -> Vec<u8> {
    [UNNAMED_LIST_DOMAIN, &encode(&(version, peers))].concat()
}

fn compute_commitment(roles: &Roles) -> [u8; 64] {
    let digest = Sha256::digest(encode(&(&roles.monitors, &roles.entries)));
    let halves = [*ROLES_MARKER, digest.into()];
    halves.as_flattened().try_into().expect("both halves have 32 bytes")
}

fn check_signature(key: &SigningKey, message: &[u8], signature: &[u8; 64]) -> Result<(), PeerListError> {
    key.verify_signature(message, signature).then_some(()).ok_or(PeerListError::WrongSignature(*key))
}

impl KeyRotation {
    /// Makes `next_key` the successor of `previous_key_pair` on the network with `genesis_hash`.
    pub fn sign(genesis_hash: &Hash, previous_key_pair: &KeyPair, next_key: &SigningKey) -> Self {
        let previous_publisher = previous_key_pair.signing_key();
        let message = encode_rotation_message(genesis_hash, &previous_publisher, next_key);
        Self { previous_publisher, signature: previous_key_pair.sign_message(&message) }
    }
}

impl PeerList {
    /// Returns a list without monitors and entries.
    pub fn new(version: u64, peers: Vec<PeerAddress>) -> Self {
        Self { version, peers, roles: Roles::default() }
    }

    /// Returns the list of a publisher whose key has no predecessor.
    pub fn sign(self, genesis_hash: Hash, key_pair: &KeyPair) -> Result<SignedPeerList, PeerListError> {
        self.sign_with_rotations(genesis_hash, key_pair, Vec::new())
    }

    /// Returns the list of `key_pair`, to which `rotations` lead.
    pub fn sign_with_rotations(
        self,
        genesis_hash: Hash,
        key_pair: &KeyPair,
        rotations: Vec<KeyRotation>,
    ) -> Result<SignedPeerList, PeerListError> {
        let (Self { version, peers, roles }, publisher) = (self, key_pair.signing_key());
        let signature = compute_commitment(&roles);
        let mut list = SignedPeerList { version, peers, signature, roles, network: None };
        let table = NetworkTable { genesis_hash, publisher, signature: [0; 64], rotations };
        let signature = key_pair.sign_message(&list.encode_named_message(&table));
        list.network = Some(NetworkTable { signature, ..table });
        list.check_values()?;
        SignedPeerList::parse(&list.to_toml())
    }
}

impl SignedPeerList {
    /// Parses a named or an unnamed list.
    pub fn parse(bytes: &[u8]) -> Result<Self, PeerListError> {
        if bytes.len() > MAXIMUM_PEER_LIST_BYTES {
            return Err(PeerListError::TooLarge(bytes.len()));
        }
        let text = str::from_utf8(bytes).map_err(|cause| PeerListError::Malformed(cause.to_string()))?;
        let list: Self = parse_toml(text).map_err(|TomlError { offset, message }| {
            let line = (offset > 0).then(|| format!("line {}: ", find_line_number(bytes, offset)));
            PeerListError::Malformed(line.unwrap_or_default() + &message)
        })?;
        list.check_values().map(|()| list)
    }

    fn check_values(&self) -> Result<(), PeerListError> {
        let mut keys = BTreeSet::new();
        if self.peers.is_empty() {
            Err(PeerListError::Empty)
        } else if !(1..=MAXIMUM_LIST_VERSION).contains(&self.version) {
            Err(PeerListError::VersionRange(self.version))
        } else if self.rotations().len() > MAXIMUM_ROTATION_COUNT {
            Err(PeerListError::TooManyRotations(self.rotations().len()))
        } else if !self.roles.is_empty() && self.signature != compute_commitment(&self.roles) {
            Err(PeerListError::WrongRoles)
        } else if let Some(key) = self.list_publishers().into_iter().find(|key| !keys.insert(*key)) {
            // Its first rotation would make its retired successor valid again.
            Err(PeerListError::RetiredKey(key))
        } else {
            Ok(self.roles.check(&self.peers)?)
        }
    }

    /// Returns the list's file. The signatures cover the values, not their formatting or comments.
    pub fn to_toml(&self) -> Vec<u8> {
        toml::to_string_pretty(self).expect("the version fits TOML's integers").into_bytes()
    }

    /// Returns the form that release 0.4.0 reads.
    pub fn remove_roles(&self) -> Self {
        Self { roles: Roles::default(), ..self.clone() }
    }

    /// Returns whether its publisher has stated the roles. Otherwise a release that knew none has signed it.
    pub fn has_role_commitment(&self) -> bool {
        self.signature.starts_with(ROLES_MARKER)
    }

    /// Returns whether it is the result of [`Self::remove_roles`] for a list that has some. A node of release 0.5 has the whole list.
    pub fn lacks_roles(&self) -> bool {
        self.has_role_commitment()
            && self.roles.is_empty()
            && self.signature != compute_commitment(&self.roles)
    }

    /// Returns whether its roles are the publisher's, also if there are none.
    pub fn states_roles(&self) -> bool {
        self.has_role_commitment() && !self.lacks_roles()
    }

    /// Returns the stated version.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the stated signer, or `None` for an unnamed list.
    pub fn publisher(&self) -> Option<SigningKey> {
        self.network.as_ref().map(|table| table.publisher)
    }

    /// Returns the rotations that lead to [`Self::publisher`], the oldest first.
    pub fn rotations(&self) -> &[KeyRotation] {
        self.network.as_ref().map_or(&[], |table| &table.rotations)
    }

    /// Returns the retired keys, the oldest first, and then [`Self::publisher`].
    pub fn list_publishers(&self) -> Vec<SigningKey> {
        self.rotations().iter().map(|rotation| rotation.previous_publisher).chain(self.publisher()).collect()
    }

    fn encode_named_message(&self, table: &NetworkTable) -> Vec<u8> {
        let values = encode(&(table.genesis_hash, self.version, &self.peers));
        let mut parts = vec![NAMED_LIST_DOMAIN, &values, &self.signature, &table.publisher.0];
        for rotation in &table.rotations {
            parts.extend([&rotation.previous_publisher.0[..], &rotation.signature]);
        }
        parts.concat()
    }

    fn to_list(&self) -> PeerList {
        PeerList { version: self.version, peers: self.peers.clone(), roles: self.roles.clone() }
    }

    /// Returns the peers if the list names `genesis_hash`, and `publisher` or a successor of it has signed.
    ///
    /// The caller compares the version. Once it adopts the list, it must verify later ones with
    /// [`Self::publisher`], so that retired keys can sign nothing.
    pub fn verify(&self, genesis_hash: &Hash, publisher: &SigningKey) -> Result<PeerList, PeerListError> {
        let list = self.verify_named_list(genesis_hash, publisher)?;
        (!self.lacks_roles()).then_some(list).ok_or(PeerListError::WrongRoles)
    }

    fn verify_named_list(
        &self,
        genesis_hash: &Hash,
        publisher: &SigningKey,
    ) -> Result<PeerList, PeerListError> {
        let table = self.network.as_ref().ok_or(PeerListError::Unnamed)?;
        if table.genesis_hash != *genesis_hash {
            return Err(PeerListError::WrongNetwork {
                genesis_hash: table.genesis_hash,
                expected_hash: *genesis_hash,
            });
        }
        let keys = self.list_publishers();
        if !keys.contains(publisher) {
            return Err(PeerListError::WrongSignature(*publisher));
        }
        check_signature(&table.publisher, &self.encode_named_message(table), &table.signature)?;
        for (KeyRotation { previous_publisher, signature }, next_key) in
            table.rotations.iter().zip(&keys[1..])
        {
            let message = encode_rotation_message(genesis_hash, previous_publisher, next_key);
            check_signature(previous_publisher, &message, signature)?;
        }
        Ok(self.to_list())
    }

    /// Like [`Self::verify`], but also accepts what earlier releases have stored: an unnamed list, which can be of any network
    /// of `publisher`, and one that [lacks its roles](Self::lacks_roles). A wallet must not use it for a list from a peer.
    pub fn verify_any_format(
        &self,
        genesis_hash: &Hash,
        publisher: &SigningKey,
    ) -> Result<PeerList, PeerListError> {
        if self.network.is_some() {
            return self.verify_named_list(genesis_hash, publisher);
        }
        check_signature(publisher, &encode_unnamed_message(self.version, &self.peers), &self.signature)?;
        Ok(self.to_list())
    }
}
