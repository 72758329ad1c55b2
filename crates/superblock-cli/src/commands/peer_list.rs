//! `superblock peer-list`.

mod attestation;
mod check;
mod draft;
mod nearby_files;
mod probe;
mod rotate;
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
    Rotate(rotate::Arguments),
    Check(check::Arguments),
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    match arguments.action {
        Action::Sign(arguments) => sign::run(arguments, output),
        Action::Rotate(arguments) => rotate::run(arguments, output),
        Action::Check(arguments) => check::run(arguments, output),
    }
}
