//! `superblock send`.

use std::path::PathBuf;

use anyhow::Context;
use superblock_chain::payload::MAXIMUM_TRANSACTION_BYTES;
use superblock_client::{Hash, SendOptions, SendReport};
use superblock_net::read_bounded_file;

use super::sync::ClientArguments;
use crate::{
    output::{ExitStatus, Output},
    payment_text::{describe_send, describe_send_status},
};

/// Send a transaction to at least 8 random peers, or to an entry if it reaches none. Sending the same bytes again is safe.
///
/// The exit status is 3 if no peer accepted it. With the status `unknown`, it can be mined all the same.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock send --network net/network.toml --file payment.bin")]
pub struct Arguments {
    #[command(flatten)]
    action: Action,
    /// State that these bytes were never sent. Only then can the status be `not_sent`, which permits another payment.
    #[arg(long, conflicts_with_all = ["list", "withdraw"])]
    first_attempt: bool,
    /// Send the transaction although it is withdrawn.
    #[arg(long, requires = "state", conflicts_with_all = ["list", "withdraw", "first_attempt"])]
    resume: bool,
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
    /// Stop resending this transaction of --state until --resume. A peer that has it can still mine it.
    #[arg(long, value_name = "ID", requires = "state", value_parser = crate::argument_values::parse_hash)]
    withdraw: Option<Hash>,
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let Action { file, withdraw, .. } = arguments.action;
    let bytes = file.map(|path| read_bounded_file(&path, MAXIMUM_TRANSACTION_BYTES)).transpose()?;
    let client = arguments.client.open_client()?;
    if let Some(bytes) = bytes {
        if arguments.resume {
            client.resume_send(&bytes).await?;
        }
        let options = SendOptions { is_first_attempt: arguments.first_attempt };
        let report = client.send_with_options(&bytes, arguments.client.timeout, options).await?;
        // Exit status 1 would say that nothing was sent.
        if let Err(error) = output.print_result(&report, describe_report(&report)) {
            tracing::warn!("{error:#}. Transaction {}: {}.", report.id, describe_send_status(report.status));
            client.restore_notices(None, &[], report.state_recovery);
        }
        return Ok(if report.accepted_peer_count > 0 { ExitStatus::Success } else { ExitStatus::Undecided });
    }
    if let Some(id) = withdraw {
        let send = client.withdraw_send(id).await?;
        let send =
            send.with_context(|| format!("the state has no send with id {id}, but now has its withdrawal"))?;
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
    lines.extend(report.is_withdrawn.then(|| "It is withdrawn, so only --resume sends it again.".to_owned()));
    lines.extend(
        report.state_recovery.iter().chain(&report.save_error).map(|cause| format!("Warning: {cause}.")),
    );
    lines.extend(report.network_failure.map(|failure| format!("Cause: {failure}.")));
    lines.extend(
        report
            .reason
            .as_ref()
            .zip(report.retry_after)
            .map(|(reason, delay)| format!("Cause: {reason}. Retry after {:.1} s.", delay.as_secs_f64())),
    );
    lines.extend(report.refusals.iter().map(|refusal| {
        format!("{}:{} refused it: {}.", refusal.peer.host, refusal.peer.port, refusal.reason)
    }));
    lines.join("\n")
}
