//! The subcommands of the feature `test-tools`, which a production build omits.

mod check;
mod connection_worker;
mod demo;
mod devnet;
mod generate;
mod hostile_node;
mod load;
mod measure_adversaries;
mod measure_forgeries;
mod reorg;
mod scenario;
mod simulate;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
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
            Self::Demo(arguments) => demo::run(arguments, output),
            Self::Generate(arguments) => generate::run(arguments, output),
            Self::Devnet(arguments) => devnet::run(arguments, output),
            Self::HostileNode(arguments) => hostile_node::run(arguments, output),
            Self::MeasureAdversaries(arguments) => measure_adversaries::run(arguments, output),
            Self::MeasureForgeries(arguments) => measure_forgeries::run(arguments, output),
            Self::Load(arguments) => load::run(arguments, output),
            Self::ConnectionWorker(arguments) => connection_worker::run(arguments, output),
            Self::Reorg(arguments) => reorg::run(arguments, output),
            Self::Scenario(arguments) => scenario::run(arguments, output),
            Self::Check(arguments) => check::run(arguments, output),
            Self::Simulate(arguments) => simulate::run(arguments, output),
        }
    }
}
