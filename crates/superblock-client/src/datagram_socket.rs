//! UDP.

use std::{
    io,
    mem::MaybeUninit,
    net::SocketAddr,
    task::{Context, Poll},
};

use socket2::SockRef;
use superblock_net::dial::bind_udp_socket;
use superblock_wire::PeerAddress;
use tokio::{io::ReadBuf, net::UdpSocket};

/// No datagram is truncated, because the timeouts must know for how long it has occupied the link.
const RECEIVE_BUFFER_SIZE: usize = 65_536;
/// An estimate of what a queued datagram occupies of a receive buffer besides its own bytes.
const QUEUED_DATAGRAM_OVERHEAD: usize = 1024;

/// One UDP socket per address family, each opened by its first datagram. Hosts must be IP addresses.
#[derive(Debug, Default)]
pub struct UdpSockets {
    sockets: [Option<UdpSocket>; 2],
    /// Alternates, so that a flood of one socket does not starve the other.
    first_index: usize,
    /// By socket, the part of its receive buffer that has been read since the last [`DatagramSocket::take_overflow`].
    backlog_byte_counts: [usize; 2],
}

impl DatagramSocket for UdpSockets {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        let address = peer.to_socket_address().ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("host {} is not an IP address", peer.host))
        })?;
        let socket = match &mut self.sockets[usize::from(address.is_ipv6())] {
            Some(socket) => socket,
            slot => {
                let socket = bind_udp_socket(address.ip())?;
                socket.set_nonblocking(true)?;
                slot.insert(UdpSocket::from_std(socket)?)
            }
        };
        // The runtime would refuse to send until it has seen that a new socket is writable.
        SockRef::from(&*socket).send_to(datagram, &address.into()).map(drop)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let mut bytes = [MaybeUninit::uninit(); RECEIVE_BUFFER_SIZE];
        self.first_index ^= 1;
        for index in [self.first_index, self.first_index ^ 1] {
            let slot = &mut self.sockets[index];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            match slot.as_ref().map(|socket| socket.poll_recv_from(context, &mut buffer)) {
                Some(Poll::Ready(Ok(source))) => {
                    self.backlog_byte_counts[index] += buffer.filled().len() + QUEUED_DATAGRAM_OVERHEAD;
                    return Poll::Ready((source, buffer.filled().to_vec()));
                }
                // Windows reports an earlier datagram's closed port in this way.
                Some(Poll::Ready(Err(error))) if error.kind() == io::ErrorKind::ConnectionReset => {
                    context.waker().wake_by_ref();
                }
                // iOS reclaims the sockets of a suspended app. The next datagram opens another.
                Some(Poll::Ready(Err(_))) => *slot = None,
                Some(Poll::Pending) | None => {}
            }
        }
        Poll::Pending
    }

    /// No portable call reports drops, so reading three quarters of a receive buffer without a pause counts as one.
    fn take_overflow(&mut self) -> bool {
        let byte_counts = std::mem::take(&mut self.backlog_byte_counts);
        self.sockets.iter().zip(byte_counts).any(|(slot, byte_count)| {
            let size = slot
                .as_ref()
                .filter(|_| byte_count > 0)
                .and_then(|socket| SockRef::from(socket).recv_buffer_size().ok());
            size.is_some_and(|size| 4 * byte_count >= 3 * size)
        })
    }
}

/// Carries the datagrams of one sync. A request can have several replies, or none.
pub trait DatagramSocket: Send {
    /// Sends `datagram` to `peer`, or loses it. Must not block. A full buffer gives `WouldBlock`.
    /// After an error that is no failure of the device, the peer is asked by TCP.
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()>;
    /// Returns the next received datagram with its source. The client ignores the source, and
    /// authenticates the contents.
    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)>;
    /// Returns whether a full receive buffer may have dropped datagrams since the last call. The client calls it whenever
    /// it has read all that was queued.
    fn take_overflow(&mut self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn oversized_datagrams_keep_their_length_and_starve_no_other_socket() {
        let (mut sockets, sender) = (UdpSockets::default(), UdpSocket::bind("127.0.0.1:0").await.unwrap());
        for (slot, lengths) in sockets.sockets.iter_mut().zip([&[9000; 3][..], &[100]]) {
            let socket = slot.insert(UdpSocket::bind("127.0.0.1:0").await.unwrap());
            for length in lengths {
                sender.send_to(&vec![0; *length], socket.local_addr().unwrap()).await.unwrap();
            }
            socket.readable().await.unwrap();
        }
        let mut lengths = Vec::new();
        for _ in 0..2 {
            lengths.push(poll_fn(|context| sockets.poll_datagram(context)).await.1.len());
        }
        lengths.sort_unstable();
        assert_eq!(lengths, [100, 9000]);
    }
}
