//! Serves a store without the rest of a node.

use superblock_chain::ReadError;
use superblock_store::Store;

use crate::{NodeHandle, NodeInbox, Snapshot};

/// Publishes the chain of one [`Store`], for a program that runs [`crate::server::start`] or
/// [`crate::http::run`] without a [`crate::Node`]. A store exposes only flushed commits.
///
/// The holder of a handle can neither replace its snapshot nor create a handle for another:
///
/// ```compile_fail,E0624
/// fn publish(handle: superblock_node::NodeHandle, snapshot: superblock_node::Snapshot) {
///     handle.publish_snapshot(snapshot);
/// }
/// ```
///
/// ```compile_fail,E0624
/// let _ = superblock_node::NodeHandle::new;
/// ```
pub struct StorePublisher {
    store: Store,
    handle: NodeHandle,
}

impl StorePublisher {
    /// Returns a publisher whose handle serves the last commit of `store`, and that handle's queues.
    pub fn new(store: Store, is_ready: bool) -> Result<(Self, NodeInbox), ReadError> {
        let (handle, inbox) = NodeHandle::new(Snapshot::new(store.view(), is_ready)?);
        Ok((Self { store, handle }, inbox))
    }

    /// Returns the store. Its commits are served after [`Self::publish_chain`].
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Returns the handle to serve.
    pub fn handle(&self) -> &NodeHandle {
        &self.handle
    }

    /// Makes the store's last commit current.
    pub fn publish_chain(&self, is_ready: bool) -> Result<(), ReadError> {
        self.handle.publish_snapshot(Snapshot::new(self.store.view(), is_ready)?);
        Ok(())
    }
}
