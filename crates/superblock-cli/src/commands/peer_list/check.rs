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
use superblock_client::{BlockId, BlockReference, BlockStatus, Client, ClientOptions, VerifiedTip};
use superblock_net::StoredFile;
use superblock_wire::{NetworkFile, PeerList, Request, Response, Roles, count_peers};
use tokio::time::{Instant, timeout_at};

use super::probe::{Finding, Machine, MachineReport, MachineStatus, Prober};
use crate::{
    members::{Role, list_members},
    output::{ExitStatus, Output},
    peer_addresses::{read_list, report_members, verify_list},
};

/// Bounds the open sockets and the bytes in flight.
const CONCURRENT_MACHINE_COUNT: usize = 32;
/// Lets a race between two new blocks end before a machine counts as forked.
const RECHECK_DELAY: Duration = Duration::from_secs(2);
/// How much longer than the slowest answer so far the check waits for another machine's list.
const LIST_DELAY: Duration = Duration::from_secs(3);

/// Ask every listed machine by UDP and by TCP, as a wallet would.
///
/// The exit status is 3 if one is dead, unready, stalling, lagging or on another chain, or if a monitor gives no
/// ready attestation.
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
    monitor_count: usize,
    entry_count: usize,
    /// The tip that a sync with all serving machines verified.
    tip: Option<BlockReference>,
    /// Why there is no `tip`.
    message: Option<String>,
    machines: Vec<MachineReport>,
}

/// Returns the list with which a new wallet ends up. Unless `awaits_all_machines`, [`LIST_DELAY`] ends the search.
async fn fetch_newest_list(
    prober: &Prober<'_>,
    shipped_network: &NetworkFile,
    awaits_all_machines: bool,
) -> PeerList {
    let mut network = shipped_network.clone();
    let (mut list, mut asked_peers) = (network.to_peer_list(), BTreeSet::new());
    let mut round_timeout = None;
    loop {
        let start_time = Instant::now();
        let entries = list.roles.list_direct_entries();
        let addresses = list.peers.iter().chain(&entries);
        let peers = Vec::from_iter(addresses.filter(|&peer| asked_peers.insert(peer.clone())).cloned());
        if peers.is_empty() || network.publisher.is_none() {
            return list;
        }
        let mut responses = stream::iter(&peers)
            .map(async |peer| {
                match prober.send_request(peer, Request::PeerListWithRoles).await {
                    // A node of release 0.4.0 has closed the connection.
                    None => prober.send_request(peer, Request::NamedPeerList).await,
                    response => response,
                }
            })
            .buffer_unordered(CONCURRENT_MACHINE_COUNT);
        loop {
            let deadline = round_timeout.map(|duration| start_time + duration);
            let response = match deadline {
                Some(deadline) => timeout_at(deadline, responses.next()).await.ok().flatten(),
                None => responses.next().await,
            };
            let Some(response) = response else { break };
            if response.is_some() && !awaits_all_machines {
                round_timeout = round_timeout.max(Some(start_time.elapsed() + LIST_DELAY));
            }
            if let Some(Response::PeerList(Some(bytes))) = response
                && let Ok((served_list, publisher)) =
                    verify_list(&bytes, shipped_network).and(verify_list(&bytes, &network))
            {
                (network.publisher, network.minimum_list_version) =
                    (Some(publisher), served_list.version + 1);
                list = served_list;
            }
        }
    }
}

async fn probe_machines(prober: &Prober<'_>, machines: &[Machine]) -> anyhow::Result<Vec<MachineReport>> {
    stream::iter(machines)
        .map(|machine| prober.probe_machine(machine))
        .buffer_unordered(CONCURRENT_MACHINE_COUNT)
        .try_collect()
        .await
}

/// Returns the fault of a machine with `tips`, if the first has `status` on the chain of `verified`.
fn judge_tip(
    (tip, stable_tip): (BlockReference, BlockReference),
    status: BlockStatus,
    verified: &VerifiedTip,
) -> Option<Finding> {
    let (status, cause) = match status {
        // Honest nodes keep different tips of equal work until the next block.
        _ if stable_tip == verified.stable_tip && tip.work == verified.tip.work => return None,
        BlockStatus::OnChain if tip.height >= verified.stable_tip.height => return None,
        BlockStatus::OnChain => (MachineStatus::Lagging, "is below the stable tip"),
        BlockStatus::Orphaned => (MachineStatus::Forked, "is not on the verified chain"),
        BlockStatus::Unknown => (MachineStatus::Forked, "was not proved to be on the verified chain"),
    };
    Some(Finding::new(status, format_args!("its tip {} at height {} {cause}", tip.hash, tip.height)))
}

/// Syncs with all `machines` that serve a chain, and marks those that are forked or lagging. One that stalls
/// that sync is marked and left out. Returns the verified tip, or why there is none.
async fn compare_chains(
    prober: &Prober<'_>,
    machines: &mut [MachineReport],
) -> anyhow::Result<Result<BlockReference, String>> {
    let mut compared = Vec::from_iter(machines.iter_mut().filter(|report| report.tip.is_some()));
    while !compared.is_empty() {
        let peers = compared.iter().map(|report| report.machine.to_address()).collect();
        let mut options = ClientOptions { peers, ..ClientOptions::default() };
        options.sync.peer_count = count_peers(&options.peers);
        let tips = compared.iter().flat_map(|report| [report.udp.tips, report.tcp.tips]).flatten();
        let tips = Vec::from_iter(tips.map(|(tip, _)| BlockId::from(tip)));
        let comparison =
            Client::new(prober.network.clone(), None, options)?.check_blocks(&tips, prober.timeout).await?;
        let verified = match &comparison.sync.result {
            Ok(verified) => verified,
            Err(reason) => {
                let stalled_peers = &comparison.sync.stalled_peers;
                let stallers = Vec::from_iter(
                    compared.extract_if(.., |report| stalled_peers.contains(&report.machine.to_address())),
                );
                if stallers.is_empty() {
                    return Ok(Err(reason.to_string()));
                }
                for report in stallers {
                    let cause = "it claims more work than the other machines, and does not prove it";
                    report.finding.keep_worst(Finding::new(MachineStatus::Stalling, cause));
                }
                continue;
            }
        };
        for report in compared {
            for transport in [&mut report.udp, &mut report.tcp] {
                let Some(tips @ (tip, _)) = transport.tips else { continue };
                let check = comparison.blocks.iter().find(|check| check.block == tip.into());
                let status = check.map_or(BlockStatus::Unknown, |check| check.status);
                if let Some(finding) = judge_tip(tips, status, verified) {
                    transport.finding.keep_worst(finding);
                }
            }
            report.merge_findings();
        }
        return Ok(Ok(verified.tip));
    }
    Ok(Err("no machine serves a current chain".to_owned()))
}

async fn check_list(prober: &Prober<'_>, list: &PeerList) -> anyhow::Result<CheckReport> {
    let mut members = list_members(&list.peers, &list.roles);
    for member in members.extract_if(.., |member| member.address.websocket.is_some()) {
        tracing::warn!("skipped the {member}, because the check uses only TCP and UDP");
    }
    let resolved = stream::iter(&members).map(Machine::resolve_member).buffered(CONCURRENT_MACHINE_COUNT);
    let listed_machines = resolved.concat().await;
    let mut machines = probe_machines(prober, &listed_machines).await?;
    let mut tip = compare_chains(prober, &mut machines).await?;
    let is_off_chain = |report: &mut MachineReport| {
        report.tip.is_some()
            && matches!(report.finding.status, MachineStatus::Forked | MachineStatus::Lagging)
    };
    let off_chain_machines =
        Vec::from_iter(machines.extract_if(.., is_off_chain).map(|report| report.machine));
    if !off_chain_machines.is_empty() {
        tokio::time::sleep(RECHECK_DELAY).await;
        machines.extend(probe_machines(prober, &off_chain_machines).await?);
        tip = compare_chains(prober, &mut machines).await?;
    }
    machines
        .sort_by_cached_key(|report| listed_machines.iter().position(|machine| *machine == report.machine));
    Ok(CheckReport {
        is_healthy: tip.is_ok()
            && machines.iter().all(|machine| machine.finding.status >= MachineStatus::Idle),
        version: list.version,
        peer_count: count_peers(&list.peers),
        monitor_count: count_peers(&list.roles.monitors),
        entry_count: list.roles.list_entry_keys().len(),
        tip: tip.as_ref().ok().copied(),
        message: tip.err(),
        machines,
    })
}

impl Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_address =
            |MachineReport { machine: Machine { peer, role, ip_address, .. }, .. }: &MachineReport| {
                let suffix = ip_address.map(|address| format!(" ({address})")).unwrap_or_default();
                let role = if *role == Role::Peer { String::new() } else { format!(" ({role})") };
                format!("{:.8}@{}:{}{suffix}{role}", peer.key, peer.host, peer.port)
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
        let has_older_list =
            |machine: &&MachineReport| machine.list_version.is_some_and(|own| own < self.version);
        match self.machines.iter().filter(has_older_list).count() {
            0 => {}
            count => writeln!(
                formatter,
                "Machines with an older list: {count}. A node adopts a published list only if its network file names the publisher."
            )?,
        }
        let [healthy_count, idle_count] = [MachineStatus::Healthy, MachineStatus::Idle]
            .map(|status| self.machines.iter().filter(|machine| machine.finding.status == status).count());
        write!(formatter, "{healthy_count} of {} machines are healthy.", self.machines.len() - idle_count)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let network = NetworkFile::load(&arguments.network)?;
    let probed_network = NetworkFile { roles: Roles::default(), ..network.clone() };
    let prober = Prober { network: &probed_network, timeout: arguments.timeout };
    let list = match &arguments.peer_list {
        Some(path) => read_list(path, &network)?.0,
        None => fetch_newest_list(&prober, &network, false).await,
    };
    ensure!(!list.peers.is_empty(), "{} lists no peer; give --peer-list", arguments.network.display());
    let announce_and_check_list = async |list: &PeerList| {
        let origin = match list.version {
            0 => "the network file".to_owned(),
            version => format!("list version {version}"),
        };
        output
            .print_text(format_args!("Checking {} of {origin}", report_members(&list.peers, &list.roles)))?;
        check_list(&prober, list).await
    };
    let mut report = announce_and_check_list(&list).await?;
    let has_newer_list = |machine: &MachineReport| machine.list_version > Some(list.version);
    if arguments.peer_list.is_none() && report.machines.iter().any(has_newer_list) {
        let newest_list = fetch_newest_list(&prober, &network, true).await;
        if newest_list.version > list.version {
            report = announce_and_check_list(&newest_list).await?;
        }
    }
    output.print_result(&report, &report)?;
    Ok(if report.is_healthy { ExitStatus::Success } else { ExitStatus::Undecided })
}
