//! Tests of the rule in `docs/security.md`, through the public API. `scripts/check-mutants` measures them.

mod chains;
mod harness;
mod peers;
mod rounds;

mod ancestor_exemption;
mod audit;
mod budget;
mod claim_windows;
mod claims;
mod clock;
mod close_race;
mod confirmations;
mod contradictions;
mod inherited_audit;
mod leader;
mod locating;
mod lost_tips;
mod overruling;
mod remembered_audit;
mod replies;
mod requests;
mod scores;
mod settling;
mod signed_claims;
mod stalls;
mod stored_chain;
mod timeouts;
mod updates;
mod windows;

/// The `supporter_count` of a driver whose test sets none.
const SUPPORTER_COUNT: usize = 12;
