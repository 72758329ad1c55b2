//! Valid inputs for each target.

use std::{fs, path::Path};

use superblock_chain::Hash;
use superblock_node::peer::{
    protocol::{Announcement, GossipAddress, HeaderRange, Hello, Message, PeerRequest, SyncStatus},
    respond_from_chain,
};
use superblock_proof::{AncestryProof, InclusionProof, Opening, OpeningRequest, Proof, ProofHeader};
use superblock_responder::{StreamResponder, encode_update};
use superblock_wire::{
    NetworkFile, PublicKey, Request,
    datagram::{ByteRange, DatagramReply, DatagramRequest, Tag},
    encode,
    message::{encode_batch, shorten_hash},
};

use crate::{
    files::{create_peer_list, save_wallet_state, sign_peer_lists},
    fixture::{CONSENSUS, DIRECTORY, HONEST, RIVALS, TIP_HEIGHT},
    messages::{KEY_PAIR, NONCE, respond_to_datagram},
    monitors::{create_complaint, create_relayed_attestations},
    relay::{PEER_EXCHANGE, create_relay_request, create_relayed_claims},
    store::{FIXTURE_PATH, SEGMENT_NAME, split_frames},
    verifiers::{HeaderPlan, mine_proof_file},
};

/// Receives a target's name and one input.
type AddSeed<'a> = &'a mut dyn FnMut(&str, &[u8]);

/// Passes every seed to `add_seed`, except the recorded history that `fuzz/run` makes.
pub fn generate_seeds(add_seed: AddSeed) {
    add_message_seeds(add_seed);
    add_datagram_seeds(add_seed);
    add_peer_seeds(add_seed);
    add_proof_seeds(add_seed);
    add_file_seeds(add_seed);
}

fn add_message_seeds(add_seed: AddSeed) {
    let view = &**HONEST.view();
    let mut requests =
        vec![Request::Claim, Request::Details, Request::PeerList, Request::Relay(create_relay_request())];
    let (tip, batch) =
        (shorten_hash(&HONEST.tip().hash), vec![encode(&Request::Ancestry { stored_height: 20 })]);
    add_seed("request", &encode(&Request::SignedBatch { nonce: NONCE, tip, requests: batch }));
    requests.extend([
        Request::Attest(create_relay_request()),
        Request::SignedClaim { nonce: NONCE },
        Request::Complaint(create_complaint(None).into()),
    ]);
    for height in [1, 65, 203, TIP_HEIGHT - 5, TIP_HEIGHT - 1] {
        let (id, stable_height) = (view.read_transactions(height).unwrap()[0].compute_id(), TIP_HEIGHT - 4);
        let inclusion = InclusionProof::build(view, &id, stable_height).unwrap().unwrap();
        add_seed("inclusion", &encode(&(id, inclusion)));
        let opening = OpeningRequest {
            prefix_sizes: vec![height / 2 + 1, TIP_HEIGHT - 4],
            heights: vec![height],
            work_points: vec![3 * u128::from(height)],
        };
        add_seed("opening", &encode(&(&opening, Opening::build(view, &opening).unwrap())));
        requests.extend([
            Request::Update { stored_height: height },
            Request::Proof { after_height: height, before_height: TIP_HEIGHT + 1, header_limit: 60 },
            Request::Ancestry { stored_height: height },
            Request::Argument { after_height: height },
            Request::Opening(opening),
            Request::Inclusion { id, stable_height },
        ]);
    }
    for chunk in requests.chunks(3) {
        add_seed("request", &encode_batch(None, &mut chunk.iter().map(encode).collect()));
    }
    for request in requests {
        add_seed("request", &encode(&request));
        StreamResponder::new(KEY_PAIR.clone())
            .respond(&*HONEST, &encode(&request))
            .unwrap()
            .iter()
            .for_each(|response| add_seed("response", response));
    }
    add_seed("transport", &[&[0, 64], &[9; 64][..]].concat());
}

fn add_datagram_seeds(add_seed: AddSeed) {
    add_seed("peer_request", &PEER_EXCHANGE.0.encode());
    for batch_length in [1, 5, 1024] {
        add_seed("relayed_claims", &encode(&create_relayed_claims(batch_length)));
        add_seed("attestations", &encode(&create_relayed_attestations(batch_length)));
        let with_tail = create_relayed_attestations(batch_length).encode_with_tail(&[7; 2000], 800);
        add_seed("attestations", &with_tail.expect("the attestations leave room"));
        add_seed("complaint", &encode(&create_complaint(Some(batch_length))));
    }
    add_seed("complaint", &encode(&create_complaint(None)));
    let (tag, range) = (Tag::default(), ByteRange { rounded_height: 200, offset: 1, length: 2000 });
    let mut requests = vec![
        DatagramRequest::Claim { tag, nonce: NONCE, stripe: None },
        DatagramRequest::Claim { tag, nonce: NONCE, stripe: Some(range) },
        DatagramRequest::Data { tag, tip: [0; 20], range, cookie: Default::default(), checksum: None },
        DatagramRequest::Hello { tag, nonce: [0; 16], wait_limit_ms: Some(500), attest: None },
        DatagramRequest::Attestation { tag, nonce: NONCE },
        DatagramRequest::Complaint { tag, complaint: create_complaint(Some(5)).into() },
    ];
    while let Some(request) = requests.pop() {
        add_seed("datagram", &request.encode());
        if let Some(bundle) = superblock_wire::datagram::extend_bundle(&request.encode(), &request.encode()) {
            add_seed("datagram", &bundle);
        }
        for reply in respond_to_datagram(&*HONEST, &request.encode()) {
            add_seed("datagram", &reply);
            if let Some(DatagramReply::Claim { cookie, .. }) = DatagramReply::decode(&reply) {
                let tip = shorten_hash(&HONEST.tip().hash);
                let request = Request::Ancestry { stored_height: 20 };
                requests.push(DatagramRequest::Relay { tag, cookie, request: create_relay_request() });
                requests.push(DatagramRequest::Attest {
                    tag,
                    cookie,
                    request: create_relay_request(),
                    tail: None,
                });
                requests.push(DatagramRequest::Data { tag, tip, range, cookie, checksum: Some([1, 2]) });
                requests.push(DatagramRequest::Query { tag, tip, cookie, offset: 1, length: 2000, request });
            }
        }
    }
}

fn add_peer_seeds(add_seed: AddSeed) {
    let view = &**HONEST.view();
    let announcement = Announcement::read(view, SyncStatus::Ready).unwrap();
    let address = GossipAddress { key: PublicKey([1; 32]), socket_address: ([127, 0, 0, 1], 1).into() };
    let hello = Hello { advertised_address: Some(address), addresses: vec![address], announcement };
    add_seed("peer_message", &encode(&Message::Hello(hello)));
    for request in [
        PeerRequest::Hashes(vec![0, 7]),
        PeerRequest::Headers(HeaderRange { parent_height: 3, last_height: 12, last_hash: None }),
        PeerRequest::Bodies(vec![(5, view.read_record(5).unwrap().payload_root)]),
        PeerRequest::Transactions(vec![Hash::ZERO]),
        PeerRequest::ShortBody(5, view.read_record(5).unwrap().payload_root, 1),
        PeerRequest::BodyPart(5, view.read_record(5).unwrap().payload_root, vec![0]),
    ] {
        add_seed("peer_message", &encode(&Message::Response(respond_from_chain(view, &request).unwrap())));
        add_seed("peer_message", &encode(&Message::Request(request)));
    }
}

fn plan_header(pair: &[ProofHeader]) -> HeaderPlan {
    let (older, newer) = (pair[0].header, pair[1].header);
    let (time_gap, step) =
        (newer.parent_timestamp - older.timestamp, newer.timestamp - newer.parent_timestamp);
    (
        pair[1].witness.tag,
        newer.height - older.height,
        time_gap,
        newer.work - older.work,
        step,
        pair[1].level.min(9),
    )
}

fn add_proof_seeds(add_seed: AddSeed) {
    for (index, rival) in RIVALS.iter().enumerate() {
        add_seed("proof_file", &rival.proof().encode_file());
        add_seed("update", &encode_update(&HONEST, rival.tip().height).unwrap());
        let plans: Vec<_> = rival.proof().headers().windows(2).map(plan_header).collect();
        Proof::verify_file(&CONSENSUS, &mine_proof_file(&plans).unwrap()).unwrap();
        add_seed("mined_proof", &encode(&plans));
        add_seed("mined_proof", &encode(&&plans[plans.len() - 5..]));
        if let Some(ancestry) = AncestryProof::build(&**HONEST.view(), rival.tip().height).unwrap() {
            add_seed("ancestry", &encode(&(index, ancestry)));
        }
        for stored_index in 0..6 {
            // Peer 3 is honest, with datagrams and without.
            for first_byte in [3, 7] {
                add_seed("sync", &[&[first_byte, stored_index], &[index as u8; 4][..], &[0; 32]].concat());
            }
        }
    }
}

fn add_file_seeds(add_seed: AddSeed) {
    let list = create_peer_list();
    sign_peer_lists().iter().for_each(|signed| add_seed("peer_list", &signed.to_toml()));
    add_seed("peer_address", KEY_PAIR.public_key().to_string().as_bytes());
    list.peers.iter().for_each(|peer| add_seed("peer_address", peer.to_string().as_bytes()));
    let (publisher, reference_difficulty) = (Some(KEY_PAIR.signing_key()), Some(4));
    let network = NetworkFile {
        peers: list.peers,
        publisher,
        minimum_list_version: list.version,
        reference_difficulty,
        ..NetworkFile::new(CONSENSUS.clone())
    };
    add_seed("network_file", network.to_toml().as_bytes());
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../scenarios")).unwrap() {
        add_seed("scenario_file", &fs::read(entry.unwrap().path()).unwrap());
    }

    let state_path = DIRECTORY.path().join("seed.state");
    assert!(save_wallet_state(&state_path));
    add_seed("wallet_state", fs::read(state_path).unwrap().split_last_chunk::<32>().unwrap().0);

    let [log, segment] =
        ["chain.log", SEGMENT_NAME].map(|name| fs::read(Path::new(FIXTURE_PATH).join(name)).unwrap());
    add_seed("store_log", &[&[0], &log[..]].concat());
    add_seed("store_log", &encode(&(1_u8, split_frames(&log))));
    (0..2).for_each(|mode| add_seed("store_segment", &[&[mode], &segment[..]].concat()));
}
