//! Reads the kernel's routes and neighbours. `rtnetlink(7)` has the layouts.

use std::{
    collections::HashSet,
    io::{self, Read},
    net::IpAddr,
    time::Duration,
};

use nix::libc;
use socket2::{Domain, Socket, Type};

const MESSAGE_HEADER_LENGTH: usize = 16;
/// The size of `rtmsg` and of `ndmsg`.
const ENTRY_HEADER_LENGTH: usize = 12;
/// Bounds the time for a router's full table.
const MAXIMUM_READ_COUNT: usize = 128;
/// A gateway of another address family. `libc` lacks it on some targets.
const RTA_VIA: u16 = 18;
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A route without a gateway.
pub(super) struct OnLinkRoute {
    pub address: IpAddr,
    pub prefix_length: u32,
    pub interface_index: u32,
}

/// Passes each entry of the table that `request_type` names to `visit_entry`.
fn dump_table(
    request_type: u16,
    mut visit_entry: impl FnMut(&[u8; ENTRY_HEADER_LENGTH], &[u8]),
) -> io::Result<()> {
    let mut socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, None)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    let mut request = [0; MESSAGE_HEADER_LENGTH + ENTRY_HEADER_LENGTH];
    let (length, flags) = (request.len() as u32, (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16);
    request[..4].copy_from_slice(&length.to_ne_bytes());
    request[4..8].copy_from_slice([request_type, flags].map(u16::to_ne_bytes).as_flattened());
    socket.send(&request)?;
    let mut buffer = vec![0; 32 << 10];
    for _ in 0..MAXIMUM_READ_COUNT {
        let length = socket.read(&mut buffer)?;
        let mut messages = &buffer[..length];
        while let Some(header) = messages.first_chunk::<MESSAGE_HEADER_LENGTH>() {
            let length = u32::from_ne_bytes([header[0], header[1], header[2], header[3]]) as usize;
            let entry = messages.get(MESSAGE_HEADER_LENGTH..length).and_then(<[u8]>::split_first_chunk);
            match (u16::from_ne_bytes([header[4], header[5]]).into(), entry) {
                (libc::NLMSG_DONE, _) => return Ok(()),
                (libc::NLMSG_ERROR, _) | (_, None) => {
                    return Err(io::Error::other(format!(
                        "the netlink request of type {request_type} failed"
                    )));
                }
                (_, Some((entry_header, attributes))) => visit_entry(entry_header, attributes),
            }
            messages = messages.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
    Ok(())
}

fn find_attribute(mut attributes: &[u8], attribute_type: u16) -> Option<&[u8]> {
    loop {
        let header = attributes.first_chunk::<4>()?;
        let length = usize::from(u16::from_ne_bytes([header[0], header[1]]));
        let value = attributes.get(header.len()..length)?;
        if header[2..] == attribute_type.to_ne_bytes() {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

fn decode_address(bytes: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(bytes)
        .map(IpAddr::from)
        .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
        .ok()
}

pub(super) fn list_on_link_routes() -> io::Result<Vec<OnLinkRoute>> {
    let decode_route = |header: &[u8; ENTRY_HEADER_LENGTH], attributes: &[u8]| {
        let [family, prefix_length, _, _, _, _, _, route_type, ..] = *header;
        let has_gateway = [libc::RTA_GATEWAY, RTA_VIA]
            .into_iter()
            .any(|attribute_type| find_attribute(attributes, attribute_type).is_some());
        let default_address = match family.into() {
            _ if has_gateway || route_type != libc::RTN_UNICAST => return None,
            libc::AF_INET => IpAddr::from([0_u8; 4]),
            libc::AF_INET6 => IpAddr::from([0_u8; 16]),
            _ => return None,
        };
        Some(OnLinkRoute {
            address: find_attribute(attributes, libc::RTA_DST)
                .and_then(decode_address)
                .unwrap_or(default_address),
            prefix_length: prefix_length.into(),
            interface_index: u32::from_ne_bytes(find_attribute(attributes, libc::RTA_OIF)?.try_into().ok()?),
        })
    };
    let mut routes = Vec::new();
    dump_table(libc::RTM_GETROUTE, |header, attributes| routes.extend(decode_route(header, attributes)))?;
    Ok(routes)
}

/// Returns the neighbours whose link-layer address is known.
pub(super) fn list_resolved_neighbours() -> io::Result<HashSet<IpAddr>> {
    let mut addresses = HashSet::new();
    dump_table(libc::RTM_GETNEIGH, |_, attributes| {
        if find_attribute(attributes, libc::NDA_LLADDR).is_some() {
            addresses.extend(find_attribute(attributes, libc::NDA_DST).and_then(decode_address));
        }
    })?;
    Ok(addresses)
}
