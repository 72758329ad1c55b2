//! The rule by which a light client adopts a tip. This crate has no I/O, timers or connections.
//!
//! [`Evidence`] collects what peers have sent, and verifies each part as it is added. [`decide`] is a
//! pure function of that evidence: it adopts a tip, refuses, or lists what it still [`Needs`]. Only it
//! constructs a [`VerifiedChain`]. The caller authenticates claims, measures time, and reports which
//! windows have closed and which claims have stalled.
//!
//! `docs/security.md` states the rule and proves it. The modules follow its steps:
//!
//! | module | steps |
//! |---|---|
//! | `evidence`, `tip` | what is accepted as a fact, and what refutes a peer or a tip |
//! | `hearing` | who must be asked and heard, the quorum and the supporters |
//! | `rule` | the leader, and when a heavier claim is set aside |
//! | `leader` | the floors, the proof, the stored chain and the clock |
//! | `fork`, `dispute`, `audit` | the comparison of the leader with each lighter claim |
//! | `chain` | the stable tip, confirmations and the stored floor |

mod audit;
mod chain;
mod clock;
mod dispute;
mod evidence;
mod fork;
mod hearing;
mod leader;
mod needs;
mod policy;
mod reason;
mod rule;
mod timeouts;
mod tip;

pub use chain::{RememberedAudit, StoredChain, StoredTipRelation, VerifiedChain};
pub use clock::{CLOCK_POLL_INTERVAL, LinkClock, SUSPENSION_THRESHOLD};
pub use evidence::{Claim, Evidence, HeardClaim, Hearing, PeerIndex, Service, TipIndex};
pub use needs::{Blocker, Decision, Needs, ProofExtent, Query};
pub use policy::{HEADER_BUDGET, MAXIMUM_ASKED_PEERS, Policy};
pub use reason::{UndecidedReason, WrongReply};
pub use rule::decide;
pub use timeouts::{ATTEMPT_DATAGRAM_COUNT, Endpoint, RequestId, TimeLimit, Timeouts};
pub use tip::Tip;
