//! The UDP socket, with batched reads and segmented writes.

use std::{
    cell::RefCell,
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
};

use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use superblock_wire::datagram::MAXIMUM_DATAGRAM_SIZE;
use tokio::{io::Interest, net::UdpSocket};

/// The operating system lowers this to its own maximum (`net.core.rmem_max` on Linux).
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The kernel can deliver up to 64 KiB of one sender's datagrams as one. The excess keeps the starts
/// of the buffers in different cache sets.
const RECEIVE_BUFFER_BYTES: usize = (64 << 10) + 448;

thread_local! {
    /// Only the pages that the kernel writes become resident.
    static RECEIVE_BUFFERS: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * RECEIVE_BUFFER_BYTES]);
}

/// A socket that no runtime reads yet.
pub(super) struct BoundSocket(std::net::UdpSocket, UdpSocketState);

pub(super) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// The two ends of a request. A client accepts a reply only from the address that it sent to, which
/// on a host with several addresses need not be the default one.
#[derive(Clone, Copy)]
pub(super) struct ReplyPath {
    pub client: SocketAddr,
    pub local_ip: Option<IpAddr>,
}

impl BoundSocket {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self(socket, state))
    }

    /// Registers the socket with the current runtime.
    pub(super) fn register(self) -> io::Result<DatagramSocket> {
        Ok(DatagramSocket { socket: UdpSocket::from_std(self.0)?, state: self.1 })
    }
}

impl DatagramSocket {
    pub(super) async fn wait_until_readable(&self) {
        self.socket.readable().await.expect("the runtime outlives its tasks");
    }

    /// Passes one batch of waiting datagrams to `handle_datagram`. Returns whether more may wait.
    pub(super) fn receive_batch(&self, mut handle_datagram: impl FnMut(&[u8], ReplyPath)) -> bool {
        RECEIVE_BUFFERS.with_borrow_mut(|bytes| {
            let mut buffers = bytes.chunks_mut(RECEIVE_BUFFER_BYTES);
            let mut slices: [_; BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(buffers.next().unwrap_or_default()));
            let (mut metadata, mut count) = ([RecvMeta::default(); BATCH_SIZE], 0);
            let result = self.socket.try_io(Interest::READABLE, || {
                count = self.state.recv((&self.socket).into(), &mut slices, &mut metadata)?;
                // A partial batch has emptied the socket, which saves the read that would find it empty.
                if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            for (slice, metadata) in slices.iter().zip(&metadata).take(count) {
                let path = ReplyPath { client: metadata.addr, local_ip: metadata.dst_ip };
                match &slice[..metadata.len.min(slice.len())] {
                    [] => handle_datagram(&[], path),
                    bytes => bytes
                        .chunks(metadata.stride.max(1))
                        .for_each(|datagram| handle_datagram(datagram, path)),
                }
            }
            result.is_ok()
        })
    }

    /// Sends the concatenated `datagrams`, of which all but the last have [`MAXIMUM_DATAGRAM_SIZE`]
    /// bytes. One that cannot be sent is lost like any other datagram.
    pub(super) fn send_datagrams(&self, datagrams: &[u8], path: ReplyPath) {
        for contents in datagrams.chunks(self.state.max_gso_segments() * MAXIMUM_DATAGRAM_SIZE) {
            let transmit = Transmit {
                destination: path.client,
                ecn: None,
                contents,
                segment_size: Some(MAXIMUM_DATAGRAM_SIZE).filter(|size| contents.len() > *size),
                src_ip: path.local_ip,
            };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::debug!(address = %path.client, %error, "cannot send a datagram");
            }
        }
    }
}
