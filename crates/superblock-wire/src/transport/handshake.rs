//! The two handshake messages.

use snow::{Builder, HandshakeState};
use superblock_chain::Hash;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadHalf, WriteHalf},
    net::TcpStream,
};

use super::{
    ByteCounter, Connection, HANDSHAKE_OVERHEAD, PROTOCOL_VERSION, TransportError,
    frame::{FrameReader, FrameWriter, append_frame},
};
use crate::{KeyPair, PublicKey};

const NOISE_PROTOCOL: &str = "Noise_NK_25519_ChaChaPoly_SHA256";

enum Role<'a> {
    Client { server_key: &'a PublicKey },
    Server { key_pair: &'a KeyPair },
}

fn start_handshake(genesis_hash: &Hash, role: Role<'_>) -> Result<HandshakeState, snow::Error> {
    let prologue = [b"superblock".as_slice(), &[PROTOCOL_VERSION], &genesis_hash.0].concat();
    let builder = Builder::new(NOISE_PROTOCOL.parse()?).prologue(&prologue)?;
    match role {
        Role::Client { server_key } => builder.remote_public_key(&server_key.0)?.build_initiator(),
        Role::Server { key_pair } => builder.local_private_key(key_pair.private_key())?.build_responder(),
    }
}

/// A stream whose handshake is in progress.
struct Handshake<S> {
    state: HandshakeState,
    reader: FrameReader<ReadHalf<S>>,
    writer: FrameWriter<WriteHalf<S>>,
}

impl<S: AsyncRead + AsyncWrite> Handshake<S> {
    fn new(stream: S, genesis_hash: &Hash, role: Role<'_>, counter: ByteCounter) -> Self {
        let (read_half, write_half) = tokio::io::split(stream);
        Self {
            state: start_handshake(genesis_hash, role).expect("the protocol name and key sizes are constant"),
            reader: FrameReader::new(read_half, counter.clone()),
            writer: FrameWriter { stream: write_half, counter },
        }
    }

    async fn read_message(&mut self, length_limit: usize) -> Result<Vec<u8>, TransportError> {
        let decrypt = |body: &[u8], message: &mut [u8]| self.state.read_message(body, message);
        self.reader.read_frame(length_limit, HANDSHAKE_OVERHEAD, decrypt).await
    }

    fn encrypt_message(&mut self, message: &[u8]) -> Result<Vec<u8>, TransportError> {
        let mut frame = Vec::new();
        append_frame(&mut frame, message, HANDSHAKE_OVERHEAD, |message, body| {
            self.state.write_message(message, body)
        })?;
        Ok(frame)
    }

    fn finish(self) -> Connection<S> {
        Connection::new(self.state, self.reader, self.writer)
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
    let mut handshake = Handshake::new(stream, genesis_hash, Role::Client { server_key }, counter);
    let frame = handshake.encrypt_message(first_request)?;
    handshake.writer.write_bytes(&frame).await?;
    match handshake.read_message(response_length_limit).await {
        Ok(first_response) => Ok((handshake.finish(), first_response)),
        Err(TransportError::Closed) => Err(TransportError::HandshakeRefused),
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
    let mut handshake = Handshake::new(stream, genesis_hash, Role::Server { key_pair }, counter);
    let first_request = handshake.read_message(request_length_limit).await?;
    Ok((IncomingConnection(handshake), first_request))
}

/// A connection whose client waits for the first response.
pub struct IncomingConnection<S = TcpStream>(Handshake<S>);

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
