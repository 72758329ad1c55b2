//! `superblock send`.

use std::path::PathBuf;

use superblock_chain::payload::MAXIMUM_TRANSACTION_BYTES;
use superblock_client::SendReport;
use superblock_wire::read_bounded_file;

use super::sync::ClientArguments;
use crate::output::{ExitStatus, Output};

/// Send a transaction to 8 random peers. Sending it again is safe.
///
/// The exit status is 3 if no peer accepted it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock send --network net/network.toml --file payment.bin")]
pub struct Arguments {
    /// The transaction's bytes, at most 16 KiB.
    #[arg(long, value_name = "FILE")]
    file: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let bytes = read_bounded_file(&arguments.file, MAXIMUM_TRANSACTION_BYTES)?;
    let report = arguments.client.open_client()?.send(&bytes, arguments.client.timeout).await?;
    output.print_result(&report, describe_report(&report))?;
    Ok(if report.accepted_peer_count > 0 { ExitStatus::Success } else { ExitStatus::Undecided })
}

fn describe_report(report: &SendReport) -> String {
    let SendReport { id, accepted_peer_count, asked_peer_count, .. } = report;
    let mut lines =
        vec![format!("{accepted_peer_count} of {asked_peer_count} peers accepted transaction {id}")];
    lines.extend(report.network_failure.map(|failure| format!("Cause: {failure}.")));
    lines.extend(report.refusals.iter().map(|refusal| {
        format!("{}:{} refused it: {}.", refusal.peer.host, refusal.peer.port, refusal.reason)
    }));
    lines.join("\n")
}
