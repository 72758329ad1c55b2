//! The client's state machine with one honest peer, and three peers that the input controls.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::LazyLock,
    time::Duration,
};

use superblock_client_core::sync::{
    Action, Candidate, ConnectionId, Input, StateMachine, StoredChain, SyncMachine, SyncOptions, Transport,
};
use superblock_responder::{DatagramResponder, StreamResponder};
use superblock_wire::KeyPair;

use crate::fixture::{CONSENSUS, HONEST, RIVALS};

const PEER_COUNT: usize = 4;
const STEP_LIMIT: usize = 100_000;

/// A message on a connection, or a datagram.
#[derive(Clone)]
struct Delivery {
    peer: usize,
    connection: Option<ConnectionId>,
    bytes: Vec<u8>,
}

/// Every sync ends, and none adopts less work than the honest peer's, except its ancestor at most k deep.
///
/// The first bytes select the honest peer, the transport, the stored chain and each other peer's
/// chain. The rest are consumed as each delivery is due. They alter, replace, delay or drop a
/// hostile peer's message, and any datagram.
pub fn check_sync(bytes: &[u8]) {
    static KEY_PAIRS: LazyLock<[KeyPair; PEER_COUNT]> =
        LazyLock::new(|| std::array::from_fn(|peer| KeyPair::from_private_key([peer as u8; 32])));
    let mut input = bytes.iter().copied();
    let mut take_byte = || input.next().unwrap_or(0);
    let first_byte = usize::from(take_byte());
    let honest_index = first_byte % PEER_COUNT;
    let transport = [Transport::Datagrams, Transport::Streams][first_byte / PEER_COUNT % 2];
    let stored = RIVALS
        .get(usize::from(take_byte() % 8))
        .map(|rival| StoredChain::new(&CONSENSUS, rival.proof().clone()));
    let select_prover = |byte: u8| RIVALS.get(usize::from(byte % 6)).unwrap_or(&HONEST);
    let mut provers = [(); PEER_COUNT].map(|()| select_prover(take_byte()));
    provers[honest_index] = &HONEST;

    let candidates = KEY_PAIRS.iter().map(|key_pair| Candidate {
        key: key_pair.public_key(),
        signing_key: Some(key_pair.signing_key()),
        replica_count: 1,
        is_remembered: false,
    });
    let (options, unix_time) =
        (SyncOptions { transport, ..SyncOptions::default() }, HONEST.proof().tip().header.timestamp);
    let mut machine = SyncMachine::new(
        CONSENSUS.clone(),
        options,
        Vec::from_iter(candidates).into(),
        stored,
        unix_time,
        [0; 32],
        Default::default(),
    );
    let (mut now, mut deliveries, mut delayed_deliveries) =
        (Duration::ZERO, VecDeque::new(), VecDeque::new());
    let mut responders = BTreeMap::new();
    for _ in 0..STEP_LIMIT {
        while let Some(action) = machine.poll_action() {
            let (peer, connection, messages) = match action {
                Action::SendDatagram { endpoint, datagram } => {
                    let responder = DatagramResponder::new(
                        CONSENSUS.genesis().hash,
                        KEY_PAIRS[endpoint.peer].clone(),
                        [0; 16],
                    );
                    let address = ([127, 0, 0, 1], 1).into();
                    (
                        endpoint.peer,
                        None,
                        responder.respond_to_datagram(provers[endpoint.peer], now, address, &datagram),
                    )
                }
                Action::Send { connection, request } => {
                    let peer = connection.endpoint.peer;
                    let responder = responders
                        .entry((peer, connection.serial))
                        .or_insert_with(|| StreamResponder::new(KEY_PAIRS[peer].clone()));
                    let messages = responder.respond(provers[peer], &request);
                    assert!(messages.is_ok() || peer != honest_index, "{messages:?}");
                    (peer, Some(connection), messages.unwrap_or_default())
                }
                Action::Connect { .. } | Action::Close { .. } => continue,
            };
            deliveries.extend(messages.into_iter().map(|bytes| Delivery { peer, connection, bytes }));
        }
        if let Some(outcome) = machine.poll_outcome() {
            let Ok(tip) = outcome.result.as_ref().map(|chain| chain.tip()) else { return };
            let is_recent_ancestor = HONEST.proof().contains_block(&tip)
                && tip.height >= CONSENSUS.get_stable_height(HONEST.tip().height);
            assert!(tip.work >= HONEST.tip().work || is_recent_ancestor, "{tip:?}: {:?}", outcome.peers);
            return;
        }
        let Some(mut delivery) = deliveries.pop_front() else {
            now = now.max(machine.poll_timeout());
            machine.handle_input(now, Input::Timeout);
            deliveries.append(&mut delayed_deliveries);
            continue;
        };
        let (peer, connection, mut is_disconnected) = (delivery.peer, delivery.connection, false);
        let bytes = &mut delivery.bytes;
        match if peer == honest_index && connection.is_some() { 0 } else { take_byte() % 16 } {
            1 => continue,
            2 => is_disconnected = true,
            3 => {
                delayed_deliveries.push_back(delivery);
                continue;
            }
            4 if peer != honest_index => provers[peer] = select_prover(take_byte()),
            5 => deliveries.push_back(Delivery { peer, connection, bytes: bytes.clone() }),
            6 => *bytes = (0..take_byte()).map(|_| take_byte()).collect(),
            operation @ 7..=10 => {
                let start = usize::from(u16::from_le_bytes([take_byte(), take_byte()])).min(bytes.len());
                let end = bytes.len().min(start + usize::from(operation - 7));
                bytes.splice(start..end, (0..take_byte() % 20).map(|_| take_byte()));
            }
            _ => {}
        }
        let input = match connection {
            None => Input::Datagram(&delivery.bytes),
            Some(connection)
                if is_disconnected || delivery.bytes.len() > machine.get_read_limit(connection) =>
            {
                Input::Disconnect {
                    connection,
                    failure: superblock_client_core::sync::ConnectionFailure::Reset,
                    cause: String::new(),
                }
            }
            Some(connection) => {
                machine.handle_input(
                    now,
                    Input::Bytes { connection: Some(connection), byte_count: delivery.bytes.len() },
                );
                Input::Message(connection, &delivery.bytes)
            }
        };
        machine.handle_input(now, input);
    }
    panic!("the sync has no outcome after {STEP_LIMIT} steps, at {now:?}");
}
