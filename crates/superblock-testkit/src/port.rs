//! Loopback ports that stay reserved while their node is down.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use socket2::{Domain, Socket, Type};

/// Below the default ephemeral range, from which a UDP socket on 127.0.0.1 could get a reserved port.
const PORT_RANGE: Range<u16> = 20_000..32_768;
/// A UDP socket on this address keeps wildcard sockets off its port, but not a node on 127.0.0.1.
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
        static NEXT_INDEX: LazyLock<AtomicUsize> =
            LazyLock::new(|| rand::random_range(0..PORT_RANGE.len()).into());
        for _ in PORT_RANGE {
            let index = NEXT_INDEX.fetch_add(1, Relaxed) % PORT_RANGE.len();
            match Self::reserve_port(PORT_RANGE.start + index as u16) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result,
            }
        }
        Err(io::Error::new(io::ErrorKind::AddrInUse, format!("all ports in {PORT_RANGE:?} are in use")))
    }

    fn reserve_port(port: u16) -> io::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // A bind before `SO_REUSEADDR` is set fails if the port is already reserved.
        socket.bind(&address.into())?;
        socket.set_reuse_address(true)?;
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{collections::BTreeSet, net::TcpListener};

    use super::*;

    #[test]
    fn no_ephemeral_socket_on_loopback_gets_a_reserved_port() {
        let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
        let first_ephemeral_port: u16 = range.split_whitespace().next().unwrap().parse().unwrap();
        let reservations = Vec::from_iter((0..100).map(|_| ReservedPort::reserve().unwrap()));
        let addresses = BTreeSet::from_iter(reservations.iter().map(ReservedPort::address));
        let sockets = (0..10_000).map(|_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let collision_count =
            sockets.filter(|socket| addresses.contains(&socket.local_addr().unwrap())).count();
        assert!(
            collision_count == 0 || first_ephemeral_port < PORT_RANGE.end,
            "collision_count {collision_count}"
        );
    }

    #[test]
    fn a_reserved_port_admits_a_node_and_no_second_reservation() {
        let mut reservation = ReservedPort::reserve().unwrap();
        let address = reservation.address();
        drop((TcpListener::bind(address).unwrap(), UdpSocket::bind(address).unwrap()));
        reservation.release_udp_port();
        assert_eq!(ReservedPort::reserve_port(address.port()).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }
}
