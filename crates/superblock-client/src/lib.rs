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
//! A wallet needs only [`Client`] and the types on this page. The hidden modules serve the project's own
//! tools, and can change in any release.

mod blocking_write;
mod client;
mod datagram_socket;
mod environment;
mod file_storage;
#[doc(hidden)]
pub mod io;
mod platform;
mod storage_timer;

#[doc(hidden)]
pub use client::import_chain;
pub use client::{Client, ClientOptions, Follower};
pub use datagram_socket::DatagramSocket;
pub use environment::{Clock, DatagramSocketFactory, Dialer, Environment, RouteLookup, Stream, SystemClock};
pub use io::dial_tcp;
pub use superblock_chain::{BlockReference, Hash};
#[doc(hidden)]
pub use superblock_client_core::wallet::ProcessLocal;
pub use superblock_client_core::{
    query::{BlockStatus, Confirmation, Payment, PaymentEvent, PaymentEventKind, PaymentStatus},
    state::{BlockId, Reorg, SendStatus, SentPayment},
    sync::{ForkReport, PeerOutcome, SyncOptions, Transport, UndecidedReason, WebSocketUse},
    wallet::{
        BlockCheck, BlocksReport, Carrier, ClientError, FollowUpdate, NetworkFailure, PaymentReport,
        PaymentsReport, PeerSummary, Phase, Progress, ProgressListener, Refusal, SendOptions, SendReport,
        StoredTip, SyncReport, VerifiedTip, Wallet, Watchlist, compute_transaction_id,
    },
};
pub use superblock_net::{
    StoredFile,
    dial::{PartialLookup, Resolver},
};
pub use superblock_wire::{NetworkFile, PeerAddress, PeerListError, PublicKey, SendRefusal};
