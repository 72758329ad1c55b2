//! The superblock light client: a verified chain tip and payment proofs for a wallet.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! #[tokio::main(flavor = "current_thread")]
//! async fn main() -> Result<(), superblock_client::ClientError> {
//!     let client = superblock_client::Client::open("network.toml", "wallet.state")?;
//!     match client.sync(Duration::from_secs(30)).await?.result {
//!         Ok(verified) => println!("tip {} at height {}", verified.tip.hash, verified.tip.height),
//!         Err(reason) => println!("cannot decide: {reason}"),
//!     }
//!     Ok(())
//! }
//! ```
//!
//! A wallet needs only [`Client`]. Below it, [`driver`] runs one sync over real connections, and
//! [`decision`] is the rule itself, without I/O.

mod address_book;
mod client;
pub mod sync;
pub mod driver;
mod environment;
mod error;
mod report;
mod state;

pub use client::{Client, ClientOptions, Follower, ProgressListener};
pub use sync::{PeerOutcome, UndecidedReason};
pub use environment::{Clock, DatagramExchange, Dialer, Environment, Resolver, Stream, SystemClock};
pub use error::ClientError;
pub use report::{Confirmation, PaymentReport, PeerSummary, Phase, Progress, Reorg, SyncReport, VerifiedTip};
pub use state::import_chain;
pub use superblock_chain::{BlockReference, Hash};
pub use superblock_wire::{NetworkFile, PeerAddress};
