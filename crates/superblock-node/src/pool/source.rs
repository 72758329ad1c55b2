//! The parties between which the pool and each block are shared.
//!
//! Addresses within a prefix are cheap, so one prefix gets at most 4 shares for its wallets, 4 for its inbound
//! peers and 8 for its outbound peers. Local and recovered transactions have their own space, which never evicts.

use std::net::IpAddr;

use superblock_wire::PublicKey;

const MEBIBYTE: usize = 1 << 20;
/// The space that wallets and peers share.
pub(super) const SHARED_BYTE_LIMIT: usize = 8 * MEBIBYTE;
pub(super) const LOCAL_BYTE_LIMIT: usize = 8 * MEBIBYTE;
pub(super) const RECOVERED_BYTE_LIMIT: usize = 16 * MEBIBYTE;
pub(super) const TOTAL_BYTE_LIMIT: usize = SHARED_BYTE_LIMIT + LOCAL_BYTE_LIMIT + RECOVERED_BYTE_LIMIT;

/// Where a transaction came from.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    Wallet(IpAddr),
    InboundPeer(IpAddr),
    OutboundPeer(IpAddr, PublicKey),
    /// The HTTP API, or the program that embeds the node.
    Local,
    /// A block that a reorg removed, or the pool of an earlier run.
    Recovered,
}

/// An IPv4 /16 or an IPv6 /32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prefix {
    Ipv4(u16),
    Ipv6(u32),
}

/// The sources that one operator is likely to control together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Group {
    Wallets(Prefix),
    InboundPeers(Prefix),
    OutboundPeers(Prefix),
    Local,
    Recovered,
}

impl Group {
    /// Returns the number of sources that the whole group counts as, at most.
    pub fn get_share_count(self) -> usize {
        match self {
            // The node chose these itself, and all of its seeds may be in one data centre.
            Self::OutboundPeers(_) => 8,
            _ => 4,
        }
    }

    pub fn is_peer_group(self) -> bool {
        matches!(self, Self::InboundPeers(_) | Self::OutboundPeers(_))
    }

    /// Returns the space of a group from which nothing is evicted.
    pub fn get_reserved_bytes(self) -> Option<usize> {
        match self {
            Self::Local => Some(LOCAL_BYTE_LIMIT),
            Self::Recovered => Some(RECOVERED_BYTE_LIMIT),
            _ => None,
        }
    }
}

/// The holder of one share. Reconnecting does not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    pub group: Group,
    /// An IPv4 address, an IPv6 /64, or the start of a key.
    pub member: u64,
}

fn split_address(address: IpAddr) -> (Prefix, u64) {
    match address.to_canonical() {
        IpAddr::V4(address) => (Prefix::Ipv4((address.to_bits() >> 16) as u16), address.to_bits().into()),
        IpAddr::V6(address) => {
            (Prefix::Ipv6((address.to_bits() >> 96) as u32), (address.to_bits() >> 64) as u64)
        }
    }
}

impl From<Origin> for Source {
    fn from(origin: Origin) -> Self {
        let from_address = |create_group: fn(Prefix) -> Group, address| {
            let (prefix, member) = split_address(address);
            Self { group: create_group(prefix), member }
        };
        match origin {
            Origin::Wallet(address) => from_address(Group::Wallets, address),
            Origin::InboundPeer(address) => from_address(Group::InboundPeers, address),
            Origin::OutboundPeer(address, key) => Self {
                member: u64::from_le_bytes(std::array::from_fn(|index| key.0[index])),
                ..from_address(Group::OutboundPeers, address)
            },
            Origin::Local => Self { group: Group::Local, member: 0 },
            Origin::Recovered => Self { group: Group::Recovered, member: 0 },
        }
    }
}
