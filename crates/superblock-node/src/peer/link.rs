//! Peer messages over the transport. A message is split into fragments of a fixed length, and the
//! first shorter fragment, which may be empty, ends it.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use superblock_chain::Hash;
use superblock_net::{
    dial,
    transport::{self, ByteCounter, Connection, MessageReader, MessageWriter, TransportError},
};
use superblock_wire::{PeerAddress, PublicKey, Request, decode, encode};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpSocket, TcpStream},
};

use super::{
    PeerError, Violation,
    protocol::{Hello, MAXIMUM_MESSAGE_BYTES, Message, PeerRequest, PeerResponse, check_length},
};

const FRAGMENT_LENGTH: usize = 16 * 1024;
/// A `Hello` needs under 3 KiB. Many connections can be waiting for one.
const MAXIMUM_HELLO_BYTES: usize = FRAGMENT_LENGTH - 1;
/// After this many bytes of a response, more fragments or responses probably follow. A batch of headers has 7 KiB.
const LONG_RESPONSE_BYTES: usize = 4096;
/// The first byte of an encoded [`Message::Response`].
const RESPONSE_TAG: u8 = 4;

/// Both directions of a peer connection.
pub struct Link<S = TcpStream> {
    /// The receiving half.
    pub reader: LinkReader<S>,
    /// The sending half.
    pub writer: LinkWriter<S>,
}

/// The receiving half of a [`Link`].
pub struct LinkReader<S = TcpStream> {
    reader: MessageReader<S>,
    /// The message that the next read returns.
    unread_message: Option<Box<Message>>,
}

/// The sending half of a [`Link`].
pub struct LinkWriter<S = TcpStream>(MessageWriter<S>);

impl<S> From<Connection<S>> for Link<S> {
    fn from(connection: Connection<S>) -> Self {
        Self {
            reader: LinkReader { reader: connection.reader, unread_message: None },
            writer: LinkWriter(connection.writer),
        }
    }
}

impl Link {
    /// Connects to the peer network of the node at `address`, and returns its resolved address too.
    pub async fn connect(
        address: &PeerAddress,
        source_ip: Option<IpAddr>,
        genesis_hash: &Hash,
    ) -> Result<(Self, SocketAddr), TransportError> {
        Self::connect_sockets(
            &resolve_targets(source_ip, address).await?,
            &address.key,
            source_ip,
            genesis_hash,
        )
        .await
    }

    /// Connects to the node with `key` at the first of `targets` that accepts.
    pub(super) async fn connect_sockets(
        targets: &[SocketAddr],
        key: &PublicKey,
        source_ip: Option<IpAddr>,
        genesis_hash: &Hash,
    ) -> Result<(Self, SocketAddr), TransportError> {
        let stream = connect_tcp(source_ip, targets).await?;
        let socket_address = stream.peer_addr()?;
        let request = encode(&Request::JoinPeerNetwork);
        let (connection, _) =
            transport::connect(stream, genesis_hash, key, &request, 0, ByteCounter::default()).await?;
        Ok((connection.into(), socket_address))
    }

    /// Sends `hello` and returns the peer's.
    pub async fn exchange_hello(&mut self, hello: Hello) -> Result<Hello, PeerError> {
        self.writer.write_message(&Message::Hello(hello)).await?;
        self.read_hello().await
    }

    /// Answers a survey's one request with `unix_seconds`. Returns only if the peer sends more, and so is no survey.
    pub(super) async fn answer_survey(&mut self, unix_seconds: u64) -> Result<(), PeerError> {
        let mut message = self.reader.read_fragments(MAXIMUM_HELLO_BYTES, |_| {}).await?;
        if matches!(&message, Message::Request(request) if *request == PeerRequest::TIME) {
            self.writer.write_message(&Message::Response(PeerResponse::Time(unix_seconds))).await?;
            message = self.reader.read_fragments(MAXIMUM_HELLO_BYTES, |_| {}).await?;
        }
        self.reader.unread_message = Some(Box::new(message));
        Ok(())
    }

    /// Ends the outgoing stream, and discards up to one message's fragments, so that their sender gets no reset.
    pub(super) async fn close_gracefully(mut self) -> Result<(), TransportError> {
        self.writer.0.shutdown().await?;
        for _ in 0..=MAXIMUM_MESSAGE_BYTES / FRAGMENT_LENGTH {
            self.reader.reader.read_message(FRAGMENT_LENGTH).await?;
        }
        Ok(())
    }

    pub(super) async fn read_hello(&mut self) -> Result<Hello, PeerError> {
        match self.reader.read_fragments(MAXIMUM_HELLO_BYTES, |_| {}).await? {
            Message::Hello(hello) => Ok(hello),
            _ => Err(Violation::MessageOrder.into()),
        }
    }
}

/// Connects to an IP address of `address` that is in the family of `source_ip`. Its segments are as small as a wallet's, so a path
/// that drops larger packets fails no audit that a wallet's would pass.
pub(crate) async fn connect_from(source_ip: Option<IpAddr>, address: &PeerAddress) -> io::Result<TcpStream> {
    let configure_socket = |socket: &TcpSocket| {
        // Apple's systems refuse this option before the connect.
        let _ = socket2::SockRef::from(socket).set_tcp_mss(dial::MAXIMUM_SEGMENT_BYTES);
        bind_source(socket, source_ip)
    };
    dial::connect_first(&resolve_targets(source_ip, address).await?, configure_socket).await
}

async fn connect_tcp(source_ip: Option<IpAddr>, targets: &[SocketAddr]) -> io::Result<TcpStream> {
    dial::connect_first(targets, |socket| bind_source(socket, source_ip)).await
}

fn bind_source(socket: &TcpSocket, source_ip: Option<IpAddr>) -> io::Result<()> {
    source_ip.map_or(Ok(()), |ip| socket.bind((ip, 0).into()))
}

/// Returns the sockets of `address` that are in the family of `source_ip`.
pub(super) async fn resolve_targets(
    source_ip: Option<IpAddr>,
    address: &PeerAddress,
) -> io::Result<Vec<SocketAddr>> {
    let mut targets = dial::resolve_host(&dial::get_system_resolver(), &address.host, address.port).await?;
    let Some(source_ip) = source_ip else { return Ok(targets) };
    targets.retain(|target| target.is_ipv4() == source_ip.is_ipv4());
    if targets.is_empty() {
        return Err(io::Error::other(format!(
            "{} has no IP address in the family of {source_ip}",
            address.host
        )));
    }
    Ok(targets)
}

impl<S: AsyncRead> LinkReader<S> {
    /// Returns the next message. After a cancelled call the link must be dropped.
    pub async fn read_message(&mut self) -> Result<Message, PeerError> {
        self.read_fragments(MAXIMUM_MESSAGE_BYTES, |_| {}).await
    }

    pub(super) fn get_byte_counter(&self) -> ByteCounter {
        self.reader.get_byte_counter().clone()
    }

    /// Returns the next message, of at most `length_limit` bytes. After each fragment, `record_fragment` receives
    /// whether the message is a response.
    pub(super) async fn read_fragments(
        &mut self,
        length_limit: usize,
        record_fragment: impl Fn(bool),
    ) -> Result<Message, PeerError> {
        if let Some(message) = self.unread_message.take() {
            return Ok(*message);
        }
        let mut buffer = MessageBuffer { bytes: Vec::new(), length_limit };
        loop {
            let fragment = self.reader.read_message(FRAGMENT_LENGTH).await?;
            buffer.append_fragment(&fragment)?;
            let is_response = buffer.bytes.first() == Some(&RESPONSE_TAG);
            record_fragment(is_response);
            self.reader.set_expected_length(if is_response && buffer.bytes.len() >= LONG_RESPONSE_BYTES {
                length_limit
            } else {
                0
            });
            if fragment.len() < FRAGMENT_LENGTH {
                return Ok(buffer.decode_message()?);
            }
        }
    }
}

/// An incomplete message.
struct MessageBuffer {
    bytes: Vec<u8>,
    length_limit: usize,
}

impl MessageBuffer {
    fn append_fragment(&mut self, fragment: &[u8]) -> Result<(), Violation> {
        check_length("bytes", self.bytes.len() + fragment.len(), self.length_limit)?;
        self.bytes.extend_from_slice(fragment);
        Ok(())
    }

    fn decode_message(self) -> Result<Message, Violation> {
        let message: Message = decode(&self.bytes).map_err(|error| Violation::Encoding(error.to_string()))?;
        message.check_limits().map(|()| message)
    }
}

impl<S: AsyncWrite> LinkWriter<S> {
    /// Sends one message. After a cancelled call the link must be dropped.
    pub async fn write_message(&mut self, message: &Message) -> Result<(), PeerError> {
        Ok(self.0.write_messages(&split_fragments(&encode(message))).await?)
    }

    pub(super) async fn write_fragment(&mut self, fragment: &[u8]) -> Result<(), PeerError> {
        Ok(self.0.write_message(fragment).await?)
    }
}

/// Returns the fragments of the encoded message `bytes`.
pub(super) fn split_fragments(bytes: &[u8]) -> Vec<&[u8]> {
    let (full_fragments, last_fragment) = bytes.split_at(bytes.len() - bytes.len() % FRAGMENT_LENGTH);
    full_fragments.chunks(FRAGMENT_LENGTH).chain([last_fragment]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::protocol::PeerResponse;

    #[test]
    fn oversized_hello_is_not_buffered() {
        let mut buffer = MessageBuffer { bytes: Vec::new(), length_limit: MAXIMUM_HELLO_BYTES };
        let result = buffer.append_fragment(&[0; FRAGMENT_LENGTH]);
        assert_eq!(buffer.bytes.capacity(), 0);
        assert!(matches!(result, Err(Violation::Limit { limit: MAXIMUM_HELLO_BYTES, .. })));
    }

    #[test]
    fn responses_start_with_their_tag() {
        assert_eq!(encode(&Message::Response(PeerResponse::Unavailable))[0], RESPONSE_TAG);
    }
}
