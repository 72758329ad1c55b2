//! Length-prefixed frames and byte counts.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use superblock_wire::noise::{LENGTH_PREFIX_SIZE, MAXIMUM_MESSAGE_LENGTH};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};

use super::TransportError;

/// The least that one read asks for, so that a short frame and its prefix cost one system call.
const READ_AHEAD_LENGTH: usize = 512;

/// Counts the bytes on the wire, handshakes and partial frames included. Clones share the counts,
/// so one counter can total several connections and outlive them.
#[derive(Clone, Default)]
pub struct ByteCounter(Arc<Counts>);

#[derive(Default)]
struct Counts {
    sent: AtomicU64,
    received: AtomicU64,
}

impl ByteCounter {
    /// Returns the number of bytes written.
    pub fn sent_byte_count(&self) -> u64 {
        self.0.sent.load(Ordering::Relaxed)
    }

    /// Returns the number of bytes read.
    pub fn received_byte_count(&self) -> u64 {
        self.0.received.load(Ordering::Relaxed)
    }

    /// Returns the number of bytes written and read.
    pub fn count_bytes(&self) -> u64 {
        self.sent_byte_count() + self.received_byte_count()
    }

    /// Adds `byte_count` written bytes.
    pub(crate) fn record_sent(&self, byte_count: usize) {
        self.0.sent.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Adds `byte_count` read bytes.
    pub(crate) fn record_received(&self, byte_count: usize) {
        self.0.received.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}

/// Appends one frame of `message.len() + overhead` bytes, whose body `encrypt` writes.
pub(super) fn append_frame(
    frames: &mut Vec<u8>,
    message: &[u8],
    overhead: usize,
    encrypt: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, snow::Error>,
) -> Result<(), TransportError> {
    check_length(message.len(), MAXIMUM_MESSAGE_LENGTH)?;
    let body_length = message.len() + overhead - LENGTH_PREFIX_SIZE;
    frames.extend((body_length as u16).to_be_bytes());
    let body_start = frames.len();
    frames.resize(body_start + body_length, 0);
    encrypt(message, &mut frames[body_start..]).map_err(|_| TransportError::Authentication)?;
    Ok(())
}

fn check_length(length: usize, limit: usize) -> Result<(), TransportError> {
    if length > limit { Err(TransportError::MessageTooLong { length, limit }) } else { Ok(()) }
}

pub(super) struct FramedStream<S> {
    pub(super) reader: FrameReader<S>,
    pub(super) writer: FrameWriter<S>,
}

impl<S: AsyncRead + AsyncWrite> FramedStream<S> {
    pub(super) fn new(stream: S, counter: ByteCounter) -> Self {
        let (read_half, write_half) = tokio::io::split(stream);
        Self {
            reader: FrameReader {
                stream: read_half,
                buffer: Vec::new(),
                expected_length: 0,
                counter: counter.clone(),
            },
            writer: FrameWriter { stream: write_half, counter },
        }
    }
}

pub(super) struct FrameReader<S> {
    pub(super) stream: ReadHalf<S>,
    /// Bytes that were read but not yet returned.
    pub(super) buffer: Vec<u8>,
    /// The bytes that one read asks for, if more than it needs.
    pub(super) expected_length: usize,
    pub(super) counter: ByteCounter,
}

impl<S: AsyncRead> FrameReader<S> {
    /// Buffers one frame of at most `length_limit + overhead` bytes. Cancel safe.
    pub(super) async fn receive_frame(
        &mut self,
        length_limit: usize,
        overhead: usize,
    ) -> Result<(), TransportError> {
        self.fill_buffer(LENGTH_PREFIX_SIZE).await?;
        let frame_length = self.get_frame_length();
        check_length(
            frame_length.checked_sub(overhead).ok_or(TransportError::Authentication)?,
            length_limit,
        )?;
        self.fill_buffer(frame_length).await
    }

    fn get_frame_length(&self) -> usize {
        LENGTH_PREFIX_SIZE + usize::from(u16::from_be_bytes([self.buffer[0], self.buffer[1]]))
    }

    /// Removes the frame that [`Self::receive_frame`] buffered and returns what `decrypt` makes of
    /// its body.
    pub(super) fn take_message(
        &mut self,
        overhead: usize,
        decrypt: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, snow::Error>,
    ) -> Result<Vec<u8>, TransportError> {
        let frame_length = self.get_frame_length();
        // The remainder gets a new allocation, so that an idle connection keeps no large buffer.
        let remainder = self.buffer[frame_length..].to_vec();
        let frame = std::mem::replace(&mut self.buffer, remainder);
        let mut message = vec![0; frame_length - overhead];
        decrypt(&frame[LENGTH_PREFIX_SIZE..frame_length], &mut message)
            .map_err(|_| TransportError::Authentication)?;
        Ok(message)
    }

    async fn fill_buffer(&mut self, length: usize) -> Result<(), TransportError> {
        while self.buffer.len() < length {
            self.buffer
                .reserve_exact(length.max(READ_AHEAD_LENGTH).max(self.expected_length) - self.buffer.len());
            match self.stream.read_buf(&mut self.buffer).await? {
                0 => return Err(TransportError::Closed),
                byte_count => self.counter.record_received(byte_count),
            }
        }
        Ok(())
    }
}

pub(super) struct FrameWriter<S> {
    pub(super) stream: WriteHalf<S>,
    counter: ByteCounter,
}

impl<S: AsyncWrite> FrameWriter<S> {
    pub(super) async fn write_bytes(&mut self, bytes: &[u8]) -> Result<(), TransportError> {
        self.stream.write_all(bytes).await?;
        self.counter.record_sent(bytes.len());
        Ok(self.stream.flush().await?)
    }
}
