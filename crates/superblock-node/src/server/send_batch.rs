//! Sends datagrams to many clients in one system call.
//!
//! The gain is not the call itself: the threads that carry the packets on are woken once per batch.

use std::{io::IoSlice, net::IpAddr, os::fd::RawFd};

use nix::{
    cmsg_space,
    libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo},
    sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg},
};

use super::datagram_socket::ReplyPath;

/// Sends `datagrams`, which all have `local_ip`. One that cannot be sent is lost, and the others go on.
pub(super) fn send_batch(socket: RawFd, local_ip: Option<IpAddr>, datagrams: &[(&[u8], ReplyPath)]) {
    let slices: Vec<_> = datagrams.iter().map(|(datagram, _)| [IoSlice::new(datagram)]).collect();
    let clients: Vec<_> =
        datagrams.iter().map(|(_, path)| Some(SockaddrStorage::from(path.client))).collect();
    let (ipv4_source, ipv6_source);
    let (source, source_buffer) = match local_ip {
        Some(IpAddr::V4(ip)) => {
            let ipi_spec_dst = in_addr { s_addr: ip.to_bits().to_be() };
            ipv4_source = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: in_addr { s_addr: 0 } };
            (Some(ControlMessage::Ipv4PacketInfo(&ipv4_source)), Some(cmsg_space!(in_pktinfo)))
        }
        Some(IpAddr::V6(ip)) => {
            ipv6_source = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
            (Some(ControlMessage::Ipv6PacketInfo(&ipv6_source)), Some(cmsg_space!(in6_pktinfo)))
        }
        None => (None, None),
    };
    let mut start = 0;
    while start < datagrams.len() {
        let mut headers = MultiHeaders::preallocate(datagrams.len() - start, source_buffer.clone());
        let result = sendmmsg(
            socket,
            &mut headers,
            &slices[start..],
            &clients[start..],
            source.as_slice(),
            MsgFlags::empty(),
        );
        start += result.map_or_else(
            |error| {
                tracing::debug!(address = %datagrams[start].1.client, %error, "cannot send a datagram");
                1
            },
            |sent| sent.count().max(1),
        );
    }
}
