//! `superblock send`.

use std::path::PathBuf;

use anyhow::Context;
use superblock_chain::payload::MAXIMUM_TRANSACTION_BYTES;
use superblock_client::{Hash, SendReport};
use superblock_net::read_bounded_file;

use super::sync::ClientArguments;
use crate::{
    output::{ExitStatus, Output},
    payment_text::{describe_send, describe_send_status},
};

/// Send a transaction to 8 random peers. Sending the same bytes again is safe.
///
/// The exit status is 3 if no peer accepted it. With the status `unknown`, it can be mined all the same.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock send --network net/network.toml --file payment.bin")]
pub struct Arguments {
    #[command(flatten)]
    action: Action,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Action {
    /// The transaction's bytes, at most 16 KiB.
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// Print the sends in --state as the last sync left them.
    #[arg(long, requires = "state")]
    list: bool,
    /// Stop resending this transaction of --state. A peer that has it can still mine it.
    #[arg(long, value_name = "ID", requires = "state")]
    withdraw: Option<Hash>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let Action { file, withdraw, .. } = arguments.action;
    let bytes = file.map(|path| read_bounded_file(&path, MAXIMUM_TRANSACTION_BYTES)).transpose()?;
    let client = arguments.client.open_client()?;
    if let Some(bytes) = bytes {
        let report = client.send(&bytes, arguments.client.timeout).await?;
        // Exit status 1 would say that nothing was sent.
        if let Err(error) = output.print_result(&report, describe_report(&report)) {
            tracing::warn!("{error:#}. Transaction {}: {}.", report.id, describe_send_status(report.status));
        }
        return Ok(if report.accepted_peer_count > 0 { ExitStatus::Success } else { ExitStatus::Undecided });
    }
    if let Some(id) = withdraw {
        let send = client.withdraw_send(id).await?;
        let send = send.with_context(|| format!("the state has no send with id {id}"))?;
        output.print_result(&send, format_args!("Withdrew {id}. A peer that has it can still mine it."))?;
    } else {
        let sends = client.list_sends()?;
        let text: String = sends.iter().map(|send| format!("\n{}", describe_send(send))).collect();
        output.print_result(
            &serde_json::json!({ "sends": sends }),
            format_args!("Stored sends: {}{text}", sends.len()),
        )?;
    }
    Ok(ExitStatus::Success)
}

fn describe_report(report: &SendReport) -> String {
    let SendReport { id, accepted_peer_count, asked_peer_count, .. } = report;
    let mut lines =
        vec![format!("{accepted_peer_count} of {asked_peer_count} peers accepted transaction {id}")];
    lines.push(format!("{}.", describe_send_status(report.status)));
    lines.extend(
        report.state_recovery.iter().chain(&report.save_error).map(|cause| format!("Warning: {cause}.")),
    );
    lines.extend(report.network_failure.map(|failure| format!("Cause: {failure}.")));
    lines.extend(report.refusals.iter().map(|refusal| {
        format!("{}:{} refused it: {}.", refusal.peer.host, refusal.peer.port, refusal.reason)
    }));
    lines.join("\n")
}
