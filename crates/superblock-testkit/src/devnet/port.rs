//! Loopback ports that stay reserved while their node is down.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use socket2::{Domain, Socket, Type};

/// A free loopback port for a listener that sets `SO_REUSEADDR`, as `std` and `tokio` do.
///
/// On Linux a bound socket that does not listen lets such a listener bind the same port, refuses
/// connections otherwise, and keeps the kernel from assigning the port to anyone else. Other systems
/// do not permit the second bind, so there the port is released at once.
#[derive(Debug)]
pub struct ReservedPort {
    address: SocketAddr,
    _socket: Option<Socket>,
}

impl ReservedPort {
    /// Reserves a port that the kernel chooses.
    pub fn reserve() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        let address = socket.local_addr()?.as_socket().expect("an IPv4 socket has an IP address");
        Ok(Self { address, _socket: cfg!(target_os = "linux").then_some(socket) })
    }

    /// Returns the address to listen on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
