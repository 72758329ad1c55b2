//! The light client's state machines. They have no runtime, socket, file or clock: a driver passes them the time, a
//! random seed and each [`Input`], and performs each [`Action`]. The calls of a [`wallet`] combine them, on a driver's [`wallet::Platform`].
//!
//! Wallets use `superblock-client`. This crate's API can change in any release.

mod bucket;
mod candidates;
mod entries;
mod entry_order;
mod json;
pub mod peers;
pub mod query;
mod requests;
mod scheduler;
pub mod state;
pub mod sync;
pub mod wallet;

pub use requests::{Action, Allowance, ConnectionId, Input, StateMachine, Tickets, Traffic, TrafficBudget};
