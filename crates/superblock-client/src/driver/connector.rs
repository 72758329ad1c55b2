//! Gets a peer's first response: by datagram if the request is for the claim, or else by TCP.

use std::{io, pin::Pin, task::Context};

use futures_util::{
    FutureExt,
    future::{BoxFuture, MaybeDone, maybe_done},
};
use superblock_chain::Hash;
use superblock_wire::{
    PeerAddress,
    transport::{self, ByteCounter, Connection, TransportError, datagram::ClaimRequest},
};

use tokio::time::Instant;

use super::{
    datagram::{prefer_datagram, send_datagram},
    dial::{dial_tcp, hedge_attempts},
};
use crate::{DatagramExchange, Environment, Stream};

pub(super) type TransportResult<T> = Result<T, TransportError>;
pub(super) type BoxedStream = Box<dyn Stream>;

/// A stream that starts to open when it is first polled.
pub(super) struct PendingStream(MaybeDone<BoxFuture<'static, io::Result<BoxedStream>>>);

impl PendingStream {
    pub(super) fn poll_progress(&mut self, context: &mut Context<'_>) {
        let _ = self.0.poll_unpin(context);
    }

    pub(super) async fn wait_until_done(&mut self) {
        (&mut self.0).await
    }

    async fn into_stream(mut self) -> io::Result<BoxedStream> {
        self.wait_until_done().await;
        Pin::new(&mut self.0).take_output().expect("the future is done")
    }
}

/// What every connection of one sync shares.
#[derive(Clone)]
pub(super) struct Connector {
    pub(super) environment: Environment,
    pub(super) genesis_hash: Hash,
}

impl Connector {
    pub(super) fn prepare_stream(&self, address: &PeerAddress) -> PendingStream {
        let (environment, address) = (self.environment.clone(), address.clone());
        PendingStream(maybe_done(Box::pin(async move {
            match &environment.dialer {
                Some(dialer) => dialer(&address).await,
                None => Ok(Box::new(dial_tcp(&environment, &address).await?) as BoxedStream),
            }
        })))
    }

    /// Runs a handshake that carries `request` and accepts a response of at most `read_limit` bytes.
    pub(super) async fn run_handshake(
        &self,
        stream: PendingStream,
        address: &PeerAddress,
        request: &[u8],
        read_limit: usize,
        counter: ByteCounter,
    ) -> TransportResult<(Connection<BoxedStream>, Vec<u8>)> {
        let stream = stream.into_stream().await?;
        transport::connect(stream, &self.genesis_hash, &address.key, request, read_limit, counter).await
    }

    /// Returns the authenticated reply to a claim request, or `None` if `stream` must carry it.
    /// Anyone can make a datagram fail, so that never counts against the peer.
    pub(super) async fn request_claim(
        &self,
        exchange: &DatagramExchange,
        address: &PeerAddress,
        stream: &mut PendingStream,
        is_early: bool,
        fallback_time: Instant,
        counter: &ByteCounter,
    ) -> Option<Vec<u8>> {
        let (request, reply_key) = ClaimRequest::create(&self.genesis_hash, &address.key).ok()?;
        let datagram = request.encode();
        let reply = hedge_attempts(|| send_datagram(exchange, address, &datagram, counter));
        reply_key.decrypt_reply(&prefer_datagram(reply, stream, is_early, fallback_time).await?.ok()?)
    }
}
