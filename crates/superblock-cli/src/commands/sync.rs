//! `superblock sync`.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use indicatif::{HumanCount, HumanDuration};
use superblock_client::{
    Client, ClientOptions, Environment, Hash, PaymentEventKind, PeerAddress, StoredTip, SyncOptions,
    SyncReport,
};

use crate::{
    explanation::{SyncExplanation, SyncResultText},
    output::{ExitStatus, Output},
    output_files::check_output_path,
    payment_text::describe_listed_payment,
};

/// Run the light client: ask 8 random peers and verify the tip with the most work.
///
/// The exit status is 3 if the client cannot decide.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock sync --network net/network.toml --state wallet.state")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Keep running, and print each new tip and each undecided sync.
    #[arg(long)]
    follow: bool,
    /// With --json, also fetch the score of each lighter fork, as the text output does.
    #[arg(long, conflicts_with = "follow")]
    explain: bool,
    /// Print the last verified tip in --state and its age, without using the network.
    #[arg(long, requires = "state", conflicts_with_all = ["follow", "explain"])]
    stored_tip: bool,
    /// With --follow, a transaction to watch. Repeatable.
    #[arg(long = "transaction", value_name = "ID", requires = "follow", value_parser = crate::argument_values::parse_hash)]
    transactions: Vec<Hash>,
    /// The time between two looks for a new tip with --follow.
    #[arg(long, value_name = "DURATION", default_value = "5s", requires = "follow")]
    #[arg(value_parser = superblock_node::duration::parse_duration)]
    interval: Duration,
}

/// The flags that `sync`, `send` and `confirm` share.
#[derive(clap::Args)]
pub(super) struct ClientArguments {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A peer, as key@host:port. If given, these replace the network file's peers, monitors and entries.
    #[arg(long = "peer", value_name = "PEER")]
    peers: Vec<PeerAddress>,
    /// Keeps the verified chain between runs, so that a sync is smaller and reports reorgs. Also keeps sent
    /// transactions, which `sync` and `confirm` resend until they are mined.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// After this time the result is "cannot decide".
    #[arg(long, value_name = "DURATION", value_parser = superblock_node::duration::parse_duration)]
    #[arg(default_value = "45s")]
    pub(super) timeout: Duration,
    /// A SOCKS5 proxy, such as Tor's 127.0.0.1:9050, for all connections and name resolution.
    #[arg(long, value_name = "IP:PORT")]
    socks5_proxy: Option<SocketAddr>,
    /// The answering peers that suffice when others are silent [default: more than half of those tried].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    minimum_peers: Option<u8>,
    /// The supporters, at least 12, that may overrule a stalled claim and let the draw skip remembered peers. That
    /// many hostile peers can then win with a lighter fork against a slow honest one [default: never].
    #[arg(long, value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u8).range(SyncOptions::MINIMUM_SUPPORTER_COUNT as i64..))]
    supporter_count: Option<u8>,
    /// The peers that a sync asks directly at first. One of them relays the claims of the others.
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=8))]
    direct_peers: u8,
}

impl ClientArguments {
    pub(super) fn open_client(&self) -> anyhow::Result<Client> {
        self.state.as_deref().map(|path| check_output_path("--state", path)).transpose()?;
        let options = ClientOptions {
            peers: self.peers.clone(),
            environment: Environment { socks5_proxy: self.socks5_proxy, ..Environment::default() },
            sync: SyncOptions {
                minimum_peers: self.minimum_peers.map(usize::from),
                supporter_count: self.supporter_count.map_or(usize::MAX, usize::from),
                direct_peer_count: self.direct_peers.into(),
                ..SyncOptions::default()
            },
            on_progress: Some(Arc::new(|progress| {
                if let Some(wait) = progress.expected_wait.filter(|wait| wait.as_secs() > 0) {
                    tracing::warn!(
                        expected_wait_ms = wait.as_millis() as u64,
                        "the nodes are busy; waiting for admission"
                    );
                }
                if let Some(failure) = progress.network_failure {
                    tracing::warn!(
                        network_failure = failure.get_code(),
                        "no peer has answered yet; {failure}"
                    );
                }
            })),
            ..ClientOptions::default()
        };
        Ok(Client::open_with_options(&self.network, self.state.as_deref(), options)?)
    }
}

/// Unlike `tokio::main`, it does not panic for lack of file descriptors.
pub(super) fn run_client_command(
    command: impl Future<Output = anyhow::Result<ExitStatus>>,
) -> anyhow::Result<ExitStatus> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot create the I/O runtime")?.block_on(command)
}

/// Makes the next command repeat what `report` says only once.
pub(super) fn restore_unprinted(client: &Client, report: &SyncReport) {
    let send_ids = Vec::from_iter(report.sends.iter().map(|send| send.id));
    let reorg = report.result.as_ref().ok().and_then(|verified| verified.reorg);
    client.restore_notices(reorg, &send_ids, report.state_recovery.clone());
}

fn print_stored_tip(client: &Client, output: Output) -> anyhow::Result<ExitStatus> {
    let stored = client.get_stored_tip()?;
    let json = serde_json::json!({
        "tip": stored.map(|stored| stored.tip),
        "tip_timestamp": stored.map(|stored| stored.tip_timestamp),
        "age_ms": stored.map(|stored| stored.age.as_millis() as u64),
    });
    let text =
        stored.map_or("The state has no verified tip.".to_owned(), |StoredTip { tip, age, .. }| {
            format!(
                "Stored tip {} at height {}, mined {} ago.",
                tip.hash,
                HumanCount(tip.height),
                HumanDuration(age)
            )
        });
    output.print_result(&json, text)?;
    Ok(if stored.is_some() { ExitStatus::Success } else { ExitStatus::Undecided })
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (client, timeout) = (arguments.client.open_client()?, arguments.client.timeout);
    if arguments.stored_tip {
        return print_stored_tip(&client, output);
    }
    if arguments.follow {
        let mut follower = client.follow(arguments.interval, timeout);
        arguments.transactions.iter().for_each(|id| follower.get_watchlist().watch_payment(*id, None));
        loop {
            let update = follower.wait_for_payments().await?;
            let reorged = update.events.iter().filter(|event| event.kind == PaymentEventKind::Reorged);
            let lines = reorged
                .map(|event| format!("{}: Its block {} is orphaned.\n", event.id, event.block.hash))
                .chain(update.payments.iter().map(|payment| describe_listed_payment(payment, &update.sync)));
            output
                .print_result(
                    &update,
                    format_args!("{}{}", SyncResultText(&update.sync), lines.collect::<String>()),
                )
                .inspect_err(|_| restore_unprinted(&client, &update.sync))?;
        }
    }
    let mut report = client.sync(timeout).await?;
    if arguments.explain || !output.is_json {
        client.explain_forks(&mut report).await;
    }
    output
        .print_result(&report, SyncExplanation(&report))
        .inspect_err(|_| restore_unprinted(&client, &report))?;
    match (report.save_error, report.result) {
        (Some(cause), _) => anyhow::bail!(cause),
        (None, Ok(_)) => Ok(ExitStatus::Success),
        (None, Err(_)) => Ok(ExitStatus::Undecided),
    }
}
