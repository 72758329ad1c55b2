//! Counterexamples from reviews of the client, on the simulator.

mod changing_claims;
mod cheap_chains;
mod confirmations;
mod connect_allowance;
mod deep_forks;
mod extreme_options;
#[path = "../decision/fixture.rs"]
#[expect(dead_code, reason = "these tests use a part of the decision tests' fixture")]
mod fixture;
mod header_budget;
mod inherited_audit;
mod late_claims;
mod late_first_claim;
mod link_clock;
mod paused_client;
mod relay_choices;
mod relayed_claims;

mod rising_claims;
mod slow_link;
mod timely_peers;
mod uplink;
mod vetoes;
mod wrong_tips;
