//! A deterministic simulation of syncs: the real client state machine against the real prover and
//! adversary code, on a virtual clock.
//!
//! [`SyncSetup`] describes one sync with its [`SimulatedPeer`]s, and equal setups give equal results.
//! A [`Trial`] draws random chains and syncs, and judges each outcome with the [`Oracle`].
//!
//! ```
//! # use superblock_testkit::{adversary::*, simulator::*};
//! let honest = build_history(2000, 1);
//! let options = AdversaryOptions { fork_depth: 1000, ..AdversaryOptions::new(Strategy::SuperblockFork, 1) };
//! let adversary = Adversary::build(options, honest.view().clone()).unwrap();
//! let mut peers = vec![SimulatedPeer::from_adversary(&adversary); 7];
//! peers.push(SimulatedPeer::from_prover(&honest));
//! let record = SyncSetup::new(&honest, peers).run_sync();
//! assert_eq!(record.outcome.result.unwrap().tip, honest.tip());
//! ```

mod admission;
mod chains;
mod connection;
pub mod experiments;
mod judgement;
mod oracle;
mod peer;
mod stream;
mod sync;
mod trial;

pub use chains::{HISTORY_END_TIME, build_branch, build_history, build_stored_chain};
pub use judgement::Judgement;
pub use oracle::{ChainFacts, Oracle};
pub use peer::{ConnectionContext, DatagramService, Responder, SimulatedPeer, build_honest_actions};
pub use sync::{PeerRecord, SyncRecord, SyncSetup, Transport};
pub use trial::{MeasuredAdversary, MeasuredChain, PeerRole, Trial, TrialSync};
