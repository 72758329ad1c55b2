//! The two handshake messages.

use snow::HandshakeState;
use superblock_chain::Hash;
use superblock_wire::{
    KeyPair, PublicKey,
    noise::{HANDSHAKE_OVERHEAD, Role, create_handshake},
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{
    ByteCounter, Connection, DefaultStream, TransportError,
    frame::{FramedStream, append_frame},
};

/// All that a server sends if it cannot decrypt message 1. It is no whole length prefix, so a client of an earlier release sees
/// only a closed connection, and not the foreign reply of a captive portal.
const REFUSAL_BYTES: [u8; 1] = [0xff];

/// A stream whose handshake is in progress.
struct Handshake<S> {
    /// Boxed, because it would otherwise enlarge the future of every idle connection.
    state: Box<HandshakeState>,
    stream: FramedStream<S>,
}

impl<S: AsyncRead + AsyncWrite> Handshake<S> {
    fn new(stream: FramedStream<S>, genesis_hash: &Hash, role: Role<'_>) -> Self {
        Self { state: Box::new(create_handshake(genesis_hash, role)), stream }
    }

    fn take_message(&mut self) -> Result<Vec<u8>, TransportError> {
        self.stream
            .reader
            .take_message(HANDSHAKE_OVERHEAD, |body, message| self.state.read_message(body, message))
    }

    fn encrypt_message(&mut self, message: &[u8]) -> Result<Vec<u8>, TransportError> {
        let mut frame = Vec::new();
        append_frame(&mut frame, message, HANDSHAKE_OVERHEAD, |message, body| {
            self.state.write_message(message, body)
        })?;
        Ok(frame)
    }

    fn finish(self) -> Connection<S> {
        Connection::new(*self.state, self.stream)
    }
}

/// Sends `first_request` to the server that owns `server_key` and returns its first response, of
/// at most `response_length_limit` bytes.
pub async fn connect<S: AsyncRead + AsyncWrite>(
    stream: S,
    genesis_hash: &Hash,
    server_key: &PublicKey,
    first_request: &[u8],
    response_length_limit: usize,
    counter: ByteCounter,
) -> Result<(Connection<S>, Vec<u8>), TransportError> {
    let stream = FramedStream::new(stream, counter);
    let mut handshake = Handshake::new(stream, genesis_hash, Role::Client { server_key });
    let frame = handshake.encrypt_message(first_request)?;
    handshake.stream.writer.write_bytes(&frame).await?;
    match handshake.stream.reader.receive_frame(response_length_limit, HANDSHAKE_OVERHEAD).await {
        Ok(()) => handshake.take_message().map(|first_response| (handshake.finish(), first_response)),
        Err(TransportError::Closed) if handshake.stream.reader.buffer == REFUSAL_BYTES => {
            Err(TransportError::HandshakeRefused)
        }
        Err(TransportError::Closed) => Err(TransportError::HandshakeClosed),
        Err(error) => Err(error),
    }
}

/// Reads a client's first request, of at most `request_length_limit` bytes.
pub async fn accept<S: AsyncRead + AsyncWrite>(
    stream: S,
    genesis_hash: &Hash,
    key_pair: &KeyPair,
    request_length_limit: usize,
    counter: ByteCounter,
) -> Result<(IncomingConnection<S>, Vec<u8>), TransportError> {
    EncryptedRequest::receive(stream, request_length_limit, counter)
        .await?
        .decrypt(genesis_hash, key_pair)
        .await
}

/// The two steps of [`accept`], for a server that schedules its key exchanges.
pub struct EncryptedRequest<S = DefaultStream>(FramedStream<S>);

impl<S: AsyncRead + AsyncWrite> EncryptedRequest<S> {
    /// Reads handshake message 1, with a request of at most `length_limit` bytes.
    pub async fn receive(
        stream: S,
        length_limit: usize,
        counter: ByteCounter,
    ) -> Result<Self, TransportError> {
        let mut stream = FramedStream::new(stream, counter);
        stream.reader.receive_frame(length_limit, HANDSHAKE_OVERHEAD).await?;
        Ok(Self(stream))
    }

    /// Runs the first key exchange and returns the client's first request. If that fails, it tells the client.
    pub async fn decrypt(
        self,
        genesis_hash: &Hash,
        key_pair: &KeyPair,
    ) -> Result<(IncomingConnection<S>, Vec<u8>), TransportError> {
        let mut handshake = Handshake::new(self.0, genesis_hash, Role::Server { key_pair });
        let result = handshake.take_message();
        if result.is_err() {
            handshake.stream.writer.write_bytes(&REFUSAL_BYTES).await.ok();
        }
        result.map(|first_request| (IncomingConnection(handshake), first_request))
    }
}

/// A connection whose client waits for the first response.
pub struct IncomingConnection<S = DefaultStream>(Handshake<S>);

impl<S: AsyncRead + AsyncWrite> IncomingConnection<S> {
    /// Completes the handshake and sends `responses` in one write. The first of them is the
    /// handshake's payload, which is empty if there are none.
    pub async fn respond(self, responses: &[impl AsRef<[u8]>]) -> Result<Connection<S>, TransportError> {
        let (mut connection, frames) = self.encrypt_responses(responses)?;
        connection.writer.write_frames(&frames).await?;
        Ok(connection)
    }

    /// Like [`Self::respond`], but returns the frames for the caller to write.
    pub fn encrypt_responses(
        mut self,
        responses: &[impl AsRef<[u8]>],
    ) -> Result<(Connection<S>, Vec<u8>), TransportError> {
        let mut frames = self.0.encrypt_message(responses.first().map_or(&[], AsRef::as_ref))?;
        let mut connection = self.0.finish();
        connection.writer.append_frames(&mut frames, responses.get(1..).unwrap_or_default())?;
        Ok((connection, frames))
    }
}
