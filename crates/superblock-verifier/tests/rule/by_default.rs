//! The default policy: its own tests, and the modules of `main.rs` that need no quorum.
#![allow(dead_code, reason = "only the other modules use some of the harness")]

mod chains;
mod harness;
mod peers;
mod rounds;

mod ancestor_exemption;
mod attestations;
mod audit;
mod budget;
mod claims;
mod clock;
mod close_race;
mod confirmations;
mod contradictions;
mod controls;
mod counted_peers;
mod floods;
mod floor;
mod inherited_audit;
mod known_tip_sources;
mod known_tips;
mod leader;
mod local_failures;
mod locating;
mod lost_tips;
mod machine_windows;
mod overloaded_machines;
mod remembered_audit;
mod replies;
mod requests;
mod settling;
mod signed_claims;
mod signed_replies;
mod stalls;
mod standing_claims;
mod stored_chain;
mod timeouts;
mod updates;

/// The `supporter_count` of a driver whose test sets none.
const SUPPORTER_COUNT: usize = usize::MAX;
