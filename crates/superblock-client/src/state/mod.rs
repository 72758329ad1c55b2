//! Loads and stores the state, whose logic is in [`superblock_client_core::state`].

mod blocking_write;
mod file_storage;
mod store;

pub(crate) use blocking_write::run_write;
pub use store::import_chain;
pub(crate) use store::{FileContents, StateFile};
