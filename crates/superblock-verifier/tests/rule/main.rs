//! Tests of the rule in `docs/security.md`, one module per step. `scripts/check-mutants` measures them.

mod chains;
mod harness;
mod peers;

mod audit;
mod budget;
mod claims;
mod close_race;
mod confirmations;
mod contradictions;
mod hearing;
mod leader;
mod locating;
mod overruling;
mod remembered_audit;
mod scores;
mod screening;
mod settling;
mod stored_chain;
mod updates;
mod waiver;
