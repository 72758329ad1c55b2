//! The layouts of released states. They must never change.

use std::collections::BTreeMap;

use serde::Deserialize;
use superblock_chain::{Consensus, Hash, Work};
use superblock_proof::Proof;
use superblock_wire::{PublicKey, SigningKey};

use super::{
    BlockId, FormatError, SendLedger, Sends, SentPayment, SignedList, State, StoredSend,
    fields::{ChainFields, check_network},
};
use crate::{
    peers::FaultRecord,
    sync::{PeerFault, StoredChain},
};

/// The first backoff of version 2. Each multiple of it becomes one day.
const WEEK_SECONDS: u64 = 7 * 24 * 60 * 60;

#[derive(Deserialize)]
pub(super) struct Version1Body {
    genesis_hash: Hash,
    /// The shown work and the proof file.
    chain: Option<(Work, Vec<u8>)>,
    /// No publisher signed these, so they are dropped.
    _learned_peers: Vec<String>,
    /// The key and the Unix time of each wrong reply.
    wrong_replies: Vec<(PublicKey, u64)>,
    _discovery_time: u64,
}

#[derive(Deserialize)]
pub(super) struct Version2Body {
    genesis_hash: Hash,
    chain: Option<ChainFields>,
    peer_records: BTreeMap<PublicKey, Version2PeerRecord>,
    /// The version and the bytes.
    peer_list: Option<(u64, Vec<u8>)>,
    is_udp_blocked: bool,
}

#[derive(Deserialize)]
struct Version2PeerRecord {
    signing_key: Option<SigningKey>,
    wrong_reply_time: Option<u64>,
    list_failure_time: Option<u64>,
    /// Whether the peer was overruled, the Unix time, and the backoff in seconds.
    fault: Option<(bool, u64, u64)>,
}

#[derive(Deserialize)]
pub(super) struct Version3Send {
    payment: SentPayment,
    bytes: Vec<u8>,
    backoff_step: u32,
    attempt_time: u64,
}

#[derive(Deserialize)]
pub(super) struct Version4Ledger {
    entries: Vec<Version4Send>,
    /// This and `_has_lost_ids` only served to guess whether an attempt is the first.
    _evicted_id_filter: Vec<u8>,
    _has_lost_ids: bool,
    state_recovery: Option<String>,
}

#[derive(Deserialize)]
struct Version4Send {
    send: Version3Send,
    unchecked_block: Option<BlockId>,
    /// Set during a first attempt, which cannot remove its send from a converted state.
    _discard_deadline: Option<u64>,
    was_stable: bool,
    is_resend_disabled: bool,
}

impl From<Version3Send> for StoredSend {
    fn from(Version3Send { payment, bytes, backoff_step, attempt_time }: Version3Send) -> Self {
        Self { payment, backoff_step, attempt_time, ..Self::new(payment.id, bytes) }
    }
}

/// Versions 3 and 4 stored a withdrawal as a send without bytes.
fn build_ledger(old_sends: impl Iterator<Item = StoredSend>) -> SendLedger {
    let (withdrawn, entries): (Vec<_>, _) = old_sends.partition(|send| send.bytes.is_empty());
    let withdrawn_ids = withdrawn.iter().map(|send| send.payment.id).collect();
    SendLedger { sends: Sends { entries, withdrawn_ids, ..Sends::default() }, ..SendLedger::default() }
}

/// Version 1 could count forged blocks as shown work, so that is derived from the proof again.
pub(super) fn convert_version_1(body: Version1Body, consensus: &Consensus) -> Result<State, FormatError> {
    check_network(body.genesis_hash, consensus)?;
    let mut state = State::default();
    if let Some((shown_work, proof_file)) = body.chain {
        let chain = StoredChain::new(consensus, Proof::verify_file(consensus, &proof_file)?);
        state.chain = Some(StoredChain { shown_work: chain.shown_work.min(shown_work), ..chain });
    }
    for (key, unix_time) in body.wrong_replies {
        state.peer_memory.record_sync_fault(key, PeerFault::WrongReply, unix_time);
    }
    Ok(state)
}

pub(super) fn convert_version_2(body: Version2Body, consensus: &Consensus) -> Result<State, FormatError> {
    check_network(body.genesis_hash, consensus)?;
    let mut state = State {
        chain: body.chain.map(|fields| fields.verify_chain(consensus)).transpose()?,
        peer_list: body.peer_list.map(|(version, bytes)| SignedList { version, bytes }),
        is_udp_blocked: body.is_udp_blocked,
        ..State::default()
    };
    for (key, old_record) in body.peer_records {
        let record = state.peer_memory.get_record(key);
        (record.signing_key, record.list_failure_time) =
            (old_record.signing_key, old_record.list_failure_time);
        record.sync_fault = old_record.fault.map(|(is_overruled, unix_time, backoff_seconds)| FaultRecord {
            is_silence: !is_overruled,
            unix_time,
            day_count: (backoff_seconds / WEEK_SECONDS).clamp(1, 4) as u8,
        });
        let is_newer = |time: &u64| record.sync_fault.is_none_or(|fault| *time >= fault.unix_time);
        if let Some(unix_time) = old_record.wrong_reply_time.filter(is_newer) {
            state.peer_memory.record_sync_fault(key, PeerFault::WrongReply, unix_time);
        }
    }
    Ok(state)
}

/// Version 3 could keep a status that another chain had proved. So a block counts as proved only if it is a
/// header of the stored proof, and the next sync checks the others.
pub(super) fn convert_version_3(state: &State, old_sends: Vec<Version3Send>) -> SendLedger {
    build_ledger(old_sends.into_iter().map(|old_send| {
        let (payment, mut send) = (old_send.payment, StoredSend::from(old_send));
        let proof = state.chain.as_ref().map(|chain| &chain.proof).filter(|proof| {
            payment.block.is_some_and(|block| {
                proof.find_header(block.height).is_some_and(|header| header.hash == block.hash)
            })
        });
        send.revoke_proof_above(proof.map_or(0, |proof| proof.tip().header.height));
        send.was_stable = payment.is_stable;
        send
    }))
}

pub(super) fn convert_version_4(old: Version4Ledger) -> SendLedger {
    let convert_send = |Version4Send { send, unchecked_block, was_stable, is_resend_disabled, .. }| {
        StoredSend { unchecked_block, was_stable, is_resend_disabled, ..send.into() }
    };
    SendLedger {
        state_recovery: old.state_recovery,
        ..build_ledger(old.entries.into_iter().map(convert_send))
    }
}
