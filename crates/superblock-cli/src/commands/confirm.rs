//! `superblock confirm`.

use indicatif::HumanCount;
use superblock_client::{Confirmation, Hash, PaymentReport, PaymentStatus};

use super::sync::ClientArguments;
use crate::{
    explanation::SyncVerdict,
    output::{ExitStatus, Output},
};

/// Sync, then prove that a transaction is in the verified chain.
///
/// Without a proof the exit status is 3. That does not prove that the transaction is absent.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    id=$(curl -s --data-binary 'pay 5 to alice' http://127.0.0.1:8080/v1/transactions | jq -r .id)\n  \
    superblock confirm --network net/network.toml --transaction $id")]
pub struct Arguments {
    /// The transaction id, 64 hexadecimal digits.
    #[arg(long, value_name = "ID")]
    transaction: Hash,
    #[command(flatten)]
    client: ClientArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let report =
        arguments.client.open_client()?.confirm(arguments.transaction, arguments.client.timeout).await?;
    output
        .print_result(&report, format_args!("{}{}", SyncVerdict(&report.sync), describe_payment(&report)))?;
    match (report.sync.save_error, report.confirmation) {
        (Some(cause), _) => anyhow::bail!(cause),
        (None, Some(_)) => Ok(ExitStatus::Success),
        (None, None) => Ok(ExitStatus::Undecided),
    }
}

fn describe_payment(report: &PaymentReport) -> String {
    match report.confirmation {
        Some(Confirmation { block, confirmation_count, proof_byte_count, .. }) => format!(
            "Confirmed in block {} at height {}. Confirmations: {}. The proof has {proof_byte_count} bytes.",
            block.hash,
            HumanCount(block.height),
            HumanCount(confirmation_count)
        ),
        None if report.sync.result.is_err() => {
            "Unknown: there is no verified chain to check against.".to_owned()
        }
        None if report.get_status() == PaymentStatus::Unknown => {
            format!(
                "Unknown: only {} of {} peers answered.",
                report.answered_peer_count, report.asked_peer_count
            )
        }
        None => format!(
            "Unconfirmed: {} of {} peers answered, and none proved the transaction. This does not prove that it is absent.",
            report.answered_peer_count, report.asked_peer_count
        ),
    }
}
