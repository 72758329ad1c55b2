//! `superblock peer-list check`.

use std::{
    collections::BTreeSet,
    fmt::{self, Display},
    path::PathBuf,
    time::Duration,
};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use superblock_client::{BlockId, BlockReference, BlockStatus, Client, ClientOptions};
use superblock_wire::{NetworkFile, PeerAddress, PeerList, Request, Response, count_peers};

use super::probe::{Finding, MachineReport, MachineStatus, Prober};
use crate::{
    output::{ExitStatus, Output},
    peer_addresses::{read_list, report_peer_count, verify_list},
};

/// Bounds the open sockets and the bytes in flight.
const CONCURRENT_MACHINE_COUNT: usize = 32;
/// Lets a race between two new blocks end before a machine counts as forked.
const RECHECK_DELAY: Duration = Duration::from_secs(2);

/// Ask every listed machine by UDP and by TCP, as a wallet would.
///
/// The exit status is 3 if one is dead, unready, stalling, lagging or on another chain.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  superblock peer-list check --network network.toml --peer-list peers.toml"
)]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The signed list to check [default: the newest that the nodes serve, or else the network file's peers].
    #[arg(long, value_name = "FILE")]
    peer_list: Option<PathBuf>,
    /// The time limit of each request and sync.
    #[arg(long, value_name = "DURATION", value_parser = superblock_node::duration::parse_duration)]
    #[arg(default_value = "15s")]
    timeout: Duration,
}

#[derive(Serialize)]
struct CheckReport {
    is_healthy: bool,
    /// 0 for the network file's peers.
    version: u64,
    peer_count: usize,
    /// The tip that a sync with all serving machines verified.
    tip: Option<BlockReference>,
    /// Why there is no `tip`.
    message: Option<String>,
    machines: Vec<MachineReport>,
}

/// Returns the list with which a new wallet ends up.
async fn fetch_newest_list(prober: &Prober<'_>) -> PeerList {
    let mut network = prober.network.clone();
    let (mut list, mut asked_peers) =
        (PeerList { version: 0, peers: network.peers.clone() }, BTreeSet::new());
    loop {
        let peers =
            Vec::from_iter(list.peers.iter().filter(|&peer| asked_peers.insert(peer.clone())).cloned());
        if peers.is_empty() || network.publisher.is_none() {
            return list;
        }
        let mut responses = stream::iter(&peers)
            .map(|peer| prober.send_request(peer, Request::NamedPeerList))
            .buffer_unordered(CONCURRENT_MACHINE_COUNT);
        while let Some(response) = responses.next().await {
            if let Some(Response::PeerList(Some(bytes))) = response
                && let Ok((served_list, publisher)) =
                    verify_list(&bytes, prober.network).and(verify_list(&bytes, &network))
            {
                (network.publisher, network.minimum_list_version) =
                    (Some(publisher), served_list.version + 1);
                list = served_list;
            }
        }
    }
}

async fn probe_machines(prober: &Prober<'_>, peers: &[PeerAddress]) -> anyhow::Result<Vec<MachineReport>> {
    stream::iter(peers)
        .map(|peer| prober.probe_machine(peer))
        .buffer_unordered(CONCURRENT_MACHINE_COUNT)
        .try_collect()
        .await
}

/// Syncs with all `machines` that serve a chain, and marks those that are forked or lagging. Returns the
/// verified tip, or why there is none.
async fn compare_chains(
    prober: &Prober<'_>,
    machines: &mut [MachineReport],
) -> anyhow::Result<Result<BlockReference, String>> {
    let (peers, tips): (Vec<_>, Vec<BlockId>) = machines
        .iter()
        .filter_map(|machine| Some((machine.peer.clone(), BlockId::from(machine.tip?))))
        .unzip();
    if peers.is_empty() {
        return Ok(Err("no machine serves a current chain".to_owned()));
    }
    let mut options = ClientOptions { peers, ..ClientOptions::default() };
    options.sync.peer_count = count_peers(&options.peers);
    let report =
        Client::new(prober.network.clone(), None, options)?.check_blocks(&tips, prober.timeout).await?;
    let verified = match &report.sync.result {
        Ok(verified) => verified,
        Err(reason) => return Ok(Err(reason.to_string())),
    };
    for (machine, check) in machines.iter_mut().filter(|machine| machine.tip.is_some()).zip(&report.blocks) {
        let BlockId { height, hash } = check.block;
        // Honest nodes keep different tips of equal work until the next block.
        if machine.stable_tip == Some(verified.stable_tip)
            && machine.tip.is_some_and(|tip| tip.work == verified.tip.work)
        {
            continue;
        }
        let (status, cause) = match check.status {
            BlockStatus::OnChain if height >= verified.stable_tip.height => continue,
            BlockStatus::OnChain => (MachineStatus::Lagging, "is below the stable tip"),
            BlockStatus::Orphaned => (MachineStatus::Forked, "is not on the verified chain"),
            BlockStatus::Unknown => (MachineStatus::Forked, "was not proved to be on the verified chain"),
        };
        if status < machine.finding.status {
            machine.finding = Finding::new(status, format_args!("its tip {hash} at height {height} {cause}"));
        }
    }
    Ok(Ok(verified.tip))
}

async fn check_list(prober: &Prober<'_>, list: &PeerList) -> anyhow::Result<CheckReport> {
    let mut machines = probe_machines(prober, &list.peers).await?;
    let mut tip = compare_chains(prober, &mut machines).await?;
    let is_off_chain = |machine: &mut MachineReport| {
        machine.tip.is_some()
            && matches!(machine.finding.status, MachineStatus::Forked | MachineStatus::Lagging)
    };
    let off_chain_peers = Vec::from_iter(machines.extract_if(.., is_off_chain).map(|machine| machine.peer));
    if !off_chain_peers.is_empty() {
        tokio::time::sleep(RECHECK_DELAY).await;
        machines.extend(probe_machines(prober, &off_chain_peers).await?);
        tip = compare_chains(prober, &mut machines).await?;
    }
    machines.sort_by_cached_key(|machine| list.peers.iter().position(|peer| *peer == machine.peer));
    Ok(CheckReport {
        is_healthy: tip.is_ok()
            && machines.iter().all(|machine| machine.finding.status == MachineStatus::Healthy),
        version: list.version,
        peer_count: count_peers(&list.peers),
        tip: tip.as_ref().ok().copied(),
        message: tip.err(),
        machines,
    })
}

impl Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_address = |machine: &MachineReport| {
            format!("{:.8}@{}:{}", machine.peer.key, machine.peer.host, machine.peer.port)
        };
        let width = self.machines.iter().map(|machine| format_address(machine).len()).max().unwrap_or(0);
        for machine in &self.machines {
            write!(formatter, "{:width$}  {}", format_address(machine), machine.finding.status)?;
            if let Some(cause) = &machine.finding.cause {
                write!(formatter, ": {cause}")?;
            }
            match machine.list_version.filter(|version| *version != self.version) {
                Some(version) => writeln!(formatter, " (serves list version {version})")?,
                None => writeln!(formatter)?,
            }
        }
        if let Some(message) = &self.message {
            writeln!(formatter, "Cannot compare the machines' chains: {message}.")?;
        }
        let healthy_count =
            self.machines.iter().filter(|machine| machine.finding.status == MachineStatus::Healthy).count();
        write!(formatter, "{healthy_count} of {} machines are healthy.", self.machines.len())
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let network = NetworkFile::load(&arguments.network)?;
    let prober = Prober { network: &network, timeout: arguments.timeout };
    let list = match &arguments.peer_list {
        Some(path) => read_list(path, &network)?.0,
        None => fetch_newest_list(&prober).await,
    };
    ensure!(!list.peers.is_empty(), "{} lists no peer; give --peer-list", arguments.network.display());
    let origin = match list.version {
        0 => "the network file".to_owned(),
        version => format!("list version {version}"),
    };
    output.print_text(format_args!("Checking {} of {origin}", report_peer_count(&list.peers)))?;
    let report = check_list(&prober, &list).await?;
    output.print_result(&report, &report)?;
    Ok(if report.is_healthy { ExitStatus::Success } else { ExitStatus::Undecided })
}
