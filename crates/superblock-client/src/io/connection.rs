//! A connection with what the detectors of local failures know about it.

use std::{
    io,
    ops::{Deref, DerefMut},
};

use futures_util::future::BoxFuture;
use superblock_chain::Hash;
use superblock_net::transport::{ByteCounter, ClientConnection};
use superblock_wire::PublicKey;

use super::routes::Route;
use crate::Stream;

pub(super) struct PeerConnection {
    noise: ClientConnection<Box<dyn Stream>>,
    /// The routes on which it depends, as they were at its connect.
    pub(super) routes: Vec<Route>,
}

impl PeerConnection {
    pub(super) fn new(
        stream: BoxFuture<'static, io::Result<Box<dyn Stream>>>,
        genesis_hash: Hash,
        key: PublicKey,
        counter: ByteCounter,
        routes: Vec<Route>,
    ) -> Self {
        Self { noise: ClientConnection::new(stream, genesis_hash, key, counter), routes }
    }
}

impl Deref for PeerConnection {
    type Target = ClientConnection<Box<dyn Stream>>;

    fn deref(&self) -> &Self::Target {
        &self.noise
    }
}

impl DerefMut for PeerConnection {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.noise
    }
}
