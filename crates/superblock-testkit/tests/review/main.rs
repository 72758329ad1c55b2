//! Counterexamples from the review in `journal/security-holes.md`, on the simulator.

mod anchor;
mod denial;
mod forgery;
