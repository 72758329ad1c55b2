//! The superblock full node.
//!
//! A tip changes on one path only: validate, write, flush, then publish one [`Snapshot`]. The proof
//! server, the HTTP API and the peer network read snapshots through a [`NodeHandle`].

mod blocking;
mod chain_service;
pub mod claim_audit;
mod clock;
mod config;
mod data_files;
mod descriptors;
mod drain;
pub mod drawing;
pub mod duration;
mod events;
mod handle;
pub mod http;
mod lost_peers;
#[cfg(test)]
mod memory_network;
mod metrics;
mod miner;
mod mining_clock;
mod monitor;
mod node;
pub mod peer;
mod peer_list;
mod pool;
mod priority;
mod proof_cache;
mod readiness;
pub mod server;
mod snapshot;
mod store_publisher;
mod sync;
mod token_bucket;

pub use blocking::build_runtime;
pub use clock::{Clock, sleep_aligned};
pub use config::{MinerConfig, NodeConfig, PeerConfig};
pub use data_files::replace_data_file;
pub use drain::DRAIN_TIMEOUT;
pub use events::{NodeEvent, TipState};
pub use handle::{NodeHandle, NodeInbox, PeerInfo, Reorg};
pub use metrics::NodeMetrics;
pub use node::{Node, NodeError};
pub use peer_list::{
    AdoptListError, PEER_LIST_FILE_NAMES, PeerListStore, format_list_copies, rank_list_copy,
};
pub use pool::{SubmitError, prepare_pool_for_downgrade};
pub use proof_cache::find_previous_network;
pub use readiness::{Problem, ProblemSet, READINESS_LEASE, RESTORE_MARKER_NAME};
pub use snapshot::Snapshot;
pub use store_publisher::StorePublisher;
pub use sync::{KEPT_CHAIN_PREFIX, MAXIMUM_CLOCK_DRIFT, verify_kept_chains};
