//! `superblock node`.

mod exit_deadline;
pub(super) mod identity;
mod log_queue;
mod logging;
mod settings;

use std::{
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::Context;
use serde_json::{Value, json};
use superblock_chain::ChainView;
use superblock_net::{read_bounded_file, read_text_file};
use superblock_node::{AdoptListError, Node, NodeConfig, NodeHandle, Problem, build_runtime};
use superblock_store::{DataDirectory, DirectoryLock};
use superblock_wire::{MAXIMUM_PEER_LIST_BYTES, SignedPeerList};
use tokio::signal::unix::{SignalKind, signal};

use self::{
    identity::Identity,
    logging::NodeLogging,
    settings::{Settings, load_config},
};
use crate::output::{ExitStatus, Output};

/// Run one full node until SIGINT, or SIGTERM, after which an entry first finishes its syncs. SIGHUP reopens --event-log, and reloads the seeds, the publisher, --peer-list, --log-level and --drain.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock node --network history/network.toml --data-directory history --listen 127.0.0.1:7400 --mine\n  \
    superblock node --config /etc/superblock/node.toml")]
pub struct Arguments {
    /// A TOML file with the settings below, spelled with underscores (`peers` for --peer, `trusted_proxies` for --trusted-proxy). Flags
    /// override it, and its paths are relative to its own directory.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// For fault tests: a file with the signed number of seconds by which the node's clock is ahead.
    /// It is read every 100 ms.
    #[arg(long, value_name = "FILE", hide = true)]
    clock_offset_file: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
}

/// After a large block is freed, glibc serves blocks of that size from per-thread arenas and keeps
/// them. A fixed threshold turns that off; see `journal/catch-up.md`.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "mallopt has no safe wrapper")]
fn fix_mmap_threshold() {
    // SAFETY: the call takes no pointer, and no other thread exists yet.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20) };
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    #[cfg(target_env = "gnu")]
    fix_mmap_threshold();
    let logging = NodeLogging::start(output).context("cannot start the log's thread")?;
    let runtime = build_runtime(&mut tokio::runtime::Builder::new_multi_thread());
    let runtime = runtime.context("cannot start the node's threads");
    let result = runtime.and_then(|runtime| runtime.block_on(run_node(&arguments, output, &logging)));
    Ok(result.unwrap_or_else(|error| {
        logging.print_line(&output.format_error(&error));
        ExitStatus::Failure
    }))
}

/// Returns `None` while the file is missing or being rewritten.
fn read_clock_offset(path: &Path) -> Option<i64> {
    read_text_file(path).ok()?.get_trimmed_text().parse().ok()
}

async fn follow_clock_offset(path: PathBuf, node: NodeHandle) {
    loop {
        read_clock_offset(&path).inspect(|seconds| node.clock().set_offset(*seconds));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// A file that is older than the node's list is no error, because other nodes pass on newer ones. One with
/// the same version and other contents fails a reload, because it is not published, but does not prevent a start.
fn adopt_peer_list(settings: &Settings, node: &NodeHandle, is_reload: bool) -> anyhow::Result<()> {
    let Some(path) = &settings.peer_list else { return Ok(()) };
    let (bytes, store) = (read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES)?, node.peer_list());
    let canonical_bytes = SignedPeerList::parse(&bytes).ok().map(|list| list.to_toml());
    match store.adopt_list(bytes) {
        Err(AdoptListError::Stale { .. }) if store.get_whole_bytes() == canonical_bytes => {}
        Err(AdoptListError::Stale { version, current_version })
            if is_reload && version == current_version =>
        {
            anyhow::bail!(
                "--peer-list {} has the node's version {version}, but other contents",
                path.display()
            )
        }
        Err(error @ AdoptListError::Stale { .. }) => tracing::warn!(path = %path.display(), "{error}"),
        result => result.with_context(|| format!("cannot use --peer-list {}", path.display()))?,
    }
    Ok(())
}

/// Applies the settings that can change while the node runs. An invalid file changes nothing, except that an
/// invalid --peer-list does not keep a replaced publisher trusted.
fn reload_config(
    arguments: &Arguments,
    initial: &Settings,
    directory: &DataDirectory,
    node: &NodeHandle,
    logging: &NodeLogging,
) -> anyhow::Result<()> {
    let (settings, config) = load_config(&arguments.settings, arguments.config.as_deref())?;
    let snapshot = node.load_snapshot();
    let (expected_hash, hash) =
        (snapshot.view().consensus().genesis().hash, config.network.consensus.genesis().hash);
    anyhow::ensure!(
        hash == expected_hash,
        "the network file has the genesis hash {hash}, expected {expected_hash}"
    );
    node.peer_list().set_publisher(&config.network, directory);
    adopt_peer_list(&settings, node, true)?;
    logging.set_level(settings.log_level)?;
    tracing::info!(seed_count = config.network.peers.len(), "reloaded the configuration");
    node.peer_list().set_configured_peers(&config.network, &config.relayed_peers);
    node.replace_seeds(config.network.peers);
    node.set_draining(settings.drain);
    node.set_trusted_tip(settings.trusted_tip);
    let Settings { peers, peer_list, log_level, drain, trusted_tip, .. } = initial.clone();
    if (Settings { peers, peer_list, log_level, drain, trusted_tip, ..settings }) != *initial {
        tracing::warn!(
            "changes other than `peers`, `peer_list`, `log_level`, `drain` and `trusted_tip` need a restart"
        );
    }
    Ok(())
}

/// Returns the node's addresses as JSON and as text.
fn describe_node(node: &Node) -> (Value, String) {
    let (peer, tip) = (node.address(), node.handle().load_snapshot().tip());
    let http_url = node.http_address().map(|address| format!("http://{address}"));
    let http_line = http_url.as_ref().map(|url| format!("HTTP API: {url}")).unwrap_or_default();
    let public_url = node.public_http_address().map(|address| format!("http://{address}"));
    let public_line = public_url.as_ref().map(|url| format!("Public HTTP: {url}\n")).unwrap_or_default();
    let text = format!("Listening as {peer} at height {}\n{public_line}{http_line}", tip.height);
    (json!({ "peer": peer, "http": http_url, "public_http": public_url, "tip": tip }), text)
}

/// Starts a thread that prints one result, because standard output can block too.
fn start_announcer(output: Output) -> std::io::Result<mpsc::Sender<(Value, String)>> {
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().spawn(move || {
        if let Ok((result, text)) = receiver.recv()
            && let Err(error) = output.print_result(&result, text)
        {
            tracing::warn!("{error:#}");
        }
    })?;
    Ok(sender)
}

async fn run_node(
    arguments: &Arguments,
    output: Output,
    logging: &NodeLogging,
) -> anyhow::Result<ExitStatus> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut hangup = signal(SignalKind::hangup())?;
    exit_deadline::install_handlers(output)?;
    let (settings, config) = load_config(&arguments.settings, arguments.config.as_deref())?;
    logging.set_level(settings.log_level)?;
    let announcements = start_announcer(output).context("cannot start the thread that prints the address")?;
    let directory_lock = DirectoryLock::acquire(&config.data_directory)?;
    let directory = directory_lock.to_directory();
    let open_event_log =
        || settings.event_log.as_deref().map_or(Ok(()), |path| logging.open_event_log(path, &directory));
    open_event_log()?;
    let identity = Identity::load(settings.key_file.as_deref(), directory.clone())?;
    let offset_path = arguments.clock_offset_file.clone();
    let clock_offset_seconds = offset_path.as_deref().and_then(read_clock_offset).unwrap_or(0);
    let config = NodeConfig { key_pair: identity.key_pair.clone(), clock_offset_seconds, ..config };
    let node = Node::start_with_setup(config, directory_lock, |handle| {
        logging.attach_node(handle)?;
        identity.save(handle)?;
        adopt_peer_list(&settings, handle, false)
    })
    .await?;
    identity.finish_start();
    let handle = node.handle().clone();
    offset_path.map(|path| tokio::spawn(follow_clock_offset(path, handle.clone())));
    announcements.send(describe_node(&node)).ok();
    let reload_on_hangup = async {
        while hangup.recv().await.is_some() {
            // A rotation must not depend on a valid configuration, nor the reverse.
            let error =
                open_event_log().and(reload_config(arguments, &settings, &directory, &handle, logging)).err();
            handle.problems().clear_problem(Problem::ReloadFailed);
            error.inspect(|error| {
                handle.problems().report_problem(Problem::ReloadFailed, format_args!("{error:#}"))
            });
        }
    };
    let drain = node.drain_wallets();
    let drain_on_termination = async {
        terminate.recv().await;
        exit_deadline::run_drain(drain).await;
    };
    node.run_until(async {
        tokio::select! {
            () = drain_on_termination => {}
            _ = interrupt.recv() => {}
            () = reload_on_hangup => {}
            () = logging.report_problems(&handle) => {}
        }
    })
    .await?;
    logging.check_event_log()?;
    tracing::info!("stopped");
    Ok(ExitStatus::Success)
}
