//! The IP prefixes within which connections are not independent.

use std::net::IpAddr;

/// The public addresses that one operator is likely to control together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum NetworkGroup {
    /// The /16 prefix.
    Ipv4([u8; 2]),
    /// The /32 prefix.
    Ipv6([u16; 2]),
}

impl NetworkGroup {
    /// Returns `None` for loopback, private and link-local addresses, which have no group.
    pub(super) fn from_ip_address(ip_address: IpAddr) -> Option<Self> {
        match ip_address.to_canonical() {
            IpAddr::V4(ip) if ip.is_loopback() || ip.is_private() || ip.is_link_local() => None,
            IpAddr::V6(ip) if ip.is_loopback() || ip.is_unique_local() || ip.is_unicast_link_local() => None,
            IpAddr::V4(ip) => Some(Self::Ipv4([ip.octets()[0], ip.octets()[1]])),
            IpAddr::V6(ip) => match ip.segments() {
                // NAT64 and 6to4 addresses embed the IPv4 address that carries their traffic.
                [0x64, 0xff9b, 0, 0, 0, 0, high, low] | [0x2002, high, low, ..] => {
                    Self::from_ip_address(IpAddr::V4((u32::from(high) << 16 | u32::from(low)).into()))
                }
                [first, second, ..] => Some(Self::Ipv6([first, second])),
            },
        }
    }
}
