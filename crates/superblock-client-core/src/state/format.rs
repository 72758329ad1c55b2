//! The stored bytes.
//!
//! Every version has the same envelope: `SBWS`, a version byte, the body, and the SHA-256 hash of
//! all preceding bytes. The body begins with the network's genesis hash. The checksum tells a newer version, which is
//! refused, from corrupt bytes, which are replaced.
//!
//! The send index has the envelope too, with `SBWI`.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::{Consensus, Hash};
use superblock_wire::{decode, encode};

use super::{
    SendLedger, Sends, SignedList, State, StoredSend,
    fields::{ChainFields, FormatError, check_network},
    migration::{convert_version_1, convert_version_2, convert_version_3, convert_version_4},
    removal::Removal,
};
use crate::peers::PeerMemory;

const MAGIC: &[u8] = b"SBWS";
const INDEX_MAGIC: &[u8] = b"SBWI";
const INDEX_VERSION: u8 = 1;
/// That of a lock file whose state has held a send.
pub const LOCK_FILE_TAG: u8 = 2;
/// The version that this release writes. It reads all earlier ones.
pub const FORMAT_VERSION: u8 = 5;

/// Versions 3 to 5 differ only in their `remainder`.
#[derive(Serialize, Deserialize)]
struct Body<L> {
    genesis_hash: Hash,
    chain: Option<ChainFields>,
    peer_memory: PeerMemory,
    peer_list: Option<SignedList>,
    is_udp_blocked: bool,
    remainder: L,
}

pub(super) fn encode_state(state: &State, ledger: &SendLedger, consensus: &Consensus) -> Vec<u8> {
    let Sends { entries, withdrawn_ids, removal_count, removals } = &ledger.sends;
    // Release 0.5.0 evicts the first withdrawals of a full list.
    let withdrawn_ids = Vec::from_iter(removals.iter().map(|removal| &removal.0).chain(withdrawn_ids));
    let body = Body {
        genesis_hash: consensus.genesis().hash,
        chain: state.chain.as_ref().map(ChainFields::new),
        peer_memory: state.peer_memory.clone(),
        peer_list: state.peer_list.clone(),
        is_udp_blocked: state.is_udp_blocked,
        remainder: (
            (entries, withdrawn_ids, removal_count),
            ledger.tip_notice,
            &ledger.state_recovery,
            &state.peer_memory.excluded_keys,
            state.prefers_websocket,
        ),
    };
    wrap_body(MAGIC, FORMAT_VERSION, &encode(&body))
}

fn wrap_body(magic: &[u8], version: u8, body: &[u8]) -> Vec<u8> {
    let content = [magic, &[version], body].concat();
    [&content[..], &Sha256::digest(&content)].concat()
}

/// Returns the version and the body, if `bytes` have a valid envelope with `magic`.
fn unwrap_body<'a>(magic: &[u8], bytes: &'a [u8]) -> Option<(&'a u8, &'a [u8])> {
    let (content, hash) = bytes.split_last_chunk::<32>()?;
    content.strip_prefix(magic).filter(|_| Sha256::digest(content)[..] == hash[..])?.split_first()
}

/// Returns the send index: the ids of `sends`, which a second byte string keeps so that they outlast a loss of the state.
pub(super) fn encode_index(sends: &Sends, consensus: &Consensus) -> Vec<u8> {
    let send_ids = Vec::from_iter(sends.iter().map(|send| send.payment.id));
    let body = (consensus.genesis().hash, send_ids, &sends.withdrawn_ids, sends.removal_count);
    wrap_body(INDEX_MAGIC, INDEX_VERSION, &encode(&body))
}

/// Returns sends without their bytes, or `None` if `bytes` are no send index of this network.
pub(super) fn decode_index(bytes: &[u8], consensus: &Consensus) -> Option<Sends> {
    let (&INDEX_VERSION, body) = unwrap_body(INDEX_MAGIC, bytes)? else { return None };
    let (genesis_hash, send_ids, withdrawn_ids, removal_count): (_, Vec<_>, _, _) = decode(body).ok()?;
    check_network(genesis_hash, consensus).ok()?;
    let entries = send_ids.into_iter().map(|id| StoredSend::new(id, Vec::new())).collect();
    Some(Sends { entries, withdrawn_ids, removal_count, removals: Vec::new() })
}

/// Returns the newest send and the withdrawals that the lock file of release 0.4.0 records, if `state_bytes` are missing
/// or corrupt, or are an earlier write of that release.
///
/// `lock_bytes` are a tag, two stamps that begin with the end of the last written states, the send's id, and the withdrawn ids.
pub(super) fn decode_lock_file(lock_bytes: &[u8], state_bytes: Option<&[u8]>) -> Option<Sends> {
    let ([stamps @ .., send_id], withdrawn_ids) =
        lock_bytes.strip_prefix(&[LOCK_FILE_TAG])?.as_chunks::<32>().0.split_first_chunk::<3>()?;
    let is_restored = |bytes: &[u8]| {
        bytes.get(MAGIC.len()) == Some(&4) && stamps.iter().all(|stamp| !bytes.ends_with(&stamp[..8]))
    };
    let send_id = Some(Hash(*send_id)).filter(|id| *id != Hash::ZERO);
    state_bytes.filter(|bytes| unwrap_body(MAGIC, bytes).is_some()).is_none_or(is_restored).then(|| Sends {
        entries: send_id.into_iter().map(|id| StoredSend::new(id, Vec::new())).collect(),
        withdrawn_ids: withdrawn_ids.iter().copied().map(Hash).collect(),
        ..Sends::default()
    })
}

pub(super) fn decode_state(bytes: &[u8], consensus: &Consensus) -> Result<(State, SendLedger), FormatError> {
    let (state, mut ledger) = match unwrap_body(MAGIC, bytes) {
        None => Err(FormatError::Corrupt(format!("its {} bytes have no valid checksum", bytes.len()))),
        Some((1, body)) => Ok((convert_version_1(decode(body)?, consensus)?, SendLedger::default())),
        Some((2, body)) => Ok((convert_version_2(decode(body)?, consensus)?, SendLedger::default())),
        Some((3, body)) => convert_body(decode(body)?, consensus, |state, old| convert_version_3(state, old)),
        Some((4, body)) => convert_body(decode(body)?, consensus, |_, old| convert_version_4(old)),
        Some((&FORMAT_VERSION, body)) => convert_body(decode(body)?, consensus, |state, fields| {
            let (sends, tip_notice, state_recovery, excluded_keys, prefers_websocket) = fields;
            (state.peer_memory.excluded_keys, state.prefers_websocket) = (excluded_keys, prefers_websocket);
            SendLedger { chain: None, sends: separate_removals(sends), tip_notice, state_recovery }
        }),
        Some((&version, _)) => Err(FormatError::Version(version)),
    }?;
    ledger.chain.clone_from(&state.chain);
    // Versions 3 and 4 could ignore the count.
    for send in ledger.sends.iter_mut() {
        send.payment.is_stable &= send.payment.confirmation_count >= Some(consensus.suffix_length());
    }
    Ok((state, ledger))
}

fn separate_removals(mut sends: Sends) -> Sends {
    sends.removals = sends.withdrawn_ids.extract_if(.., |id| Removal::has_marker(id)).map(Removal).collect();
    sends
}

/// Returns whether `corrupt_bytes` are a damaged copy of `valid_bytes`, and not of a later write.
pub(super) fn is_same_version(valid_bytes: &[u8], corrupt_bytes: &[u8]) -> bool {
    let parts = valid_bytes.split_last_chunk::<32>().zip(corrupt_bytes.split_last_chunk::<32>());
    parts.is_some_and(|((content, hash), (other_content, other_hash))| {
        content == other_content || hash == other_hash
    })
}

fn convert_body<L>(
    body: Body<L>,
    consensus: &Consensus,
    convert_ledger: impl FnOnce(&mut State, L) -> SendLedger,
) -> Result<(State, SendLedger), FormatError> {
    let Body { genesis_hash, chain, peer_memory, peer_list, is_udp_blocked, remainder } = body;
    check_network(genesis_hash, consensus)?;
    let chain = chain.map(|fields| fields.verify_chain(consensus)).transpose()?;
    let mut state = State { chain, peer_memory, peer_list, is_udp_blocked, prefers_websocket: false };
    let ledger = convert_ledger(&mut state, remainder);
    Ok((state, ledger))
}
