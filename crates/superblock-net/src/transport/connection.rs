//! An established connection and its two halves.

use std::sync::Arc;

use snow::{HandshakeState, StatelessTransportState};
use superblock_wire::noise::MESSAGE_OVERHEAD;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::{
    ByteCounter, DefaultStream, TransportError,
    frame::{FrameReader, FrameWriter, FramedStream, append_frame},
};

/// A connection after its handshake. The halves may move to different tasks; the stream closes
/// when both are dropped.
pub struct Connection<S = DefaultStream> {
    /// The receiving half.
    pub reader: MessageReader<S>,
    /// The sending half.
    pub writer: MessageWriter<S>,
}

impl<S> Connection<S> {
    pub(super) fn new(handshake: HandshakeState, stream: FramedStream<S>) -> Self {
        let keys = Arc::new(handshake.into_stateless_transport_mode().expect("both messages were processed"));
        Self {
            reader: MessageReader { frame_reader: stream.reader, keys: keys.clone(), nonce: 0 },
            writer: MessageWriter { frame_writer: stream.writer, keys, nonce: 0 },
        }
    }
}

#[cfg(not(target_family = "wasm"))]
impl Connection {
    /// Moves the stream to the I/O driver of the current runtime.
    pub fn move_to_current_runtime(mut self) -> std::io::Result<Self> {
        let stream = self.reader.frame_reader.stream.unsplit(self.writer.frame_writer.stream);
        (self.reader.frame_reader.stream, self.writer.frame_writer.stream) =
            tokio::io::split(DefaultStream::from_std(stream.into_std()?)?);
        Ok(self)
    }
}

/// The receiving half of a [`Connection`].
pub struct MessageReader<S = DefaultStream> {
    frame_reader: FrameReader<S>,
    keys: Arc<StatelessTransportState>,
    nonce: u64,
}

impl<S: AsyncRead> MessageReader<S> {
    /// Returns the counter that the handshake was given.
    pub fn get_byte_counter(&self) -> &ByteCounter {
        &self.frame_reader.counter
    }

    /// Makes each read ask for `length` bytes. Linux can fail to grow the receive window of a stream that is read frame by frame.
    pub fn set_expected_length(&mut self, length: usize) {
        self.frame_reader.expected_length = length;
    }

    /// Returns the next message. One longer than `length_limit` fails as soon as its length prefix
    /// arrives. Cancel safe: a partly read frame is kept for the next call.
    pub async fn read_message(&mut self, length_limit: usize) -> Result<Vec<u8>, TransportError> {
        self.frame_reader.receive_frame(length_limit, MESSAGE_OVERHEAD).await?;
        let decrypt = |body: &[u8], message: &mut [u8]| self.keys.read_message(self.nonce, body, message);
        let message = self.frame_reader.take_message(MESSAGE_OVERHEAD, decrypt)?;
        self.nonce += 1;
        Ok(message)
    }
}

/// The sending half of a [`Connection`]. After a cancelled write the connection must be dropped.
pub struct MessageWriter<S = DefaultStream> {
    frame_writer: FrameWriter<S>,
    keys: Arc<StatelessTransportState>,
    nonce: u64,
}

impl<S: AsyncWrite> MessageWriter<S> {
    /// Sends one message.
    pub async fn write_message(&mut self, message: &[u8]) -> Result<(), TransportError> {
        self.write_messages(&[message]).await
    }

    /// Sends `messages` in one write.
    pub async fn write_messages(&mut self, messages: &[impl AsRef<[u8]>]) -> Result<(), TransportError> {
        let frames = self.encrypt_messages(messages)?;
        self.write_frames(&frames).await
    }

    /// Returns the frames of `messages`, which must go to [`Self::write_frames`] in order.
    pub fn encrypt_messages(&mut self, messages: &[impl AsRef<[u8]>]) -> Result<Vec<u8>, TransportError> {
        let mut frames = Vec::new();
        self.append_frames(&mut frames, messages)?;
        Ok(frames)
    }

    /// Writes already encrypted frames, or any part of them.
    pub async fn write_frames(&mut self, frames: &[u8]) -> Result<(), TransportError> {
        self.frame_writer.write_bytes(frames).await
    }

    /// Signals the end of the stream to the peer.
    pub async fn shutdown(&mut self) -> Result<(), TransportError> {
        Ok(self.frame_writer.stream.shutdown().await?)
    }

    pub(super) fn append_frames(
        &mut self,
        frames: &mut Vec<u8>,
        messages: &[impl AsRef<[u8]>],
    ) -> Result<(), TransportError> {
        frames.reserve(messages.iter().map(|message| message.as_ref().len() + MESSAGE_OVERHEAD).sum());
        for message in messages {
            append_frame(frames, message.as_ref(), MESSAGE_OVERHEAD, |message, body| {
                self.keys.write_message(self.nonce, message, body)
            })?;
            self.nonce += 1;
        }
        Ok(())
    }
}
