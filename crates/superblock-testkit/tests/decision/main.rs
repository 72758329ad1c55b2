//! One test for each rule of the client's decision in `docs/security.md`, on the simulator.
//! `anchor` and `denial` hold the counterexamples of `journal/security-holes.md`.

mod anchor;
mod audit;
mod claims;
mod denial;
mod faulty_forks;
mod fixture;
mod forgery;
mod limits;
mod silence;
mod stored_chain;
