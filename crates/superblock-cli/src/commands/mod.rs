//! The subcommands, one module each.
//!
//! Each module has a `clap::Args` struct named `Arguments`, whose documentation and `after_help`
//! example form its `--help`, and `fn run(Arguments, Output) -> anyhow::Result<ExitStatus>`.
//! Duration flags use `value_parser = superblock_node::duration::parse_duration`.

mod check;
mod confirm;
mod connection_worker;
mod demo;
mod devnet;
mod generate;
mod hostile_node;
mod key;
mod load;
mod measure_adversaries;
mod measure_forgeries;
mod network_file;
mod node;
mod peer_list;
mod reorg;
mod scenario;
mod send;
mod simulate;
mod sync;
mod verify;
mod verify_store;

pub use send::describe_send;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Sync(sync::Arguments),
    Send(send::Arguments),
    Confirm(confirm::Arguments),
    Verify(verify::Arguments),
    Node(node::Arguments),
    Key(key::Arguments),
    NetworkFile(network_file::Arguments),
    PeerList(peer_list::Arguments),
    VerifyStore(verify_store::Arguments),
    Generate(generate::Arguments),
    Devnet(devnet::Arguments),
    HostileNode(hostile_node::Arguments),
    MeasureAdversaries(measure_adversaries::Arguments),
    MeasureForgeries(measure_forgeries::Arguments),
    Load(load::Arguments),
    ConnectionWorker(connection_worker::Arguments),
    Reorg(reorg::Arguments),
    Scenario(scenario::Arguments),
    Check(check::Arguments),
    Simulate(simulate::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Sync(arguments) => sync::run(arguments, output),
            Self::Confirm(arguments) => confirm::run(arguments, output),
            Self::Send(arguments) => send::run(arguments, output),
            Self::Demo(arguments) => demo::run(arguments, output),
            Self::Devnet(arguments) => devnet::run(arguments, output),
            Self::Generate(arguments) => generate::run(arguments, output),
            Self::Simulate(arguments) => simulate::run(arguments, output),
            Self::HostileNode(arguments) => hostile_node::run(arguments, output),
            Self::MeasureAdversaries(arguments) => measure_adversaries::run(arguments, output),
            Self::MeasureForgeries(arguments) => measure_forgeries::run(arguments, output),
            Self::Key(arguments) => key::run(arguments, output),
            Self::NetworkFile(arguments) => network_file::run(arguments, output),
            Self::Node(arguments) => node::run(arguments, output),
            Self::PeerList(arguments) => peer_list::run(arguments, output),
            Self::Verify(arguments) => verify::run(arguments, output),
            Self::VerifyStore(arguments) => verify_store::run(arguments, output),
            Self::Load(arguments) => load::run(arguments, output),
            Self::ConnectionWorker(arguments) => connection_worker::run(arguments, output),
            Self::Reorg(arguments) => reorg::run(arguments, output),
            Self::Scenario(arguments) => scenario::run(arguments, output),
            Self::Check(arguments) => check::run(arguments, output),
        }
    }
}
