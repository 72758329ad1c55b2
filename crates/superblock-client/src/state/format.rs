//! The state file's bytes.
//!
//! Every version has the same envelope: `SBWS`, a version byte, the body, and the SHA-256 hash of
//! all preceding bytes. The checksum tells a newer file, which is refused, from a corrupt one, which
//! is replaced.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::{Consensus, Hash};
use superblock_client_core::peers::PeerMemory;
use superblock_wire::{decode, encode};

use super::{
    Sends, SignedList, State,
    chain_fields::{ChainFields, FormatError, check_network},
    migration::{convert_version_1, convert_version_2, convert_version_3},
};

const MAGIC: &[u8] = b"SBWS";
pub(super) const FORMAT_VERSION: u8 = 4;

/// Version 3 differs only in its `sends`.
#[derive(Serialize, Deserialize)]
struct Body<S> {
    genesis_hash: Hash,
    chain: Option<ChainFields>,
    peer_memory: PeerMemory,
    peer_list: Option<SignedList>,
    is_udp_blocked: bool,
    sends: S,
}

pub(super) fn encode_state(state: &State, sends: &Sends, consensus: &Consensus) -> Vec<u8> {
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
        sends,
    };
    let content = [MAGIC, &[FORMAT_VERSION], &encode(&body)].concat();
    [&content[..], &Sha256::digest(&content)].concat()
}

pub(super) fn decode_state(bytes: &[u8], consensus: &Consensus) -> Result<(State, Sends), FormatError> {
    let content =
        bytes.split_last_chunk::<32>().filter(|(content, hash)| Sha256::digest(content)[..] == hash[..]);
    let (state, mut sends) = match content.and_then(|(content, _)| content.strip_prefix(MAGIC)?.split_first())
    {
        None => Err(FormatError::Corrupt(format!("its {} bytes have no valid checksum", bytes.len()))),
        Some((1, body)) => Ok((convert_version_1(decode(body)?, consensus)?, Sends::with_lost_ids())),
        Some((2, body)) => Ok((convert_version_2(decode(body)?, consensus)?, Sends::with_lost_ids())),
        Some((3, body)) => convert_body(decode(body)?, consensus).map(convert_version_3),
        Some((&FORMAT_VERSION, body)) => convert_body(decode(body)?, consensus),
        Some((&version, _)) => Err(FormatError::Version(version)),
    }?;
    // Earlier builds ignored the count.
    for send in sends.iter_mut() {
        send.payment.is_stable &= send.payment.confirmation_count >= Some(consensus.suffix_length());
    }
    Ok((state, sends))
}

/// Returns whether `corrupt_bytes` are a damaged copy of `valid_bytes`, and not of a later write.
pub(super) fn is_same_version(valid_bytes: &[u8], corrupt_bytes: &[u8]) -> bool {
    let parts = valid_bytes.split_last_chunk::<32>().zip(corrupt_bytes.split_last_chunk::<32>());
    parts.is_some_and(|((content, hash), (other_content, other_hash))| {
        content == other_content || hash == other_hash
    })
}

fn convert_body<S>(body: Body<S>, consensus: &Consensus) -> Result<(State, S), FormatError> {
    let Body { genesis_hash, chain, peer_memory, peer_list, is_udp_blocked, sends } = body;
    check_network(genesis_hash, consensus)?;
    let chain = chain.map(|fields| fields.verify_chain(consensus)).transpose()?;
    Ok((State { chain, peer_memory, peer_list, is_udp_blocked }, sends))
}
