use std::{net::SocketAddr, sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_responder::{AdmissionStage, DatagramResponder, StreamResponder, TipSource};
use superblock_wire::{
    EntryStatus, Request, Response, StreamHello, datagram::*, decode, encode, message::shorten_hash,
};

use crate::fixture::{PROVER, create_key_pair, get_genesis_hash};

const TAG: Tag = Tag { session: 1, request: 2 };
const WAIT: Duration = Duration::from_secs(3);

/// A busy node that defers clients at one stage.
struct BusySource(AdmissionStage);

impl TipSource for BusySource {
    fn get_current_prover(&self) -> Arc<Prover> {
        PROVER.clone()
    }

    fn is_busy(&self) -> bool {
        true
    }

    fn get_wait(&self, stage: AdmissionStage) -> Duration {
        if stage == self.0 { WAIT } else { Duration::ZERO }
    }
}

fn create_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn send_datagram(stage: AdmissionStage, now: Duration, port: u16, datagram: &[u8]) -> Option<DatagramReply> {
    let responder = DatagramResponder::new(get_genesis_hash(), create_key_pair(1), [0; 16]);
    let replies = responder.respond_to_datagram(&BusySource(stage), now, create_address(port), datagram);
    DatagramReply::decode(replies.first()?)
}

fn send_hello(stage: AdmissionStage, wait_limit_ms: Option<u32>) -> Option<EntryStatus> {
    let hello = DatagramRequest::Hello { tag: TAG, nonce: [7; 16], wait_limit_ms, attest: None };
    send_datagram(stage, Duration::ZERO, 1, &hello.encode()).map(|reply| match reply {
        DatagramReply::Hello { status, .. } => status,
        reply => panic!("{reply:?}"),
    })
}

fn encode_data_request(status: EntryStatus, accepts_wait: bool) -> Vec<u8> {
    let range = ByteRange { rounded_height: 0, offset: 0, length: 10 };
    DatagramRequest::Data { tag: TAG, tip: status.tip, range, cookie: status.ticket.cookie, checksum: None }
        .encode_with_flags(RequestFlags { accepts_wait, ..RequestFlags::default() })
}

#[test]
fn a_hello_differs_from_a_claim_request_only_in_its_padding() {
    let hello =
        DatagramRequest::Hello { tag: TAG, nonce: [7; 16], wait_limit_ms: Some(u32::MAX), attest: None }
            .encode();
    let claim_request = DatagramRequest::Claim { tag: TAG, nonce: [7; 16], stripe: None }.encode();
    assert_eq!((hello.len(), &hello[..26]), (claim_request.len(), &claim_request[..26]));
    assert_eq!(PeerRequest::decode(&hello), None);
}

#[test]
fn a_hello_gets_no_reply_if_the_wait_exceeds_its_limit() {
    let statuses = [None, Some(3000), Some(2999)].map(|limit| send_hello(AdmissionStage::Hello, limit));
    assert_eq!(statuses.map(|status| Some(status?.ticket.get_wait())), [Some(WAIT), Some(WAIT), None]);
    let status = statuses[0].unwrap();
    assert_eq!((status.is_busy, status.is_ready, status.tip), (true, true, shorten_hash(&PROVER.tip().hash)));
}

#[test]
fn a_ticket_is_served_from_its_due_time_on_any_port() {
    let request = encode_data_request(send_hello(AdmissionStage::Hello, None).unwrap(), true);
    let [early, due, expired] = [WAIT / 3, WAIT, WAIT + TICKET_LIFETIME]
        .map(|now| send_datagram(AdmissionStage::Hello, now, 2, &request));
    assert!(matches!(early, Some(DatagramReply::Wait { ticket, .. }) if ticket.wait_ms == 2000), "{early:?}");
    assert!(matches!(due, Some(DatagramReply::Data { .. })), "{due:?}");
    assert_eq!(expired, Some(DatagramReply::Unavailable { tag: TAG }));
}

#[test]
fn only_a_client_that_accepts_waits_gets_one() {
    let status = send_hello(AdmissionStage::Request, None).unwrap();
    for accepts_wait in [false, true] {
        let request = encode_data_request(status, accepts_wait);
        let reply = send_datagram(AdmissionStage::Request, Duration::ZERO, 1, &request);
        assert_eq!(matches!(reply, Some(DatagramReply::Wait { .. })), accepts_wait);
    }
}

#[test]
fn a_cookie_returns_its_fields_at_any_uptime_and_only_unchanged() {
    let (key, address) = (CookieKey([3; 16]), create_address(1));
    for now in (0..200).map(|index| Duration::from_secs(index * 977)) {
        for (kind, wait) in [(CookieKind::Sample, Duration::ZERO), (CookieKind::SecondTicket, MAXIMUM_WAIT)] {
            let fields = CookieFields { kind, time: now + wait, serial: 4095 };
            let cookie = key.create_cookie(fields, address);
            assert_eq!(key.read_cookie(cookie, address, now), Some(fields));
            assert_eq!(key.read_cookie(cookie, ([127, 0, 0, 2], 1).into(), now), None);
            let bits = u64::from_be_bytes(encode(&cookie).try_into().unwrap());
            for index in 0..64 {
                let changed_cookie = decode(&(bits ^ 1 << index).to_be_bytes()).unwrap();
                assert_eq!(key.read_cookie(changed_cookie, address, now), None);
            }
        }
    }
}

#[test]
fn a_wait_replaces_the_responses_to_a_batch_with_a_stream_hello() {
    let send_batch = |cookie| {
        let requests = vec![encode(&Request::Claim), encode(&StreamHello { cookie }.to_request())];
        let message = encode(&Request::Batch { tip: None, requests });
        let responses =
            StreamResponder::new(create_key_pair(1)).respond(&BusySource(AdmissionStage::Hello), &message);
        Vec::from_iter(responses.unwrap().iter().map(|bytes| decode::<Response>(bytes).unwrap()))
    };
    let [Response::Wait(status)] = send_batch(None)[..] else { panic!("expected one wait") };
    assert_eq!(status.ticket.get_wait(), WAIT);
    assert!(matches!(send_batch(Some(status.ticket.cookie))[..], [Response::Claim(_), Response::Hello(_)]));
}
