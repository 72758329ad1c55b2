use superblock_chain::Hash;
use superblock_net::transport::{ByteCounter, Connection, TransportError, accept, connect};
use superblock_wire::{
    KeyPair, PublicKey,
    noise::{HANDSHAKE_OVERHEAD, MAXIMUM_MESSAGE_LENGTH, MESSAGE_OVERHEAD, PROTOCOL_VERSION},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

const GENESIS_HASH: Hash = Hash([1; 32]);
const BUFFER_SIZE: usize = 1 << 18;

type Outcome = Result<(Connection<DuplexStream>, Vec<u8>), TransportError>;

fn create_server_key() -> KeyPair {
    KeyPair::from_private_key([2; 32])
}

async fn run_server(stream: DuplexStream) -> Outcome {
    let (incoming, request) =
        accept(stream, &GENESIS_HASH, &create_server_key(), 100, ByteCounter::default()).await?;
    Ok((incoming.respond(&["first"]).await?, request))
}

async fn run_handshake(
    genesis_hash: Hash,
    server_key: PublicKey,
    counter: ByteCounter,
) -> (Outcome, Outcome) {
    let (client_stream, server_stream) = duplex(BUFFER_SIZE);
    tokio::join!(
        connect(client_stream, &genesis_hash, &server_key, b"request", 100, counter),
        run_server(server_stream)
    )
}

async fn connect_pair(counter: ByteCounter) -> (Connection<DuplexStream>, Connection<DuplexStream>) {
    let (client, server) = run_handshake(GENESIS_HASH, create_server_key().public_key(), counter).await;
    let ((client, response), (server, request)) = (client.unwrap(), server.unwrap());
    assert_eq!((request.as_slice(), response.as_slice()), (b"request".as_slice(), b"first".as_slice()));
    (client, server)
}

#[tokio::test]
async fn messages_arrive_in_order_with_the_documented_overhead() {
    let counter = ByteCounter::default();
    let (mut client, mut server) = connect_pair(counter.clone()).await;
    let messages = [vec![], vec![3; 10], vec![4; MAXIMUM_MESSAGE_LENGTH], vec![5]];
    server.writer.write_messages(&messages).await.unwrap();
    for expected in &messages {
        assert_eq!(&client.reader.read_message(expected.len()).await.unwrap(), expected);
    }
    client.writer.write_message(b"next").await.unwrap();
    assert_eq!(server.reader.read_message(4).await.unwrap(), b"next");
    assert_eq!(counter.sent_byte_count() as usize, 7 + HANDSHAKE_OVERHEAD + 4 + MESSAGE_OVERHEAD);
    let expected_count = 5 + HANDSHAKE_OVERHEAD + 11 + MAXIMUM_MESSAGE_LENGTH + 4 * MESSAGE_OVERHEAD;
    assert_eq!(counter.received_byte_count() as usize, expected_count);
    drop(server);
    assert!(matches!(client.reader.read_message(1).await, Err(TransportError::Closed)));
}

#[tokio::test]
async fn another_key_or_network_fails_the_handshake() {
    let other_key = KeyPair::generate().public_key();
    for (genesis_hash, key) in [(GENESIS_HASH, other_key), (Hash::ZERO, create_server_key().public_key())] {
        let (client, server) = run_handshake(genesis_hash, key, ByteCounter::default()).await;
        assert!(matches!(client, Err(TransportError::HandshakeRefused)));
        assert!(matches!(server, Err(TransportError::Authentication)));
    }
}

#[tokio::test]
async fn a_recorded_response_fails_on_another_connection() {
    let key = create_server_key().public_key();
    let (client_stream, mut relay_client_side) = duplex(BUFFER_SIZE);
    let (mut relay_server_side, server_stream) = duplex(BUFFER_SIZE);
    let (mut request, mut response) = ([0; HANDSHAKE_OVERHEAD], [0; HANDSHAKE_OVERHEAD + 5]);
    let relay = async {
        relay_client_side.read_exact(&mut request).await.unwrap();
        relay_server_side.write_all(&request).await.unwrap();
        relay_server_side.read_exact(&mut response).await.unwrap();
        relay_client_side.write_all(&response).await.unwrap();
    };
    let client = connect(client_stream, &GENESIS_HASH, &key, b"", 100, ByteCounter::default());
    assert!(tokio::join!(client, run_server(server_stream), relay).0.is_ok());

    let (client_stream, mut replay_stream) = duplex(BUFFER_SIZE);
    replay_stream.write_all(&response).await.unwrap();
    let outcome = connect(client_stream, &GENESIS_HASH, &key, b"", 100, ByteCounter::default()).await;
    assert!(matches!(outcome, Err(TransportError::Authentication)));
}

#[tokio::test]
async fn the_length_limit_applies_before_the_body_arrives() {
    let (mut client, mut server) = connect_pair(ByteCounter::default()).await;
    let frames = server.writer.encrypt_messages(&[[0; 1000]]).unwrap();
    server.writer.write_frames(&frames[..2]).await.unwrap();
    let outcome = client.reader.read_message(999).await;
    assert!(matches!(outcome, Err(TransportError::MessageTooLong { length: 1000, limit: 999 })));
    let outcome = server.writer.write_message(&vec![0; MAXIMUM_MESSAGE_LENGTH + 1]).await;
    assert!(matches!(outcome, Err(TransportError::MessageTooLong { .. })));
}

#[tokio::test]
async fn a_dripped_frame_is_reported_and_survives_cancelled_reads() {
    let counter = ByteCounter::default();
    let (mut client, mut server) = connect_pair(counter.clone()).await;
    let handshake_byte_count = counter.received_byte_count();
    let frames = server.writer.encrypt_messages(&["dripped"]).unwrap();
    let (last_byte, leading_bytes) = frames.split_last().unwrap();
    for (index, byte) in leading_bytes.iter().enumerate() {
        server.writer.write_frames(&[*byte]).await.unwrap();
        tokio::select! {
            biased;
            _ = client.reader.read_message(100) => panic!("the frame is incomplete"),
            () = tokio::task::yield_now() => {}
        }
        assert_eq!(counter.received_byte_count() - handshake_byte_count, index as u64 + 1);
    }
    server.writer.write_frames(&[*last_byte]).await.unwrap();
    assert_eq!(client.reader.read_message(100).await.unwrap(), b"dripped");
}

#[tokio::test]
async fn altered_reordered_and_short_frames_are_rejected() {
    let mutations: [fn(&mut Vec<u8>); 3] =
        [|frames| frames[4] ^= 1, |frames| frames.rotate_left(MESSAGE_OVERHEAD + 3), |frames| frames[1] = 15];
    for mutate in mutations {
        let (mut client, mut server) = connect_pair(ByteCounter::default()).await;
        let mut frames = server.writer.encrypt_messages(&["one", "two"]).unwrap();
        mutate(&mut frames);
        server.writer.write_frames(&frames).await.unwrap();
        assert!(matches!(client.reader.read_message(100).await, Err(TransportError::Authentication)));
    }
}

/// A wallet and a node use different cryptographic libraries. This peer is `snow` with its defaults.
#[tokio::test]
async fn an_independent_noise_client_is_served() {
    let prologue = [b"superblock".as_slice(), &[PROTOCOL_VERSION], &GENESIS_HASH.0].concat();
    let (server_key, protocol) =
        (create_server_key().public_key(), "Noise_NK_25519_ChaChaPoly_SHA256".parse().unwrap());
    let builder = snow::Builder::new(protocol).prologue(&prologue).unwrap();
    let mut handshake = builder.remote_public_key(&server_key.0).unwrap().build_initiator().unwrap();
    let ((mut stream, server_stream), mut buffer) = (duplex(BUFFER_SIZE), [0; 200]);
    let length = handshake.write_message(b"request", &mut buffer).unwrap();
    write_frame(&mut stream, &buffer[..length]).await;
    let (mut server, request) = run_server(server_stream).await.unwrap();
    assert_eq!(request, b"request");
    let length = handshake.read_message(&read_frame(&mut stream).await, &mut buffer).unwrap();
    assert_eq!(&buffer[..length], b"first");

    let mut session = handshake.into_transport_mode().unwrap();
    for message in [b"".as_slice(), b"second", &[7; 150]] {
        let length = session.write_message(message, &mut buffer).unwrap();
        write_frame(&mut stream, &buffer[..length]).await;
        assert_eq!(server.reader.read_message(message.len()).await.unwrap(), message);
        server.writer.write_message(message).await.unwrap();
        let length = session.read_message(&read_frame(&mut stream).await, &mut buffer).unwrap();
        assert_eq!(&buffer[..length], message);
    }
}

async fn write_frame(stream: &mut DuplexStream, body: &[u8]) {
    stream.write_u16(body.len() as u16).await.unwrap();
    stream.write_all(body).await.unwrap();
}

async fn read_frame(stream: &mut DuplexStream) -> Vec<u8> {
    let mut body = vec![0; stream.read_u16().await.unwrap().into()];
    stream.read_exact(&mut body).await.unwrap();
    body
}
