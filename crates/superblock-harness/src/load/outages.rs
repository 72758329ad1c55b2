//! Nodes that no client can reach.

use std::{
    collections::HashSet,
    future::pending,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::RwLock;
use superblock_client::{DatagramSocket, Dialer};
use superblock_wire::{PeerAddress, PublicKey};

/// The keys to which the clients' links lose every datagram and every connect. Open connections continue.
pub(crate) type UnreachableKeys = Arc<RwLock<HashSet<PublicKey>>>;

pub(super) struct FilteredSocket<S> {
    pub inner: S,
    pub unreachable_keys: UnreachableKeys,
}

impl<S: DatagramSocket> DatagramSocket for FilteredSocket<S> {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        match self.unreachable_keys.read().contains(&peer.key) {
            true => Ok(()),
            false => self.inner.send_datagram(peer, datagram),
        }
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.inner.poll_datagram(context)
    }
}

pub(super) fn filter_dialer(inner: Dialer, unreachable_keys: UnreachableKeys) -> Dialer {
    Arc::new(
        move |peer| {
            if unreachable_keys.read().contains(&peer.key) { Box::pin(pending()) } else { inner(peer) }
        },
    )
}
