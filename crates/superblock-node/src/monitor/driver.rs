//! Follows the node's list and chain, and carries out the judge's actions.

use std::{
    net::IpAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use superblock_chain::Work;
use superblock_wire::PublicKey;
use tokio::{
    task::{JoinError, JoinSet},
    time::{MissedTickBehavior, interval, timeout},
};

use super::{ActiveMonitor, PeerReport, judge::Action, probes::Prober};
use crate::{
    NodeHandle,
    claim_audit::audit_claim,
    peer_list::{ActiveList, Role},
    server::ListedMachines,
};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A wallet gives a round of its audit as long.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Gives the node the role that its list assigns to `local_key`, and follows the list until the future is dropped. The first
/// role applies on return, because `/health` depends on it.
pub(crate) fn run_monitor(
    node: NodeHandle,
    local_key: PublicKey,
    machines: ListedMachines,
    source_ip: Option<IpAddr>,
) -> impl Future<Output = ()> {
    let list = node.peer_list().subscribe_active_list().borrow().clone();
    adopt_list(&node, &list, &local_key);
    drive_judge(node, local_key, machines, source_ip)
}

async fn drive_judge(
    node: NodeHandle,
    local_key: PublicKey,
    machines: ListedMachines,
    source_ip: Option<IpAddr>,
) {
    let prober = Arc::new(Prober::new(node.clone(), machines, source_ip));
    let (mut ticks, mut snapshots) = (interval(TICK_INTERVAL), node.subscribe_snapshots());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut list, mut probes, mut audits) = (Arc::<ActiveList>::default(), JoinSet::new(), JoinSet::new());
    let (mut lists, mut was_ready) = (node.peer_list().subscribe_active_list(), false);
    lists.mark_changed();
    loop {
        let is_tick = tokio::select! {
            Ok(()) = lists.changed() => {
                let previous_list = std::mem::replace(&mut list, lists.borrow_and_update().clone());
                adopt_list(&node, &list, &local_key);
                // A reload must not discard the probes that are about to time out.
                if list != previous_list {
                    probes = prober.start_probes(local_key);
                }
                false
            }
            _ = ticks.tick(), if node.monitor().is_active() => true,
            Ok(()) = snapshots.changed(), if node.monitor().is_active() => false,
            Some(Err(error)) = probes.join_next() => return resume_panic(error),
            Some(Err(error)) = audits.join_next() => return resume_panic(error),
        };
        let snapshot = node.load_snapshot();
        let Some((mut state, now)) = node.monitor().lock_state() else { continue };
        state.judge.update_chain(snapshot.prover(), now);
        if !is_tick {
            continue;
        }
        let actions = state.judge.poll_actions(node.is_ready(&snapshot), now);
        state.marks = state.judge.select_marks(now);
        state.check_counts.clear();
        let (is_ready, has_stale_tip) = (state.judge.is_ready(now), state.judge.has_stale_tip());
        drop(state);
        if std::mem::replace(&mut was_ready, is_ready) != is_ready {
            tracing::info!(is_ready, unix_micros = now.as_micros() as u64, "monitor_status_changed");
            if has_stale_tip {
                tracing::warn!(
                    "the monitor does not attest, because it cannot download the tip of most peers by TCP"
                );
            }
        }
        for action in actions {
            match action {
                Action::Dial(key) => {
                    list.peers
                        .iter()
                        .filter(|address| address.key == key)
                        .for_each(|address| node.request_dial(address));
                }
                Action::Audit { key, work } => {
                    drop(audits.spawn(audit_peer(node.clone(), key, work, source_ip)))
                }
                Action::Report(report) => log_report(&report, now),
            }
        }
    }
}

/// Returns only if the task was cancelled, which the shutdown of the runtime does.
fn resume_panic(error: JoinError) {
    if let Ok(payload) = error.try_into_panic() {
        std::panic::resume_unwind(payload);
    }
}

fn adopt_list(node: &NodeHandle, list: &ActiveList, local_key: &PublicKey) {
    let is_monitor = list.find_role(local_key) == Some(Role::Monitor);
    let (monitor, snapshot) = (node.monitor(), node.load_snapshot());
    let mut state = monitor.state.lock();
    let now = monitor.read_time();
    if is_monitor {
        let create_state =
            || ActiveMonitor::new(snapshot.prover(), monitor.idle_histories.lock().clone(), now);
        state.get_or_insert_with(create_state).update_list(list, node.peer_list().get_version(), now);
    } else if let Some(state) = state.take() {
        *monitor.idle_histories.lock() = state.judge.list_histories(now);
    }
    drop(state);
    if monitor.is_active.swap(is_monitor, Relaxed) != is_monitor {
        tracing::info!(is_monitor, "the list has changed the node's role");
    }
}

/// The audit passes if any machine of `key` shows `work`.
async fn audit_peer(node: NodeHandle, key: PublicKey, work: Work, source_ip: Option<IpAddr>) {
    let (snapshot, peers) = (node.load_snapshot(), node.peer_list().get_peers());
    let audit_address =
        |address| timeout(AUDIT_TIMEOUT, audit_claim(address, work, snapshot.prover(), source_ip, drop));
    let audits = peers.iter().filter(|address| address.key == key).map(audit_address);
    let has_passed =
        futures_util::future::join_all(audits).await.iter().any(|result| matches!(result, Ok(Ok(_))));
    if let Some((mut state, now)) = node.monitor().lock_state() {
        state.judge.record_audit(&key, has_passed, now);
    }
}

fn log_report(report: &PeerReport, now: Duration) {
    let (peer, status, unix_micros) = (report.key, report.status.get_code(), now.as_micros() as u64);
    match report.mark {
        Some(mark) => {
            let (cause, seconds) = (mark.cause.get_code(), mark.until.saturating_sub(now).as_secs());
            tracing::warn!(%peer, status, cause, seconds, unix_micros, "peer_marked");
        }
        None => tracing::info!(%peer, status, unix_micros, "peer_cleared"),
    }
}
