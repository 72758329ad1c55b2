//! Loopback ports that stay reserved while their node is down.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
};

use socket2::{Domain, Socket, Type};

const ATTEMPT_COUNT: usize = 64;
/// A UDP socket on this address keeps clients' sockets off its port, but not a node on 127.0.0.1.
const UDP_RESERVATION_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// A free loopback port for a listener that sets `SO_REUSEADDR`, as `std` and `tokio` do.
///
/// On Linux a bound socket that does not listen lets such a listener bind the same port, refuses
/// connections otherwise, and keeps the kernel from assigning the port to anyone else. Other systems
/// do not permit the second bind, so there the port is released at once.
#[derive(Debug)]
pub struct ReservedPort {
    address: SocketAddr,
    _tcp_socket: Option<Socket>,
    udp_socket: Option<UdpSocket>,
}

impl ReservedPort {
    /// Reserves a port that is free for TCP and UDP.
    pub fn reserve() -> io::Result<Self> {
        (1..ATTEMPT_COUNT)
            .fold(Self::reserve_tcp_first(), |result, _| result.or_else(|_| Self::reserve_tcp_first()))
    }

    fn reserve_tcp_first() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        let address = socket.local_addr()?.as_socket().expect("an IPv4 socket has an IP address");
        let _free_udp_port = UdpSocket::bind(address)?;
        let is_linux = cfg!(target_os = "linux");
        let udp_socket =
            is_linux.then(|| UdpSocket::bind((UDP_RESERVATION_IP, address.port()))).transpose()?;
        Ok(Self { address, _tcp_socket: is_linux.then_some(socket), udp_socket })
    }

    /// Closes the socket that reserves the UDP port.
    pub fn release_udp_port(&mut self) {
        self.udp_socket = None;
    }

    /// Returns the address to listen on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
