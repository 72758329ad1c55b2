//! One test for each rule of the client's decision in `docs/security.md`, on the simulator.
#![expect(clippy::duplicate_mod, reason = "these tests run once per transport")]

mod fixture;
mod links;
mod transport;
mod unauthenticated;

macro_rules! declare_tests {
    ($name:ident, $transport:ident) => {
        #[path = "."]
        mod $name {
            const TRANSPORT: superblock_client::sync::Transport =
                superblock_client::sync::Transport::$transport;

            mod anchor;
            mod audit;
            mod claims;
            mod denial;
            mod faulty_forks;
            mod hearing;
            mod honest_faults;
            mod limits;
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
