//! `superblock peer-list`.

mod check;
mod probe;
mod sign;

use crate::output::{ExitStatus, Output};

/// Sign or check the list of peers that replaces the network file's in every wallet.
#[derive(clap::Args)]
#[command(after_help = sign::EXAMPLE)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Sign(sign::Arguments),
    Check(check::Arguments),
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    match arguments.action {
        Action::Sign(arguments) => sign::run(arguments, output),
        Action::Check(arguments) => check::run(arguments, output),
    }
}
