//! The `superblock` command.

mod argument_values;
mod backup_format;
mod commands;
mod explanation;
mod file_copies;
mod members;
mod output;
mod output_files;
mod owned_directory;
mod payment_text;
mod peer_addresses;
mod publisher_history;

use std::process::ExitCode;

use clap::Parser;

use crate::{
    commands::Command,
    output::{ExitStatus, Output},
};

const EXAMPLE: &str =
    if cfg!(feature = "test-tools") { "superblock demo" } else { "superblock sync --network network.toml" };
const HELP_FOOTER: &str = "\
Exit status: 0 success, 1 error or violated promise, 2 usage, 3 cannot decide.
Logs go to standard error. RUST_LOG sets their level, for example RUST_LOG=debug.";

/// A proof-of-work node network that serves compact chain proofs, and its light client.
#[derive(Parser)]
#[command(name = "superblock", version, after_help = format!("Example:\n  {EXAMPLE}\n\n{HELP_FOOTER}"))]
struct Arguments {
    /// Print results and logs as JSON.
    #[arg(long, global = true, display_order = 998)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let output = Output { is_json: arguments.json };
    // A node must never wait for the reader of its log, so it installs its own subscriber.
    if !matches!(arguments.command, Command::Node(_)) {
        output.start_logging();
    }
    let status = arguments.command.run(output).unwrap_or_else(|error| {
        output.print_error(&error);
        ExitStatus::Failure
    });
    ExitCode::from(status as u8)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn pasted_ids_can_have_surrounding_whitespace() {
        let id = format!(" {} \n", "ab".repeat(32));
        for command in [
            "confirm --transaction",
            "sync --follow --transaction",
            "send --state state --withdraw",
            "node --config node.toml --trusted-tip",
        ] {
            let words = ["superblock"].into_iter().chain(command.split(' ')).chain([
                &id,
                "--network",
                "network.toml",
            ]);
            assert_eq!(Arguments::try_parse_from(words).err().map(|error| error.to_string()), None);
        }
    }

    #[test]
    fn every_help_text_has_an_example_and_no_rustdoc_link() {
        Arguments::command().debug_assert();
        for subcommand in Arguments::command().get_subcommands_mut() {
            let help = subcommand.render_long_help().to_string();
            assert!(help.contains("Example"), "{} --help has no example", subcommand.get_name());
            assert!(!help.contains("[`"), "{} --help has a rustdoc link", subcommand.get_name());
        }
    }
}
