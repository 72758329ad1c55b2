//! Someone on the path forges datagrams. That never blames a peer, refutes a tip or spends a budget.

use std::sync::{Arc, OnceLock};

use superblock_client_core::sync::PeerOutcome;
use superblock_proof::Prover;
use superblock_responder::encode_update;
use superblock_simulator::{DatagramService, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::{Action, Fault, RelayFault, Strategy},
    chains::build_false_claim,
};
use superblock_wire::{
    KeyPair,
    datagram::{Chunk, DatagramReply, DatagramRequest, MAXIMUM_UPDATE_LENGTH, SignedClaim},
};

use crate::{
    datagrams::setup::{run_both_clients, set_up_both_clients},
    fixture::*,
};

/// Returns an honest peer each of whose replies is replaced by the result of `forge`.
fn forge_replies(
    forge: impl Fn(&DatagramRequest, DatagramReply) -> Vec<DatagramReply> + Send + Sync + 'static,
) -> SimulatedPeer {
    SimulatedPeer::from_prover(&HONEST).alter_datagrams(move |_, request, actions| {
        let replies = actions.iter().filter_map(|action| DatagramReply::decode(action.get_message()?));
        replies.flat_map(|reply| forge(request, reply)).map(|reply| Action::Send(reply.encode())).collect()
    })
}

/// Returns an honest peer whose stripes and chunks are changed by `forge`, which gets the rounded height.
fn forge_chunks(forge: impl Fn(&mut Chunk, u64) + Send + Sync + 'static) -> SimulatedPeer {
    forge_replies(move |request, mut reply| {
        if let DatagramReply::Claim { stripe: Some(chunk), .. } | DatagramReply::Data { chunk, .. } =
            &mut reply
            && let DatagramRequest::Claim { stripe: Some(range), .. } | DatagramRequest::Data { range, .. } =
                request
        {
            forge(chunk, range.rounded_height);
        }
        vec![reply]
    })
}

/// Returns an honest peer whose proof data is that of `other`.
fn substitute_update(other: Arc<Prover>) -> SimulatedPeer {
    forge_chunks(move |chunk, rounded_height| {
        let update = encode_update(&other, rounded_height).unwrap();
        let start = update.len().min(chunk.offset as usize);
        let bytes = update[start..update.len().min(start + chunk.bytes.len())].to_vec();
        *chunk = Chunk { body_length: update.len() as u32, offset: start as u32, bytes };
    })
}

/// Syncs with `peer` as the only honest one and as all eight. It must cost no more headers than an
/// honest peer whose datagrams, or their data, are lost.
#[track_caller]
fn assert_harmless(peer: &SimulatedPeer) {
    let run_syncs = |peer: &SimulatedPeer| {
        [oppose_peer(peer.clone(), 7), vec![peer.clone(); 8]].map(run_both_clients).concat()
    };
    let honest = SimulatedPeer::from_prover(&HONEST);
    let without_datagrams =
        run_syncs(&SimulatedPeer { datagrams: DatagramService::Dropped, ..honest.clone() });
    let without_data = run_syncs(&honest.withhold_datagram_data());
    for (index, record) in run_syncs(peer).iter().enumerate() {
        assert_adopts_honest_tip(record);
        assert_eq!(list_outcomes(record), list_outcomes(&without_data[index]));
        let limit =
            without_data[index].outcome.header_count.max(without_datagrams[index].outcome.header_count);
        assert!(
            record.outcome.header_count <= limit,
            "{} headers, expected at most {limit}",
            record.outcome.header_count
        );
        assert_ends_within(record, 2500);
    }
}

#[test]
fn a_changed_bit_anywhere_in_the_data_is_harmless() {
    for offset in (0..9000).step_by(331) {
        assert_harmless(&forge_chunks(move |chunk, _| {
            let index = usize::checked_sub(offset, chunk.offset as usize);
            index.and_then(|index| chunk.bytes.get_mut(index)).into_iter().for_each(|byte| *byte ^= 1);
        }));
    }
}

#[test]
fn a_false_length_is_harmless() {
    assert_harmless(&forge_chunks(|chunk, _| chunk.body_length = MAXIMUM_UPDATE_LENGTH));
    assert_harmless(&forge_chunks(|chunk, _| chunk.body_length = chunk.offset + chunk.bytes.len() as u32));
    assert_harmless(&forge_chunks(|chunk, _| {
        *chunk = Chunk { body_length: 0, offset: 0, bytes: Vec::new() }
    }));
}

#[test]
fn the_data_of_another_tip_is_harmless() {
    let large =
        Prover::new(build_adversary(Strategy::Garbage, Fault::None, 0).prover().view().clone()).unwrap();
    for other in [build_fork(1, 0), build_fork(1, 1), LIGHTER.clone(), Arc::new(large)] {
        assert_harmless(&substitute_update(other));
    }
}

#[test]
fn forged_refusals_and_repeated_replies_are_harmless() {
    assert_harmless(&forge_replies(|request, reply| {
        let tag = request.get_tag();
        vec![DatagramReply::Unavailable { tag }, reply]
    }));
    assert_harmless(&forge_replies(|_, reply| vec![reply; 30]));
}

#[test]
fn a_claim_that_another_key_signed_is_not_heard() {
    let (key_pair, genesis) =
        (KeyPair::from_private_key([0xee; 32]), HONEST.view().consensus().genesis().hash);
    for forged in [LIGHTER.clone(), build_false_claim(&HONEST, 1000, 2.0)] {
        let key_pair = key_pair.clone();
        assert_harmless(&forge_replies(move |request, mut reply| {
            if let (DatagramRequest::Claim { nonce, .. }, DatagramReply::Claim { signed, .. }) =
                (request, &mut reply)
            {
                let (claim, details) = superblock_responder::TipSource::get_claim(&forged);
                *signed = SignedClaim::sign_batch(&genesis, &key_pair, claim, details, &[*nonce]).remove(0);
            }
            vec![reply]
        }));
    }
}

#[test]
fn a_claim_from_an_earlier_sync_is_not_heard() {
    let recorded = Arc::new(OnceLock::new());
    let replay_first_claim = |prover| {
        let recorded = recorded.clone();
        SimulatedPeer::from_prover(prover).alter_datagrams(move |_, _, actions| {
            let Some(DatagramReply::Claim { tag, signed, cookie, .. }) =
                DatagramReply::decode(actions[0].get_message().unwrap())
            else {
                return actions;
            };
            let signed = recorded.get_or_init(|| signed).clone();
            vec![Action::Send(DatagramReply::Claim { tag, signed, cookie, stripe: None }.encode())]
        })
    };
    let run_sync = |prover, seed| -> SyncRecord {
        SyncSetup { seed, ..create_setup(&HONEST, oppose_peer(replay_first_claim(prover), 7)) }.run_sync()
    };
    assert_adopts(&run_sync(&LIGHTER, 1), &LIGHTER);
    assert_adopts_honest_tip(&run_sync(&HONEST, 2));
}

#[test]
fn a_flood_of_datagrams_does_not_stop_the_timeouts() {
    let flooder = stop_after_claim(&build_fork(1, 3)).alter_datagrams(|context, _, actions| {
        let noise = [Action::Delay(to_duration(5)), Action::Send(vec![0x92; 1200])];
        actions
            .into_iter()
            .chain(noise.into_iter().cycle().take(if context.index == 0 { 20_000 } else { 0 }))
            .collect()
    });
    for setup in set_up_both_clients([vec![flooder], list_peers(&HONEST, 19)].concat()) {
        let record = setup.run_with_quorum(&HONEST);
        assert_adopts_honest_tip(&record);
        assert_eq!(record.outcome.peers[0].outcome, PeerOutcome::Silent);
        assert_ends_within(&record, 20_000);
    }
}

/// No relay works, and each honest peer loses its first request.
#[test]
fn a_flood_before_the_first_claim_does_not_stop_the_requests() {
    let relay = SimulatedPeer { relay_fault: RelayFault::OmitAll, ..SimulatedPeer::from_prover(&HONEST) };
    let flooder = relay.clone().alter_datagrams(|context, _, _| {
        let noise = [Action::Delay(to_duration(10)), Action::Send(vec![0; 250])];
        noise.into_iter().cycle().take(if context.index == 0 { 10_000 } else { 0 }).collect()
    });
    let honest = relay
        .clone()
        .alter_datagrams(|context, _, actions| if context.index == 0 { Vec::new() } else { actions });
    let peers = [vec![flooder; 3], vec![honest; 9]].concat();
    for setup in set_up_both_clients(peers) {
        let record = SyncSetup { entries: vec![relay.clone()], ..setup }.run_sync();
        assert_adopts_honest_tip(&record);
    }
}

#[test]
fn a_flood_that_fills_the_link_closes_no_window() {
    let slow = SimulatedPeer { response_delay: to_duration(500), ..SimulatedPeer::from_prover(&HONEST) };
    let peers = [oppose_peer(slow, 6), vec![SimulatedPeer::from_prover(&LIGHTER).add_flood(1000)]].concat();
    for setup in set_up_both_clients(peers) {
        assert_adopts_honest_tip(&SyncSetup { link_bits_per_second: 2_000_000, ..setup }.run_sync());
    }
}

#[test]
fn chunks_of_one_byte_do_not_stop_the_timeouts() {
    let send_single_bytes = |lead| {
        stop_after_claim(&build_fork(0, lead)).alter_datagrams(|_, request, actions| {
            let DatagramRequest::Data { tag, range, .. } = *request else { return actions };
            let build_steps = |offset| {
                let chunk = Chunk { body_length: MAXIMUM_UPDATE_LENGTH, offset, bytes: vec![0] };
                [Action::Delay(to_duration(1) / 3), Action::Send(DatagramReply::Data { tag, chunk }.encode())]
            };
            (range.offset..range.offset + range.length).flat_map(build_steps).collect()
        })
    };
    let record =
        create_setup(&HONEST, (1..=3).map(send_single_bytes).chain(list_peers(&HONEST, 13)).collect())
            .run_sync();
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 20_000);
}
