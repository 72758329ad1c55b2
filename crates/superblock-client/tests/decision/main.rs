//! One test for each rule of the client's decision in `docs/security.md`, on the simulator.
#![expect(clippy::duplicate_mod, reason = "these tests run once per transport")]

mod admission;
mod catching_up;
mod changing_claims;
mod cheap_chains;
mod confirmations;
mod congestion;
mod connect_allowance;
mod deep_forks;
mod dispute_costs;
mod entries;
mod extreme_options;
mod filtered_datagrams;
mod fixture;
mod forking_miners;
mod header_budget;
mod holds;
mod honest_reorgs;
mod hostile_minority;
mod inherited_audit;
mod late_claims;
mod late_first_claim;
mod link_clock;
mod links;
mod monitors;
mod paused_client;
mod quorum;
mod relay_choices;
mod relayed_claims;
mod reorg_overload;
mod rising_claims;
mod silent_machines;
mod slow_link;
mod timely_peers;
mod traffic_budget;
mod transport;
mod unauthenticated;
mod uplink;
mod wrong_tips;

const SUPPORTER_COUNT: Option<usize> = None;

macro_rules! declare_tests {
    ($name:ident, $transport:ident) => {
        #[path = "."]
        mod $name {
            const TRANSPORT: superblock_client_core::sync::Transport =
                superblock_client_core::sync::Transport::$transport;

            mod anchor;
            mod audit;
            mod claim_windows;
            mod claims;
            mod default_rule;
            mod denial;
            mod faulty_forks;
            mod honest_faults;
            mod known_tips;
            pub mod limits;
            mod overruling;
            mod planning;
            mod replicas;
            pub mod setup;
            mod stored_chain;
            mod unserved_claims;
        }
    };
}

declare_tests!(datagrams, Datagrams);
declare_tests!(streams, Streams);
