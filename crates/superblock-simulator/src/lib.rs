//! A deterministic simulation of syncs: a network on a virtual clock between the real client state
//! machine and the real responders and adversaries.
//!
//! [`SyncSetup`] describes one sync with its [`SimulatedPeer`]s and [`SimulatedMonitor`]s, and equal setups give equal results.
//! A [`SyncPlan`] adds what only the classifier knows, and a [`Trial`] draws random chains and plans.
//!
//! ```
//! # use superblock_simulator::*;
//! # use superblock_testkit::{adversary::*, chains::build_history};
//! let honest = build_history(2000, 1);
//! let options = AdversaryOptions { fork_depth: 1000, ..AdversaryOptions::new(Strategy::SuperblockFork, 1) };
//! let adversary = Adversary::build(options, honest.view().clone()).unwrap();
//! let mut peers = vec![SimulatedPeer::from_adversary(&adversary); 7];
//! peers.push(SimulatedPeer::from_prover(&honest));
//! let record = SyncSetup::new(&honest, peers).run_sync();
//! assert_eq!(record.outcome.result.unwrap().tip(), honest.tip());
//! ```

mod alteration;
mod answers;
mod classification;
pub mod costs;
pub mod experiments;
mod floor;
mod honest_fault;
mod honest_node;
mod known_chains;
mod marking;
mod monitor;
mod network;
mod oracle;
mod peer;
mod phone;
mod plan;
mod population;
mod random;
mod record;
mod refusal;
mod relay;
mod setup;
mod stream;
mod timing;
mod trial;
mod trial_monitors;
mod trial_phone;
mod trial_sync;
mod watchdog;

pub use alteration::is_round;
pub use classification::Classification;
pub use honest_fault::{HonestFault, HonestFaultKind};
pub use known_chains::KnownChains;
pub use monitor::SimulatedMonitor;
pub use oracle::{ChainFacts, Oracle};
pub use peer::{DatagramService, FOREVER, PeerContext, Responder, SimulatedPeer};
pub use plan::{MachinePlan, PeerRole, SyncPlan};
pub use record::{
    DeliveredAnswer, DeliveredAttestation, DeliveredClaim, DeliveredComplaint, Exchange, PeerRecord,
    SyncRecord,
};
pub use setup::{ReplyFilter, SyncSetup};
pub use timing::Timing;
pub use trial::{MeasuredAdversary, MeasuredChain, Trial};
pub use watchdog::{EVENT_CPU_LIMIT, SyncId, find_spinning_sync};
