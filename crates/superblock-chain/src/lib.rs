//! Consensus rules of the superblock chain. This crate performs no I/O and reads no clock.
//!
//! [`Consensus`] holds one network's parameters and the checks that need only headers.
//! [`ChainState`] validates or mines the next block. [`ChainView`] is read access to a chain,
//! which provers use and which [`MemoryChain`] and the store implement.

mod consensus;
mod difficulty;
mod error;
mod hash;
mod header;
mod hex_formats;
pub mod history;
pub mod interlink;
mod memory;
mod pair_check;
pub mod payload;
mod state;
mod view;

pub use consensus::{Consensus, GENESIS_LEVEL, ParameterError, Parameters};
pub use error::ValidationError;
pub use hash::{Hash, ParseHashError};
pub use header::{BlockRecord, BlockReference, CompactHeader, Header, SealedHeader, Work};
pub use interlink::Level;
pub use memory::MemoryChain;
pub use payload::Transaction;
pub use state::{BlockTemplate, ChainState, ConnectedBlock, StateSummary};
pub use view::{ChainView, ReadError};
