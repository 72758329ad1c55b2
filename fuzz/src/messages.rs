//! The client protocol, the peer protocol and the transport.

use std::{fmt::Debug, sync::LazyLock, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use superblock_chain::Hash;
use superblock_net::transport::{ByteCounter, accept, connect};
use superblock_node::peer::{protocol::Message, respond_from_chain};
use superblock_responder::{DatagramResponder, StreamResponder, TipSource};
use superblock_wire::{
    KeyPair, Request, Response,
    datagram::{
        AMPLIFICATION_LIMIT, DatagramReply, DatagramRequest, LARGE_DATAGRAM_SIZE, MAXIMUM_BUNDLE_LENGTH,
        extend_bundle, find_joint_tail_length, split_bundle, split_replies,
    },
    decode, encode,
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

pub(crate) static KEY_PAIR: LazyLock<KeyPair> = LazyLock::new(|| KeyPair::from_private_key([1; 32]));
/// The only nonce that the `datagram` target's seeds are signed for.
pub(crate) const NONCE: [u8; 16] = [9; 16];

/// A node answers or refuses every request, alone or in a batch, and its answers decode.
pub fn check_request(bytes: &[u8]) {
    let Some(request) = decode_checked::<Request>(bytes) else { return };
    for message in StreamResponder::new(KEY_PAIR.clone()).respond(&*HONEST, bytes).unwrap_or_default() {
        match (decode(&message).unwrap(), &request) {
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

pub(crate) fn respond_to_datagram(source: &dyn TipSource, datagram: &[u8]) -> Vec<Vec<u8>> {
    let responder = DatagramResponder::new(CONSENSUS.genesis().hash, KEY_PAIR.clone(), [0; 16]);
    responder.respond_to_datagram(source, Duration::ZERO, ([127, 0, 0, 1], 1).into(), datagram)
}

/// Sends `bytes` to a node as a request, and to a client as a reply.
pub fn check_datagram(bytes: &[u8]) {
    assert_eq!(Vec::from_iter(split_replies(bytes)).concat(), bytes);
    assert!(find_joint_tail_length(bytes).is_none() || split_bundle(bytes).count() == 2);
    let requests = Vec::from_iter(split_bundle(bytes));
    if let [first, others @ ..] = &requests[..]
        && !others.is_empty()
    {
        let bundle =
            others.iter().try_fold(first.to_vec(), |packet, request| extend_bundle(&packet, request));
        assert!(bundle.is_none_or(|bundle| split_bundle(&bundle).eq(requests.iter().copied())));
        assert!(requests.len() <= MAXIMUM_BUNDLE_LENGTH);
        return requests.into_iter().for_each(check_datagram);
    }
    let (request, replies) = (DatagramRequest::decode(bytes), respond_to_datagram(&*HONEST, bytes));
    assert_eq!(request.as_ref().and_then(|request| DatagramRequest::decode(&request.encode())), request);
    assert_eq!(replies.is_empty(), matches!(request, None | Some(DatagramRequest::Complaint { .. })));
    for reply in &replies {
        assert!(reply.len() <= LARGE_DATAGRAM_SIZE && DatagramRequest::decode(reply).is_none());
        assert_eq!(DatagramReply::decode(reply).unwrap().encode(), *reply);
    }
    if request.and_then(|request| request.get_cookie()).is_none() {
        assert!(replies.concat().len() <= AMPLIFICATION_LIMIT * bytes.len());
    }
    if let Some(DatagramReply::Claim { signed, .. }) = DatagramReply::decode(bytes) {
        let verify_claim = |nonce| {
            signed.verify(&CONSENSUS.genesis().hash, &KEY_PAIR.public_key(), &KEY_PAIR.signing_key(), nonce)
        };
        assert!(verify_claim(&NONCE).is_none_or(|claim| claim == HONEST.get_claim()));
        assert_eq!(verify_claim(&[0; 16]), None);
    }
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
