//! The published test vectors of the section "Datagrams" of `docs/protocol.md`.

use std::{fs, path::Path, time::Duration};

use serde_json::{Value, json};
use superblock_responder::{DatagramResponder, TipSource, split_body, split_body_without_tail};
use superblock_wire::{
    KeyRotation, PeerAddress, PeerList, RelayedAttestations, Roles, SignedPeerList,
    datagram::*,
    encode, mark_nonce,
    relay::{RelayRequest, shorten_key},
};

use crate::{
    fixture::{PROVER, create_key_pair, get_genesis_hash},
    known_tips::{create_source, request_claim},
    monitors::{
        create_attestation, create_direct_complaint, create_relayed_complaint, create_seed, sign_attestation,
    },
    relay::{create_authenticator, create_batch, create_nonce, sign_root},
};

fn describe_batch(length: u8) -> Vec<Value> {
    let address = ([127, 0, 0, 1], 1).into();
    let create_request = |index: u8| {
        let stripe = (index % 2 == 1).then_some(ByteRange { rounded_height: 512, offset: 3, length: 10 });
        (
            address,
            DatagramRequest::Claim {
                tag: Tag { session: 1, request: index.into() },
                nonce: [index; 16],
                stripe,
            },
        )
    };
    let (requests, mut exchanges) = (Vec::from_iter((0..length).map(create_request)), Vec::new());
    let responder = DatagramResponder::new(get_genesis_hash(), create_key_pair(1), [0; 16]);
    responder.respond(&*PROVER, Duration::ZERO, &requests, |index, mut reply| {
        // Only its node interprets a cookie.
        if let DatagramReply::Claim { cookie, .. } = &mut reply {
            *cookie = Cookie::default();
        }
        exchanges.push(
            json!({"request": hex::encode(requests[index].1.encode()), "reply": hex::encode(reply.encode())}),
        );
    });
    exchanges.split_off(exchanges.len().saturating_sub(3))
}

/// The reply names five tips, of which the two lightest are merged.
fn describe_known_tips() -> Value {
    let (request, mut reply) = request_claim(&create_source(5), mark_nonce([0; 16]));
    reply.last_chunk_mut::<{ size_of::<Cookie>() }>().unwrap().fill(0);
    json!({"request": hex::encode(request), "reply": hex::encode(reply)})
}

/// The peers have the private keys 1 to 4. The second has another claim, and the third is omitted.
fn describe_relay_exchange(batch_length: usize) -> Value {
    let (batch, tag, key_pairs) =
        (create_batch(batch_length), Tag { session: 1, request: 2 }, [1, 2, 3, 4].map(create_key_pair));
    let peers = key_pairs.iter().map(|key_pair| shorten_key(&key_pair.public_key())).collect();
    let request = RelayRequest { nonce: create_nonce(batch_length * 2 / 3), peers };
    let claims = [(1, 0, 1), (2, 7, 1), (4, 0, 3)]
        .map(|(byte, version, nonce_count)| sign_root(byte, version, batch.root(), nonce_count));
    let body = encode(&batch.build_reply(batch_length * 2 / 3, [0, 1, 3].into_iter().zip(&claims)));
    let peer_request = create_authenticator(&get_genesis_hash(), 1, 2).create_request(
        Subject::Claim,
        tag,
        batch.root(),
        Cookie::default(),
    );
    json!({
        "keys": key_pairs.map(|key_pair| key_pair.format_public_keys()),
        "request": hex::encode(DatagramRequest::Relay { tag, cookie: Cookie::default(), request }.encode()),
        "peer_request": hex::encode(peer_request.encode()),
        "body": hex::encode(body),
    })
}

/// The monitors have the private keys 1 and 2, and the second is omitted.
fn describe_attestation_exchange() -> Value {
    let (batch, tag, cookie) = (create_batch(5), Tag { session: 1, request: 2 }, Cookie::default());
    let ticket = superblock_wire::Ticket { cookie, wait_ms: 400 };
    let status = superblock_wire::EntryStatus {
        ticket,
        list_version: 300,
        is_busy: true,
        is_ready: true,
        tip: [2; 20],
        work: 70_000,
        is_attesting: false,
    };
    let peers = [1, 2].map(|byte| shorten_key(&create_key_pair(byte).public_key())).into();
    let request = RelayRequest { nonce: create_nonce(3), peers };
    let signed = sign_attestation(create_attestation(&*PROVER, 1, 2), batch.root());
    let reports =
        [1, 2].map(|byte| LoadReport::sign(&create_key_pair(byte), 1_800_000_000, Duration::from_secs(9)));
    let witnesses = encode_witnesses(reports.map(|report| report.witness));
    let reply_with_reports =
        append_load_reports(DatagramReply::Hello { tag, status }.encode(), &witnesses, |id| {
            reports.into_iter().find(|report| report.witness == *id)
        });
    json!({
        "hello_reply_with_reports": hex::encode(reply_with_reports),
        "hello": hex::encode(DatagramRequest::Hello { tag, nonce: [1; 16], wait_limit_ms: Some(500), attest: None }.encode()),
        "hello_with_request": hex::encode(DatagramRequest::Hello { tag, nonce: [1; 16], wait_limit_ms: None, attest: Some(request.clone()) }.encode()),
        "hello_reply": hex::encode(DatagramReply::Hello { tag, status }.encode()),
        "wait_reply": hex::encode(DatagramReply::Wait { tag, ticket: status.ticket }.encode()),
        "request": hex::encode(DatagramRequest::Attest { tag, cookie, request, tail: None }.encode()),
        "monitor_request": hex::encode(DatagramRequest::Attestation { tag, nonce: batch.root() }.encode()),
        "body": hex::encode(encode(&batch.build_attestation_reply(3, [(0, &signed)]))),
        "monitor_reply": hex::encode(DatagramReply::Attestation { tag, signed, cookie }.encode()),
    })
}

/// The update is the bytes 0 to 255 in turn, 2,400 in all, and the claims are 100 bytes of 7.
fn describe_joint_exchange() -> Value {
    let (batch, tag, cookie) = (create_batch(5), Tag { session: 1, request: 2 }, Cookie::default());
    let (update, relay_tag) = (Vec::from_iter((0..2400).map(|index| index as u8)), Tag { request: 3, ..tag });
    let request = RelayRequest { nonce: create_nonce(3), peers: vec![[1; 8], [2; 8]] };
    let signed = [0, 1].map(|count| sign_attestation(create_attestation(&*PROVER, count, 2), batch.root()));
    let relayed = batch.build_attestation_reply(3, signed.iter().enumerate());
    let body = relayed.encode_with_tail(&update, CHUNK_LENGTH as usize).unwrap();
    let tail_length =
        RelayedAttestations::decode_with_tail(&body).unwrap().1.unwrap().chunk.bytes.len() as u16;
    let (range, checksum) =
        (ByteRange { rounded_height: 512, offset: 0, length: LARGE_CHUNKS_LENGTH }, Some([8, 9]));
    let tail = Some(TailRequest { rounded_height: 512, checksum, allows_large_chunk: false });
    let attest = DatagramRequest::Attest { tag, cookie, request: request.clone(), tail };
    let data = DatagramRequest::Data { tag, tip: [2; 20], range, cookie, checksum }.encode();
    let mut bundle =
        extend_bundle(&data, &DatagramRequest::Relay { tag: relay_tag, cookie, request }.encode()).unwrap();
    mark_joint_bundle(&mut bundle, tail_length);
    let replies = split_body_without_tail(tag, &update, 0, range.length, tail_length);
    let mut replies = replies.fold(Vec::new(), |bytes, reply| reply.append_to(bytes));
    assert!(
        split_body(relay_tag, &[7; 100], 0, 100).all(|claims| pack_reply(&mut replies, &claims.encode()))
    );
    json!({
        "attest_request": hex::encode(attest.encode_with_flags(RequestFlags { accepts_wait: true, ..Default::default() })),
        "body": hex::encode(encode(&relayed)),
        "body_with_tail": hex::encode(body),
        "bundle": hex::encode(bundle),
        "packets": Vec::from_iter(replies.chunks(get_segment_size(&replies)).map(hex::encode)),
    })
}

/// The first claim came directly and has known tips, and the second was relayed.
fn describe_complaints() -> [Value; 2] {
    [create_direct_complaint(create_seed(3)), create_relayed_complaint(create_seed(2), 5)].map(|complaint| {
        let nonce = hex::encode(complaint.seed.derive_nonce());
        let request = DatagramRequest::Complaint { tag: Tag::default(), complaint: complaint.into() };
        json!({"nonce": nonce, "request": hex::encode(request.encode())})
    })
}

fn build_vectors() -> Value {
    let (key_pair, (claim, details)) = (create_key_pair(1), PROVER.get_claim());
    let peers = vec![PeerAddress::from_key_pair(&key_pair, ([127, 0, 0, 1], 7400).into())];
    let (list, genesis_hash) = (PeerList::new(1_800_000_000_000, peers), get_genesis_hash());
    let named_list = list.clone().sign(genesis_hash, &key_pair).unwrap();
    let [monitors, entries] = [4, 5].map(|byte| {
        vec![PeerAddress::from_key_pair(&create_key_pair(byte), ([127, 0, 0, byte], 7400).into())]
    });
    let list_with_roles = PeerList {
        roles: Roles { monitors, entries: entries.into_iter().map(Into::into).collect() },
        ..list.clone()
    }
    .sign(genesis_hash, &key_pair)
    .unwrap();
    let rotations = [1, 2].map(|byte| {
        KeyRotation::sign(&genesis_hash, &create_key_pair(byte), &create_key_pair(byte + 1).signing_key())
    });
    let rotated_list = list.sign_with_rotations(genesis_hash, &create_key_pair(3), rotations.into());
    let format_list = |list: SignedPeerList| String::from_utf8(list.to_toml()).unwrap();
    json!({
        "private_key": hex::encode([1; 32]),
        "key": key_pair.public_key(),
        "signing_key": key_pair.signing_key(),
        "genesis_hash": get_genesis_hash(),
        "tip": PROVER.tip(),
        "ancestors": claim.ancestors.map(hex::encode),
        "parents": details.parents.map(hex::encode),
        "claims": ([1, 3, 32].map(describe_batch).concat()),
        "known_tips": describe_known_tips(),
        "relayed_claims": ([1, 5, 1024].map(describe_relay_exchange)),
        "attestations": describe_attestation_exchange(),
        "joint": describe_joint_exchange(),
        "complaints": describe_complaints(),
        "peer_list_with_roles": format_list(list_with_roles),
        "named_peer_list": format_list(named_list),
        "rotated_peer_list": format_list(rotated_list.unwrap()),
    })
}

#[test]
fn published_datagrams_are_unchanged() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/vectors.json");
    let text = format!("{:#}\n", build_vectors());
    assert!(
        fs::read_to_string(&path).is_ok_and(|published| published == text),
        "{} should be:\n{text}",
        path.display()
    );
}
