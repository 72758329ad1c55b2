//! UDP.

use std::{
    io,
    mem::MaybeUninit,
    net::SocketAddr,
    task::{Context, Poll},
};

use socket2::SockRef;
use superblock_wire::{PeerAddress, datagram::MAXIMUM_DATAGRAM_SIZE, dial::bind_udp_socket};
use tokio::{io::ReadBuf, net::UdpSocket};

/// One UDP socket per address family, each opened by its first datagram. Hosts must be IP addresses.
#[derive(Debug, Default)]
pub struct UdpSockets([Option<UdpSocket>; 2]);

impl DatagramSocket for UdpSockets {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        let address = peer.to_socket_address().ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("host {} is not an IP address", peer.host))
        })?;
        let socket = match &mut self.0[usize::from(address.is_ipv6())] {
            Some(socket) => socket,
            slot => {
                let socket = bind_udp_socket(address.ip())?;
                socket.set_nonblocking(true)?;
                slot.insert(UdpSocket::from_std(socket)?)
            }
        };
        // The runtime would refuse to send until it has seen that a new socket is writable.
        match SockRef::from(&*socket).send_to(datagram, &address.into()) {
            // A full buffer is a loss like any other.
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let mut bytes = [MaybeUninit::uninit(); MAXIMUM_DATAGRAM_SIZE];
        for slot in &mut self.0 {
            let mut buffer = ReadBuf::uninit(&mut bytes);
            match slot.as_ref().map(|socket| socket.poll_recv_from(context, &mut buffer)) {
                Some(Poll::Ready(Ok(source))) => return Poll::Ready((source, buffer.filled().to_vec())),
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
}

/// Carries the datagrams of one sync. A request can have several replies, or none.
pub trait DatagramSocket: Send {
    /// Sends `datagram` to `peer`, or loses it. Must not block. After an error the peer is asked by TCP.
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()>;
    /// Returns the next received datagram with its source. The client ignores the source, and
    /// authenticates the contents.
    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)>;
}
