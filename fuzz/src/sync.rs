//! The client's state machine with one honest peer, and three peers that the input controls.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use superblock_client::decision::{Action, StoredChain, SyncMachine, SyncOptions};
use superblock_wire::{Request, decode, respond};

use crate::fixture::{CONSENSUS, HONEST, RIVALS};

const PEER_COUNT: usize = 4;
const STEP_LIMIT: usize = 100_000;

/// Every sync ends, and none adopts less work than the honest peer's.
///
/// The first bytes select the honest peer, the early peer, the stored chain and each other peer's chain. The rest
/// are consumed as each response is due. They make a first claim a datagram, and alter, replace, delay
/// or drop a hostile response.
pub fn check_sync(bytes: &[u8]) {
    let mut input = bytes.iter().copied();
    let mut take_byte = || input.next().unwrap_or(0);
    let first_byte = usize::from(take_byte());
    let honest_index = first_byte % PEER_COUNT;
    let early_peer = (first_byte / PEER_COUNT).checked_sub(1).map(|index| index % PEER_COUNT);
    let stored = RIVALS
        .get(usize::from(take_byte() % 8))
        .map(|rival| StoredChain { proof: rival.proof().clone(), shown_work: rival.tip().work });
    let select_prover = |byte: u8| RIVALS.get(usize::from(byte % 6)).unwrap_or(&HONEST);
    let mut provers = [(); PEER_COUNT].map(|()| select_prover(take_byte()));
    provers[honest_index] = &HONEST;

    let options = SyncOptions { early_peer, ..SyncOptions::default() };
    let unix_time = HONEST.proof().tip().header.timestamp;
    // The connections whose next message can be a datagram.
    let mut datagram_connections = BTreeSet::new();
    let mut machine = SyncMachine::new(CONSENSUS.clone(), options, PEER_COUNT, stored, unix_time, [0; 32]);
    let (mut now, mut responses, mut delayed_responses) = (Duration::ZERO, VecDeque::new(), VecDeque::new());
    for _ in 0..STEP_LIMIT {
        while let Some(action) = machine.poll_action() {
            if let Action::Connect { connection, request, .. } | Action::Send { connection, request } = action
            {
                let request = decode(&request).unwrap();
                if early_peer.is_some() && connection.generation == 1 && request == Request::Claim {
                    datagram_connections.insert(connection);
                }
                let messages = respond(provers[connection.peer], true, &request);
                assert!(messages.is_ok() || connection.peer != honest_index, "{messages:?}");
                responses.extend(messages.into_iter().flatten().map(|message| (connection, message)));
            }
        }
        if let Some(outcome) = machine.poll_outcome() {
            assert!(outcome.result.iter().all(|chain| chain.tip.work >= HONEST.tip().work), "{outcome:?}");
            return;
        }
        let Some((connection, mut message)) = responses.pop_front() else {
            now = now.max(machine.poll_timeout());
            machine.handle_timeout(now);
            responses.append(&mut delayed_responses);
            continue;
        };
        match if connection.peer == honest_index { 0 } else { take_byte() % 16 } {
            1 => continue,
            2 => machine.handle_disconnect(now, connection),
            3 => {
                delayed_responses.push_back((connection, message));
                continue;
            }
            4 => provers[connection.peer] = select_prover(take_byte()),
            5 => responses.push_back((connection, message.clone())),
            6 => message = (0..take_byte()).map(|_| take_byte()).collect(),
            operation @ 7..=10 => {
                let start = usize::from(u16::from_le_bytes([take_byte(), take_byte()])).min(message.len());
                let end = message.len().min(start + usize::from(operation - 7));
                message.splice(start..end, (0..take_byte() % 20).map(|_| take_byte()));
            }
            _ => {}
        }
        machine.handle_bytes(now, message.len());
        if datagram_connections.remove(&connection) && take_byte() % 4 < 3 {
            machine.handle_datagram(now, connection, &message);
        } else if message.len() > machine.get_read_limit(connection) {
            machine.handle_oversized_message(now, connection);
        } else {
            machine.handle_message(now, connection, &message);
        }
    }
    panic!("the sync has no outcome after {STEP_LIMIT} steps, at {now:?}");
}
