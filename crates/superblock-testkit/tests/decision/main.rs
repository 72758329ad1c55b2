//! One test for each rule of the client's decision in `docs/security.md`, on the simulator.

mod audit;
mod claims;
mod fixture;
mod limits;
mod silence;
mod stored_chain;
