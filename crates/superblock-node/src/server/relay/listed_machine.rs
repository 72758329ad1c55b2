//! The relay's sockets, as a monitor uses them for its probes.

use std::{io, net::SocketAddr, sync::Arc};

use superblock_wire::{
    PublicKey,
    datagram::{Cookie, Nonce, Subject, Tag},
    relay::shorten_key,
};
use tokio::net::UdpSocket;

use super::{Statement, machine::Machine, peer::Peer};
use crate::server::Server;

/// The machines of the node's list.
#[derive(Clone)]
pub(crate) struct ListedMachines(pub(in crate::server) Arc<Server>);

/// One IP address of a listed peer or monitor.
pub(crate) struct ListedMachine {
    server: Arc<Server>,
    peer: Arc<Peer>,
    machine: Arc<Machine>,
}

impl ListedMachines {
    /// Returns the machines of `key`: none until its name has been resolved.
    pub fn list_machines(&self, key: &PublicKey) -> Vec<ListedMachine> {
        let Some(peer) = self.0.relay.directory.load().find_peer(&shorten_key(key)).cloned() else {
            return Vec::new();
        };
        let create_machine = |machine| ListedMachine { server: self.0.clone(), peer: peer.clone(), machine };
        peer.list_machines().map(create_machine).collect()
    }
}

impl ListedMachine {
    pub fn get_address(&self) -> SocketAddr {
        self.machine.address
    }

    /// Sends one datagram with the priority of relays. This completes only with a statement whose signature has been verified.
    pub async fn request_statement(&self, nonce: Nonce) -> Statement {
        self.peer.request_statement(&self.server, self.machine.clone(), nonce, false).await.1
    }

    /// Returns a new socket that is connected to the machine. Its requests have no priority.
    pub fn open_socket(&self) -> io::Result<UdpSocket> {
        self.machine.open_socket()
    }

    /// Returns a claim request that obtains a cookie on any socket, and that the machine counts as no wallet's.
    pub fn encode_cookie_request(&self, tag: Tag, nonce: Nonce) -> Vec<u8> {
        self.peer
            .get_authenticator(&self.server)
            .create_request(Subject::Claim, tag, nonce, Cookie::default())
            .encode()
    }
}
