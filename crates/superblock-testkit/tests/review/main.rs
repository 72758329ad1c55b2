//! Counterexamples from reviews of the client, on the simulator.

mod cheap_chains;
mod confirmations;
#[path = "../decision/fixture.rs"]
#[expect(dead_code, reason = "these tests use a part of the decision tests' fixture")]
mod fixture;
mod header_budget;
mod link_clock;
mod rising_claims;
mod slow_link;
mod timely_peers;
mod vetoes;
mod wrong_tips;
