//! `superblock load`.

use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use superblock_chain::ChainView;
use superblock_checker::{Evidence, check_history, recording::Recorder};
use superblock_harness::{
    devnet::HISTORY_DIRECTORY_NAME,
    load::{
        ClientGroup, Ipv4Net, Load, LoadOptions, LoadPeer, MetricsSampler, check_duration, check_range,
        fetch_metrics,
    },
};
use superblock_net::StoredFile;
use superblock_node::duration::{DurationText, parse_duration};
use superblock_store::StoreView;
use superblock_testkit::{interrupt::Interrupt, link::LinkProfile};
use superblock_wire::{NetworkFile, PeerAddress, Roles};

use super::check::print_report;
use crate::output::{ExitStatus, Output};

/// Run an open-loop load of real clients against a running network, and report it.
///
/// Clients arrive as a Poisson process and verify every answer. Latency counts from the scheduled
/// start. Use it only on nodes that you operate.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock load --network net/network.toml --rate 500 --duration 30s --round-trip 100ms --history load.jsonl")]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Syncs per second.
    #[arg(long)]
    rate: f64,
    /// How long clients arrive. The command then waits for those that are still running.
    #[arg(long, value_parser = parse_duration)]
    duration: Duration,
    /// Keep the history for `superblock check`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// A node, as key@host:port. Replaces the network file's peers, monitors and entries. A repeated key is a replica.
    #[arg(long = "peer", value_name = "PEER")]
    peers: Vec<PeerAddress>,
    /// The base URL of a node's HTTP API, from which the report takes CPU time and memory. Repeatable.
    #[arg(long = "metrics", value_name = "URL")]
    metrics_urls: Vec<String>,
    /// A generated history or data directory of the network, from which returning phones get their
    /// stored chains [default: the one beside the network file; without one, tips adopted in this run].
    #[arg(long, value_name = "DIRECTORY")]
    chain: Option<PathBuf>,
    /// The name of these clients in the report.
    #[arg(long, value_name = "NAME", default_value_t = ClientGroup::default().name)]
    group: String,
    /// The n-th node of the address book is drawn with weight n^-EXPONENT; 0 is uniform.
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0)]
    zipf_exponent: f64,
    /// The fraction of new phones.
    #[arg(long, value_name = "FRACTION", default_value_t = ClientGroup::default().fresh_share)]
    fresh_share: f64,
    /// The shortest time offline. The times are log-uniform.
    #[arg(long, value_name = "DURATION", default_value_t = DurationText(ClientGroup::default().minimum_offline))]
    minimum_offline: DurationText,
    /// The longest time offline.
    #[arg(long, value_name = "DURATION", default_value_t = DurationText(ClientGroup::default().maximum_offline))]
    maximum_offline: DurationText,
    /// The fraction of stored tips that are on an abandoned branch of up to 6 blocks.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    abandoned_share: f64,
    /// The emulated round trip of each client's link, added to the real one.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    round_trip: Duration,
    /// The upper bound of a random addition to each round trip.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    jitter: Duration,
    /// The emulated download rate of each client's link.
    #[arg(long, value_name = "RATE")]
    kilobits_per_second: Option<NonZeroU64>,
    /// The emulated probability that a packet is lost.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    loss: f64,
    /// Emulate links that drop every UDP datagram.
    #[arg(long = "block-udp")]
    blocks_udp: bool,
    /// The limit on one attempt.
    #[arg(long, value_name = "DURATION", default_value_t = DurationText(ClientGroup::default().timeout))]
    timeout: DurationText,
    /// The attempts that follow an undecided one.
    #[arg(long = "retries", value_name = "COUNT", default_value_t = 0)]
    retry_count: u32,
    /// Wait for a refusal's retry_after_ms before a retry, instead of 1 s.
    #[arg(long = "obey-retry-after")]
    obeys_retry_after: bool,
    /// The peers that a sync asks directly at first. It hears the others through one of them.
    #[arg(long = "direct-peers", value_name = "N", default_value_t = ClientGroup::default().direct_peer_count)]
    direct_peer_count: usize,
    /// The fraction of phones whose link drops every UDP datagram.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    blocked_udp_share: f64,
    /// The fraction of the phones without UDP that know so from an earlier sync.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    known_blocked_share: f64,
    /// The fraction of phones that use only the listed ws:// and wss:// entries, as browsers do.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    websocket_share: f64,
    /// The fraction of phones that fetch a signed list which is newer than the network file's. They draw peers uniformly.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    old_list_share: f64,
    /// The fraction of arrivals that send a transaction instead of syncing.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    send_share: f64,
    /// The fraction of arrivals that confirm a payment of the chain.
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    confirm_share: f64,
    /// Give each phone a random address of this IPv4 network, all of which must be local, such as 127.128.0.0/9 on Linux.
    #[arg(long, value_name = "CIDR")]
    source_network: Option<Ipv4Net>,
    /// Determines arrivals, peers and stored tips. Give each machine its own [default: random].
    #[arg(long)]
    seed: Option<u64>,
}

impl Arguments {
    fn build_group(&self) -> ClientGroup {
        let Self { rate, fresh_share, abandoned_share, retry_count, .. } = *self;
        let Self { round_trip, jitter, kilobits_per_second, loss, blocks_udp, .. } = *self;
        let Self { obeys_retry_after, direct_peer_count, send_share, confirm_share, .. } = *self;
        let Self { blocked_udp_share, known_blocked_share, old_list_share, .. } = *self;
        ClientGroup {
            name: self.group.clone(),
            rate,
            fresh_share,
            minimum_offline: self.minimum_offline.0,
            maximum_offline: self.maximum_offline.0,
            abandoned_share,
            timeout: self.timeout.0,
            retry_count,
            obeys_retry_after,
            direct_peer_count,
            blocked_udp_share,
            websocket_share: self.websocket_share,
            known_blocked_share,
            old_list_share,
            send_share,
            confirm_share,
            source_network: self.source_network,
            link: LinkProfile {
                round_trip,
                jitter,
                kilobits_per_second,
                loss,
                blocks_udp,
                ..LinkProfile::default()
            },
            ..ClientGroup::default()
        }
    }

    fn open_chain(&self, network: &NetworkFile) -> anyhow::Result<Option<Arc<dyn ChainView>>> {
        let open_view = |directory: &Path| -> anyhow::Result<Arc<dyn ChainView>> {
            Ok(StoreView::open_for_network(directory, &network.consensus)?)
        };
        if let Some(directory) = &self.chain {
            return open_view(directory).map(Some);
        }
        // `devnet` and `generate` write the network file in these positions.
        let directories = [HISTORY_DIRECTORY_NAME, "."].map(|name| self.network.with_file_name(name));
        let chain = directories.iter().find_map(|directory| open_view(directory).ok());
        if chain.is_none() {
            tracing::warn!("without --chain, returning phones hold only tips that were adopted in this run");
        }
        Ok(chain)
    }
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let mut network = NetworkFile::load(&arguments.network)?;
    if !arguments.peers.is_empty() {
        network.roles = Roles::default();
    }
    let addresses = if arguments.peers.is_empty() { &network.peers } else { &arguments.peers };
    let group = arguments.build_group();
    group.check_settings(addresses.len())?;
    check_range("--zipf-exponent", arguments.zipf_exponent, 0.0..=10.0)?;
    check_duration("--duration", arguments.duration)?;
    for url in &arguments.metrics_urls {
        fetch_metrics(url).with_context(|| format!("cannot read the metrics of {url}"))?;
    }
    let options = LoadOptions {
        executable: std::env::current_exe()?,
        peers: LoadPeer::list_by_rank(addresses, arguments.zipf_exponent),
        groups: vec![group],
        chain: arguments.open_chain(&network)?,
        seed: arguments.seed.unwrap_or_else(rand::random),
        network,
    };

    let interrupt = Interrupt::register_signals()?;
    let temporary_directory = tempfile::tempdir()?;
    let history_path = arguments.history.unwrap_or_else(|| temporary_directory.path().join("history.jsonl"));
    let recorder = Recorder::create(&history_path)?;
    let sampler = MetricsSampler::start(arguments.metrics_urls, recorder.clone());
    let load = Load::start(options, &recorder)?;
    if interrupt.sleep(arguments.duration).is_err() {
        tracing::warn!("interrupted; waiting for the clients that are running");
    }
    load.finish(&Interrupt::default())?;
    drop(sampler);
    recorder.flush()?;
    let paths = [history_path];
    print_report(&check_history(Evidence::read_files(&paths)?, &paths, Duration::ZERO)?, output)
}
