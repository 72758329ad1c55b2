//! The addresses of a list or a network file, each with its role.

use std::fmt;

use serde::Serialize;
use superblock_wire::{EntryAddress, PeerAddress, Roles};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Peer,
    Monitor,
    Entry,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Member {
    pub role: Role,
    /// Only an entry's can be a WebSocket's.
    #[serde(rename = "peer")]
    pub address: EntryAddress,
}

impl fmt::Display for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:.8}@{}", self.role, self.address.node.key, self.address.format_endpoint())
    }
}

#[derive(clap::Args)]
pub struct RoleArguments {
    /// Add a monitor, as key@host:port: a node of the wallet's maker that attests the chain's work and marks faulty peers.
    #[arg(long = "monitor", value_name = "PEER")]
    monitors: Vec<PeerAddress>,
    /// Add an entry, as key@host:port, key@ws://host:port or key@wss://host/path: a node that wallets ask first, and trust for nothing.
    #[arg(long = "entry", value_name = "PEER")]
    entries: Vec<EntryAddress>,
}

impl RoleArguments {
    /// Returns `peers`, and then the monitors and entries of the flags.
    pub fn list_members(&self, peers: &[PeerAddress]) -> Vec<Member> {
        list_members(peers, &Roles { monitors: self.monitors.clone(), entries: self.entries.clone() })
    }
}

pub fn list_members(peers: &[PeerAddress], roles: &Roles) -> Vec<Member> {
    [(Role::Peer, peers), (Role::Monitor, &roles.monitors)]
        .into_iter()
        .flat_map(|(role, peers)| peers.iter().map(move |peer| Member { role, address: peer.clone().into() }))
        .chain(roles.entries.iter().map(|entry| Member { role: Role::Entry, address: entry.clone() }))
        .collect()
}

/// The inverse of [`list_members`].
pub fn split_members(members: &[Member]) -> (Vec<PeerAddress>, Roles) {
    let select_role =
        |role| members.iter().filter(move |member| member.role == role).map(|member| member.address.clone());
    let [peers, monitors] =
        [Role::Peer, Role::Monitor].map(|role| select_role(role).map(|address| address.node).collect());
    (peers, Roles { monitors, entries: select_role(Role::Entry).collect() })
}
