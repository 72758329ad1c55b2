//! IPv4 addresses on an IPv6-only network: discovery as in RFC 7050, translation as in RFC 6052.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use super::lookup::{Resolver, resolve_name};

/// This name has only IPv4 addresses, so a DNS64 resolver reveals its prefix in the answer.
const DISCOVERY_NAME: &str = "ipv4only.arpa";
const DISCOVERY_ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
const PREFIX_BYTE_COUNTS: [usize; 6] = [12, 8, 7, 6, 5, 4];
/// This byte is always zero, and the IPv4 address skips it.
const RESERVED_INDEX: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Prefix {
    /// Any translated address.
    example: Ipv6Addr,
    byte_count: usize,
}

impl Prefix {
    /// Returns an IPv6 address unchanged.
    pub(super) fn translate_address(self, address: IpAddr) -> IpAddr {
        let IpAddr::V4(address) = address else { return address };
        let mut bytes = self.example.octets();
        let indexes = (self.byte_count..).filter(|index| *index != RESERVED_INDEX);
        indexes.zip(address.octets()).for_each(|(index, byte)| bytes[index] = byte);
        bytes.into()
    }
}

pub(super) async fn discover_prefix(resolver: &Resolver) -> Option<Prefix> {
    resolve_name(resolver, DISCOVERY_NAME).await.ok()?.0.into_iter().find_map(|answer| {
        let IpAddr::V6(example) = answer else { return None };
        let mut prefixes = PREFIX_BYTE_COUNTS.into_iter().map(|byte_count| Prefix { example, byte_count });
        prefixes.find(|prefix| {
            DISCOVERY_ADDRESSES.iter().any(|known| prefix.translate_address((*known).into()) == answer)
        })
    })
}
