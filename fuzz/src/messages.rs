//! The client protocol, the peer protocol and the transport.

use std::{fmt::Debug, sync::LazyLock};

use serde::{Serialize, de::DeserializeOwned};
use superblock_chain::Hash;
use superblock_node::peer::{protocol::Message, respond_from_chain};
use superblock_wire::{
    KeyPair, Request, Response, decode, encode,
    message::{FirstRequests, MAXIMUM_REQUEST_BYTES, encode_resumption},
    respond,
    transport::{
        ByteCounter, accept, connect,
        datagram::{Admission, ClaimRequest, DatagramRequest},
    },
};
use tokio::{io, runtime::Runtime};

use crate::fixture::{CONSENSUS, HONEST};

/// Decodes `bytes` and checks the value's round trip. Messages may have padded integers, so the
/// bytes need not return.
pub(crate) fn decode_checked<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let value = decode(bytes).ok()?;
    assert_eq!(decode(&encode(&value)).as_ref(), Ok(&value));
    Some(value)
}

static KEY_PAIR: LazyLock<KeyPair> = LazyLock::new(|| KeyPair::from_private_key([1; 32]));

/// A node answers or refuses every request, alone or in a resumption, and its answers decode.
pub fn check_request(bytes: &[u8]) {
    let Some(request) = decode_checked::<Request>(bytes) else { return };
    check_answers(&request);
    let Ok(first_requests) = FirstRequests::decode(bytes) else { return };
    let Some(tip) = first_requests.resumed_tip else {
        return assert_eq!((first_requests.first, first_requests.rest.len()), (request, 0));
    };
    if bytes.len() <= MAXIMUM_REQUEST_BYTES {
        let requests = [&first_requests.first].into_iter().chain(&first_requests.rest);
        let mut messages = requests.inspect(|request| check_answers(request)).map(encode).collect();
        assert_eq!(FirstRequests::decode(&encode_resumption(tip, &mut messages)), Ok(first_requests));
    }
}

fn check_answers(request: &Request) {
    for message in respond(&HONEST, true, request).unwrap_or_default() {
        match (decode(&message).unwrap(), request) {
            (Response::Segment { segment, .. }, _) => drop(segment.decode(&CONSENSUS).unwrap()),
            (Response::Inclusion(Some(_)), Request::Inclusion { id, .. }) => {
                assert!(HONEST.view().find_transaction(id).unwrap().is_some());
            }
            _ => {}
        }
    }
}

/// Covers the segment decoder, which applies no consensus rule.
pub fn check_response(bytes: &[u8]) {
    if let Some(Response::Segment { segment, .. }) = decode_checked(bytes)
        && let Ok(headers) = segment.decode(&CONSENSUS)
    {
        assert_eq!(headers.len(), segment.header_count as usize);
    }
}

/// Requests are answered even above the limits that a connection enforces.
pub fn check_peer_message(bytes: &[u8]) {
    if let Some(Message::Request(request)) = decode_checked(bytes) {
        let response = respond_from_chain(&**HONEST.view(), &request).unwrap();
        assert!(decode_checked::<Message>(&encode(&Message::Response(response))).is_some());
    }
}

/// Decodes `bytes` as each kind of datagram, sends them as a claim, and alters that reply with them.
pub fn check_datagram(bytes: &[u8]) {
    match DatagramRequest::decode(bytes) {
        Some(DatagramRequest::Probe(probe)) => assert_eq!(probe.encode(), bytes),
        Some(DatagramRequest::Claim(request)) => {
            assert_eq!(request.encode(), bytes);
            assert!(request.encrypt_reply(&Hash::ZERO, &KEY_PAIR, &[]).is_err());
        }
        None => {}
    }
    assert!(Admission::decode(bytes).is_none_or(|admission| admission.encode() == bytes));
    let (request, reply_key) = ClaimRequest::create(&Hash::ZERO, &KEY_PAIR.public_key()).unwrap();
    assert_eq!(reply_key.decrypt_reply(bytes), None);
    let reply = request.encrypt_reply(&Hash::ZERO, &KEY_PAIR, bytes).unwrap();
    assert_eq!(DatagramRequest::decode(&reply), None);
    let mut altered_reply = reply.clone();
    altered_reply.iter_mut().zip(bytes).for_each(|(byte, mask)| *byte ^= mask);
    assert_eq!(reply_key.decrypt_reply(&reply).as_deref(), Some(bytes));
    assert_eq!(reply_key.decrypt_reply(&altered_reply).is_some(), altered_reply == reply);
}

/// Sends `bytes` as either handshake message, and after a real handshake and one real message.
pub fn check_transport(bytes: &[u8]) {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| tokio::runtime::Builder::new_current_thread().build().unwrap());
    const LIMIT: usize = 8192;
    let (bytes, key) = (&bytes[..bytes.len().min(LIMIT)], KEY_PAIR.public_key());
    let run_client = |stream| connect(stream, &Hash::ZERO, &key, bytes, LIMIT, ByteCounter::default());
    RUNTIME.block_on(async {
        let create_stream = || io::join(bytes, io::sink());
        assert!(
            accept(create_stream(), &Hash::ZERO, &KEY_PAIR, LIMIT, ByteCounter::default()).await.is_err()
        );
        assert!(
            connect(create_stream(), &Hash::ZERO, &key, &[], LIMIT, ByteCounter::default()).await.is_err()
        );

        let (client_stream, server_stream) = io::duplex(4 * LIMIT);
        let run_server = async {
            let (incoming, request) =
                accept(server_stream, &Hash::ZERO, &KEY_PAIR, LIMIT, ByteCounter::default()).await.unwrap();
            let mut connection = incoming.respond(&[&request, &request]).await.unwrap();
            connection.writer.write_frames(bytes).await.unwrap();
        };
        let (client, ()) = tokio::join!(run_client(client_stream), run_server);
        let (mut connection, response) = client.unwrap();
        assert_eq!(response, bytes);
        assert_eq!(connection.reader.read_message(LIMIT).await.unwrap(), bytes);
        assert!(connection.reader.read_message(LIMIT).await.is_err());
    });
}
