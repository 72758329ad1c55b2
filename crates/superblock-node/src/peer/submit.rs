//! Offers a chain to a node, as an inbound peer would.

use std::time::Duration;

use superblock_chain::{BlockReference, ChainView, ReadError};
use superblock_wire::PeerAddress;
use tokio::sync::watch;

use super::{
    LocalFeeds, Peer, PeerError,
    link::Link,
    protocol::{Announcement, Hello, PeerResponse, SyncStatus},
    respond_from_chain,
};
use crate::config::DEFAULT_PEER_TIMEOUT;

/// [`submit_chain`] failed.
#[derive(Debug, thiserror::Error)]
pub enum SubmitChainError {
    /// The offered chain could not be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The connection failed, or the node closed it because it rejected the chain.
    #[error(transparent)]
    Peer(#[from] PeerError),
}

/// Serves `chain` to the node at `address` until that node has flushed a tip with at least as much
/// work, and returns that tip. It is another chain's tip if the node has one that is no lighter.
///
/// A branch is a [`superblock_chain::MemoryChain::fork`] of any view of the common blocks.
pub async fn submit_chain(
    address: &PeerAddress,
    chain: &dyn ChainView,
    timeout: Duration,
) -> Result<BlockReference, SubmitChainError> {
    let announcement = Announcement::read(chain, SyncStatus::Behind)?;
    Ok(PeerError::apply_timeout("flushed tip", timeout, serve_chain(address, chain, announcement)).await?)
}

async fn serve_chain(
    address: &PeerAddress,
    chain: &dyn ChainView,
    announcement: Announcement,
) -> Result<BlockReference, PeerError> {
    let work = announcement.tip.work;
    let (mut link, socket_address) = Link::connect(address, None, &chain.consensus().genesis().hash).await?;
    let hello = Hello { advertised_address: None, addresses: Vec::new(), announcement: announcement.clone() };
    let remote = link.exchange_hello(hello).await?.announcement;
    let (peer, driver) = Peer::new(0, socket_address, Some(address.clone()), remote, Duration::ZERO);
    let feeds = LocalFeeds { announcement: watch::channel(announcement).1, node: None };
    let respond =
        |request| async move { respond_from_chain(chain, &request).unwrap_or(PeerResponse::Unavailable) };
    let mut announcements = peer.announcement.subscribe();
    tokio::select! {
        biased;
        Ok(remote) = announcements.wait_for(|remote| remote.tip.work >= work) => Ok(remote.tip),
        error = driver.run(link, feeds, DEFAULT_PEER_TIMEOUT, respond) => Err(error),
    }
}
