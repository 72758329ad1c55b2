//! The tests of `main.rs` with a `supporter_count` of 12. Only there can a wrong timeout overrule an honest peer.
#![expect(clippy::duplicate_mod, reason = "these tests run once per transport")]

mod cheap_chains;
mod confirmations;
mod connect_allowance;
mod deep_forks;
mod dispute_costs;
mod extreme_options;
mod fixture;
mod header_budget;
mod hostile_minority;
mod inherited_audit;
mod late_claims;
mod late_first_claim;
mod link_clock;
mod links;
mod paused_client;
mod quorum;
mod relay_choices;
mod reorg_overload;
mod slow_link;
mod timely_peers;
mod transport;
mod unauthenticated;
mod uplink;
mod wrong_tips;

const SUPPORTER_COUNT: Option<usize> = Some(12);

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
            mod denial;
            mod faulty_forks;
            mod honest_faults;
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
