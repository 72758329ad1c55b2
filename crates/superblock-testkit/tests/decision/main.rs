//! One test for each rule of the client's decision in `docs/security.md`, on the simulator.
//! `anchor` and `denial` hold the counterexamples of `journal/security-holes.md`.
#![expect(clippy::duplicate_mod, reason = "every test runs once per transport")]

mod fixture;
mod forgery;
mod transport;

#[path = "."]
mod datagrams {
    const TRANSPORT: crate::Transport = crate::Transport::Datagrams;

    mod anchor;
    mod audit;
    mod claims;
    mod denial;
    mod faulty_forks;
    mod limits;
    mod setup;
    mod silence;
    mod stored_chain;
}

#[path = "."]
mod tcp {
    const TRANSPORT: crate::Transport = crate::Transport::Tcp;

    mod anchor;
    mod audit;
    mod claims;
    mod denial;
    mod faulty_forks;
    mod limits;
    mod setup;
    mod silence;
    mod stored_chain;
}

use superblock_testkit::simulator::Transport;
