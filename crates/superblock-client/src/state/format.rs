//! The state file's bytes.
//!
//! Every version has the same envelope: `SBWS`, a version byte, the body, and the SHA-256 hash of
//! all preceding bytes. The checksum tells a newer file, which is refused, from a corrupt one, which
//! is replaced.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::{BlockReference, Consensus, Hash, Work};
use superblock_proof::Proof;
use superblock_wire::{PublicKey, decode, encode};

use super::{SignedList, State};
use crate::{
    peers::PeerMemory,
    sync::{RememberedAudit, StoredChain},
};

const MAGIC: &[u8] = b"SBWS";
pub(super) const FORMAT_VERSION: u8 = 2;

pub(super) enum FormatError {
    Corrupt(String),
    Version(u8),
    /// With the file's genesis hash.
    Network(Hash),
}

impl<E: std::error::Error> From<E> for FormatError {
    fn from(cause: E) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

#[derive(Serialize, Deserialize)]
struct Body {
    genesis_hash: Hash,
    chain: Option<ChainFields>,
    peer_memory: PeerMemory,
    peer_list: Option<SignedList>,
    is_udp_blocked: bool,
}

#[derive(Serialize, Deserialize)]
struct ChainFields {
    proof_file: Vec<u8>,
    shown_work: Work,
    reference_difficulty: Work,
    /// The anchor and the work.
    audit: Option<(BlockReference, Work)>,
}

#[derive(Deserialize)]
struct Version1Body {
    genesis_hash: Hash,
    /// The shown work and the proof file.
    chain: Option<(Work, Vec<u8>)>,
    /// No publisher signed these, so they are dropped.
    _learned_peers: Vec<String>,
    /// The key and the Unix time of each wrong reply.
    wrong_replies: Vec<(PublicKey, u64)>,
    _discovery_time: u64,
}

pub(super) fn encode_state(state: &State, consensus: &Consensus) -> Vec<u8> {
    let chain = state.chain.as_ref().map(|chain| ChainFields {
        proof_file: chain.proof.encode_file(),
        shown_work: chain.shown_work,
        reference_difficulty: chain.reference_difficulty,
        audit: chain.audit.as_ref().map(|audit| (audit.anchor, audit.work)),
    });
    let body = Body {
        genesis_hash: consensus.genesis().hash,
        chain,
        peer_memory: state.peer_memory.clone(),
        peer_list: state.peer_list.clone(),
        is_udp_blocked: state.is_udp_blocked,
    };
    let content = [MAGIC, &[FORMAT_VERSION], &encode(&body)].concat();
    [&content[..], &Sha256::digest(&content)].concat()
}

pub(super) fn decode_state(bytes: &[u8], consensus: &Consensus) -> Result<State, FormatError> {
    let content =
        bytes.split_last_chunk::<32>().filter(|(content, hash)| Sha256::digest(content)[..] == hash[..]);
    match content.and_then(|(content, _)| content.strip_prefix(MAGIC)?.split_first()) {
        None => Err(FormatError::Corrupt(format!("its {} bytes have no valid checksum", bytes.len()))),
        Some((1, body)) => convert_version_1(decode(body)?, consensus),
        Some((&FORMAT_VERSION, body)) => convert_body(decode(body)?, consensus),
        Some((&version, _)) => Err(FormatError::Version(version)),
    }
}

fn check_network(genesis_hash: Hash, consensus: &Consensus) -> Result<(), FormatError> {
    if genesis_hash == consensus.genesis().hash { Ok(()) } else { Err(FormatError::Network(genesis_hash)) }
}

fn convert_body(body: Body, consensus: &Consensus) -> Result<State, FormatError> {
    let Body { genesis_hash, chain, peer_memory, peer_list, is_udp_blocked } = body;
    check_network(genesis_hash, consensus)?;
    let chain = chain.map(|ChainFields { proof_file, shown_work, reference_difficulty, audit }| {
        let audit = audit.map(|(anchor, work)| RememberedAudit { anchor, work });
        Proof::verify_file(consensus, &proof_file).map(|proof| StoredChain {
            proof,
            shown_work,
            reference_difficulty,
            audit,
        })
    });
    Ok(State { chain: chain.transpose()?, peer_memory, peer_list, is_udp_blocked })
}

/// Version 1 could count forged blocks as shown work, so that is derived from the proof again.
fn convert_version_1(body: Version1Body, consensus: &Consensus) -> Result<State, FormatError> {
    check_network(body.genesis_hash, consensus)?;
    let mut state = State::default();
    if let Some((shown_work, proof_file)) = body.chain {
        let chain = StoredChain::new(consensus, Proof::verify_file(consensus, &proof_file)?);
        state.chain = Some(StoredChain { shown_work: chain.shown_work.min(shown_work), ..chain });
    }
    for (key, unix_time) in body.wrong_replies {
        state.peer_memory.record_wrong_reply(key, unix_time);
    }
    Ok(state)
}
