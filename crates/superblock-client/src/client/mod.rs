//! The wallet API. Each module uses only those above it in this table.
//!
//! | module | job |
//! |---|---|
//! | `state_cache`, `context` | the [`Client`], and what it keeps between calls |
//! | `writes`, `notices` | changes of the state file |
//! | `queries`, `peer_list`, `stored_sends` | the core's queries, on sockets |
//! | `progress`, `sync_run` | one sync, on sockets |
//! | `attempt`, `call` | a sync with its queries, and their restarts |
//! | `send`, `watchlist`, `follow` | the other calls |

mod attempt;
mod call;
mod context;
mod follow;
mod notices;
mod peer_list;
mod progress;
mod queries;
mod send;
mod state_cache;
mod stored_sends;
mod sync_run;
mod watchlist;
mod writes;

pub use context::{Client, ClientOptions, ProgressListener};
pub use follow::Follower;
pub use send::{SendOptions, compute_transaction_id};
pub use watchlist::Watchlist;
