//! The light client's state machines. They have no runtime, socket, file or clock: a driver passes them the time, a
//! random seed and each [`Input`], and performs each [`Action`].
//!
//! Wallets use `superblock-client`. This crate's API can change in any release.

pub mod call;
#[allow(dead_code, reason = "the sync and the queries are moving onto it")]
mod entries;
mod json;
pub mod peers;
pub mod query;
#[allow(dead_code, reason = "the sync and the queries are moving onto the scheduler")]
mod requests;
#[allow(dead_code, reason = "the sync and the queries are moving onto it")]
mod scheduler;
pub mod state;
pub mod sync;

pub use requests::{Action, Allowance, ConnectionId, Input, StateMachine, Tickets, Traffic, TrafficBudget};
