//! The trusted core of the light client: the rule by which it adopts a tip. It has no I/O.
//!
//! A [`Verifier`] creates each request, validates each reply and judges each timeout. What that shows is
//! its [`Evidence`], and [`Evidence::check_adoption`] alone constructs a [`VerifiedChain`]. The caller
//! chooses what to ask, whom and when, and a bad choice can only cause a refusal. It must pass on every
//! reply, and report truthfully to the [`Timeouts`] what it has sent.
//!
//! `docs/security.md` states the rule and proves it.
//!
//! | module | job |
//! |---|---|
//! | `verifier`, `request`, `replies` | requests, and the replies that answer them |
//! | `evidence`, `tip` | the facts |
//! | `window` | when a window closes or a claim stalls |
//! | `check` | the conditions of an adoption |
//! | `peers` | who must be heard, and who supports a tip |
//! | `fork`, `audit` | the comparison of a tip with a lighter one |
//! | `known_tips` | the comparison with the tips that unready peers know of |
//! | `monitors` | the floor, and the marks that exclude peers from the draw |
//! | `advisory` | the comparison with the tips of machines that are not drawn |
//! | `chain` | the stable tip, confirmations and the stored floor |

mod advisory;
mod audit;
mod chain;
mod check;
mod evidence;
mod fork;
mod known_tips;
mod monitors;
mod peers;
mod policy;
mod reason;
mod replies;
mod request;
mod stalls;
mod standing_claims;
mod tip;
mod verifier;
mod window;

pub use advisory::{ADVISORY_MACHINE_LIMIT, AdvisoryGap, StatedTip};
pub use audit::{AuditGap, FORK_SAMPLE_COUNT, Requirement};
pub use chain::{
    RememberedAudit, StoredChain, StoredTipRelation, VerifiedChain, compute_mean_difficulty, find_stable_tip,
};
pub use check::Missing;
pub use evidence::{Candidate, ClaimRecord, ClaimState, Evidence, Peer, PeerIndex, TipIndex, Window};
pub use fork::{Fork, compute_work_ratio};
pub use known_tips::{KnownTipGap, KnownTipRecord, UnbeatenTip};
pub use monitors::FloorGap;
pub use peers::Support;
pub use policy::{HEADER_BUDGET, MAXIMUM_ASKED_PEERS, OPTIONAL_HEADER_LIMIT, Policy, WIDE_SAMPLE_SIZE};
pub use reason::{UndecidedReason, WrongReply};
pub use request::{ClaimKind, ProofRange, Round};
pub use standing_claims::{HeardMachine, StandingClaim};
pub use tip::Tip;
pub use verifier::Verifier;
pub use window::{
    ATTEMPT_DATAGRAM_COUNT, CLOCK_POLL_INTERVAL, Carrier, ConnectionFailure, DueControl, Endpoint, LinkClock,
    RequestId, SUSPENSION_THRESHOLD, SendStamp, TimeLimit, Timeouts,
};
