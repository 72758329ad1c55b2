//! The wallet API, for any runtime. Each module uses only those above it in this table.
//!
//! | module | job |
//! |---|---|
//! | `platform`, `signal`, `process_local` | what the host provides |
//! | `error`, `report` | the results |
//! | `store`, `state_cache`, `context` | the [`Wallet`], and what it keeps between calls |
//! | `writes`, `notices` | changes of the state file |
//! | `queries`, `peer_list`, `stored_sends` | the core's queries, on sockets |
//! | `evidence`, `progress`, `sync_run` | one sync, on sockets |
//! | `attempt`, `call` | a sync with its queries, and their restarts |
//! | `delivery`, `send`, `forks`, `watchlist`, `follow` | the other calls |

mod attempt;
mod call;
mod context;
mod delivery;
mod error;
mod evidence;
mod follow;
mod forks;
mod notices;
mod peer_list;
mod platform;
mod polls;
mod process_local;
mod progress;
mod queries;
mod report;
mod send;
mod signal;
mod state_cache;
mod store;
mod stored_sends;
mod sync_run;
mod watchlist;
mod writes;

pub use context::{ProgressListener, Wallet, WalletOptions};
pub use error::ClientError;
pub use follow::Follower;
pub use platform::{DeadlineCheck, NetworkMonitor, Platform, Session, Storage, create_generator, draw_seed};
pub use process_local::ProcessLocal;
pub use report::*;
pub use send::{SendOptions, compute_transaction_id};
pub use signal::Flag;
pub use store::import_chain;
pub use watchlist::Watchlist;
