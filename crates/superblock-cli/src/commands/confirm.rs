//! `superblock confirm`.

use superblock_client::{Hash, PaymentsReport};

use super::sync::{ClientArguments, restore_unprinted};
use crate::{
    explanation::SyncResultText,
    output::{ExitStatus, Output},
    payment_text::{describe_listed_payment, describe_payment},
};

/// Sync, then prove that transactions are in the verified chain.
///
/// Unless all have a proof, the exit status is 3. That does not prove that a transaction is absent.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    id=$(superblock send --network net/network.toml --file payment.bin --json | jq -r .id)\n  \
    superblock confirm --network net/network.toml --transaction $id")]
pub struct Arguments {
    /// The transaction id, 64 hexadecimal digits. Repeatable.
    #[arg(long = "transaction", value_name = "ID", required = true, num_args = 1.., value_parser = crate::argument_values::parse_hash)]
    transactions: Vec<Hash>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(serde::Serialize)]
struct PaymentsJson<'a> {
    status: &'static str,
    byte_count: u64,
    #[serde(flatten)]
    report: &'a PaymentsReport,
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (client, timeout) = (arguments.client.open_client()?, arguments.client.timeout);
    let (sync, is_confirmed) = if let [id] = arguments.transactions[..] {
        let report = client.confirm(id, timeout).await?;
        let text = describe_payment(&report.to_payment(), &report.sync);
        output
            .print_result(&report, format_args!("{}{text}", SyncResultText(&report.sync)))
            .inspect_err(|_| restore_unprinted(&client, &report.sync))?;
        (report.sync, report.confirmation.is_some())
    } else {
        let report = client.confirm_many(&arguments.transactions, timeout).await?;
        let is_confirmed = report.payments.iter().all(|payment| payment.confirmation.is_some());
        let status = if is_confirmed { "confirmed" } else { "unconfirmed" };
        let json = PaymentsJson { status, byte_count: report.sync.byte_count, report: &report };
        let text: String =
            report.payments.iter().map(|payment| describe_listed_payment(payment, &report.sync)).collect();
        output
            .print_result(&json, format_args!("{}{text}", SyncResultText(&report.sync)))
            .inspect_err(|_| restore_unprinted(&client, &report.sync))?;
        (report.sync, is_confirmed)
    };
    match sync.save_error {
        Some(cause) => anyhow::bail!(cause),
        None if is_confirmed => Ok(ExitStatus::Success),
        None => Ok(ExitStatus::Undecided),
    }
}
