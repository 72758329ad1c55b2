//! Observes the running node, reports its problems and publishes its readiness.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use superblock_chain::{BlockReference, ChainView, Work};
use superblock_wire::PublicKey;
use tokio::{task::JoinHandle, time::Instant};

use super::{
    ClockStatus, Problem,
    seed_reports::{CLOCK_TOLERANCE, MAXIMUM_LAG, SeedClaim, Votes},
    tracker::{Observation, PeerObservation, ReadinessRules, ReadinessTracker},
};
use crate::{
    MAXIMUM_CLOCK_DRIFT, NodeHandle, PeerConfig, Snapshot,
    chain_service::contains_block,
    peer::{
        Peer, PeerError,
        protocol::{Announcement, SyncStatus},
    },
    sync::{SyncContext, remove_future_blocks},
};

/// How far ahead of the local clock a block is that no agreeing clock accepts.
const MAXIMUM_TIP_LEAD: Duration = MAXIMUM_CLOCK_DRIFT.saturating_add(CLOCK_TOLERANCE);
/// The time between attempts to remove future blocks.
const REWIND_INTERVAL: Duration = Duration::from_secs(5);

/// Records the announcement of the peer with `key`, if that is a seed.
pub(crate) fn record_announcement(handle: &NodeHandle, key: PublicKey, announcement: &Announcement) {
    let latest_timestamp = (handle.clock().read_time() + MAXIMUM_TIP_LEAD).as_secs();
    let has_future_tip =
        announcement.recent.headers.last().is_some_and(|tip| tip.timestamp > latest_timestamp);
    let claim = SeedClaim {
        work: announcement.tip.work,
        status: announcement.status,
        has_future_tip,
        height: announcement.tip.height,
        hash: announcement.tip.hash,
    };
    handle.lock_seed_reports().record_claim(key, claim, handle.load_snapshot().tip().work, Instant::now());
    let is_seed = handle.lock_seed_reports().is_seed(&key);
    let is_plausible = !has_future_tip || handle.problems().contains(Problem::ClockSkew);
    if is_plausible && (is_seed || handle.peer_list().get_peers().iter().any(|peer| peer.key == key)) {
        handle.lock_known_tips().record_announcement(key, announcement, Instant::now());
    }
}

/// Records the stored tip and the progress of the downloads, which keeps the known tips from expiring.
fn record_downloads(context: &SyncContext, peers: &[Arc<Peer>]) {
    let (stored_view, now) = (context.chain.store.view(), Instant::now());
    let has_wrong_clock = context.chain.handle.problems().contains(Problem::ClockSkew);
    let mut known_tips = context.chain.handle.lock_known_tips();
    known_tips.record_stored_chain(&stored_view);
    if has_wrong_clock {
        // The node defers valid blocks, so a lack of progress shows nothing about its seeds.
        known_tips.record_progress(now);
    }
    context.last_partial_commit_time.lock().inspect(|time| known_tips.record_progress(*time));
    for peer in peers {
        peer.proven_tip.lock().inspect(|tip| known_tips.record_validated_tip(*tip, now));
        if let Some(key) = peer.get_key() {
            known_tips.record_download(
                key,
                peer.validated_header_count.load(Relaxed),
                *peer.staged_work.lock(),
                now,
            );
        }
    }
}

/// Returns the work of k blocks at the difficulty of the tip of `snapshot`.
fn compute_suffix_work(snapshot: &Snapshot) -> Work {
    let (consensus, tip) = (snapshot.view().consensus(), snapshot.prover().sealed_tip().header);
    consensus.compute_block_work(&tip).saturating_mul(consensus.suffix_length().into())
}

pub(crate) struct ReadinessMonitor {
    context: Arc<SyncContext>,
    config: PeerConfig,
    tracker: ReadinessTracker,
    /// The most work that validated headers have shown.
    validated_work: Work,
    /// The tip after the last reorg of over k blocks.
    deep_reorg_tip: Option<BlockReference>,
    rewind_task: Option<JoinHandle<()>>,
    next_rewind_time: Instant,
}

impl ReadinessMonitor {
    pub fn new(context: Arc<SyncContext>, config: PeerConfig) -> Self {
        Self {
            context,
            config,
            tracker: ReadinessTracker::default(),
            validated_work: 0,
            deep_reorg_tip: None,
            rewind_task: None,
            next_rewind_time: Instant::now(),
        }
    }

    /// Decides and publishes the readiness for `snapshot`, and returns the status to announce.
    pub fn update_status(
        &mut self,
        snapshot: &Snapshot,
        peers: &[Arc<Peer>],
        is_dialing: bool,
    ) -> SyncStatus {
        let chain = self.context.chain.clone();
        let (handle, problems) = (&chain.handle, chain.handle.problems());
        record_downloads(&self.context, peers);
        for peer in peers {
            peer.get_key().inspect(|key| record_announcement(handle, *key, &peer.announcement.borrow()));
        }
        let clock_status = handle.lock_seed_reports().classify_clock(handle.clock().take_sample());
        self.check_clock(clock_status, peers);
        self.check_tip_timestamp(snapshot);
        let distant_work = self.find_distant_work(snapshot, peers);
        self.check_tip_work(snapshot, distant_work.is_some());
        let kept_work = handle.lock_known_tips().kept_work.filter(|work| *work > snapshot.tip().work);
        let distant_work = distant_work.max(kept_work);

        let rules = ReadinessRules {
            minimum_work: self.context.minimum_work,
            seed_count: handle.lock_seed_reports().count_seeds(),
            outbound_limit: self.config.outbound_limit,
            minority_timeout: self.config.minority_timeout,
        };
        let observation = self.observe_state(snapshot, peers, is_dialing, clock_status, distant_work);
        self.record_deep_reorg(snapshot);
        let mut stage = self.tracker.find_stage(&rules, &observation, Instant::now());
        handle.lock_known_tips().record_contact(stage.is_none(), observation.is_dialing, Instant::now());
        let mut status = stage.map_or(SyncStatus::Ready, |stage| stage.get_status());
        if problems.has_fault() {
            self.tracker.reset_conditions();
            (stage, status) = (None, SyncStatus::Behind);
        }
        let fork_progress =
            self.tracker.fork_downloads.find_progress(snapshot.tip().work, true, Instant::now());
        if fork_progress.is_some_and(|progress| progress.proven_work <= snapshot.tip().work) {
            handle.survey_requests().notify_waiters();
        }
        fork_progress.inspect(|progress| handle.lock_known_tips().record_progress(progress.time));
        *chain.unready_mining_tip.lock() =
            self.tracker.permits_mining(&observation, Instant::now()).then(|| snapshot.tip());
        if let Some(stage) = stage {
            let source = fork_progress.map(|progress| format!("; seed {} delivers its chain", progress.key));
            problems
                .report_problem(stage.get_problem(), format_args!("{stage}{}", source.unwrap_or_default()));
        }
        if (status == SyncStatus::Ready) != snapshot.is_ready() {
            chain.set_readiness(snapshot, status == SyncStatus::Ready);
            if !handle.load_snapshot().is_ready() && status == SyncStatus::Ready {
                status = SyncStatus::Behind;
            }
        }
        problems.clear_stages_except(stage.map(|stage| stage.get_problem()));
        status
    }

    fn record_deep_reorg(&mut self, snapshot: &Snapshot) {
        let suffix_length = snapshot.view().consensus().suffix_length();
        let reorgs = self.context.chain.handle.list_reorgs();
        if let Some(reorg) = reorgs.iter().find(|reorg| reorg.depth > suffix_length)
            && self.deep_reorg_tip.replace(reorg.new_tip) != Some(reorg.new_tip)
        {
            self.tracker.fork_downloads.record_deep_reorg();
        }
    }

    fn check_clock(&self, clock_status: ClockStatus, peers: &[Arc<Peer>]) {
        let problems = self.context.chain.handle.problems();
        let message = match clock_status {
            ClockStatus::Wrong { skew_seconds, seed_count } => Some(format!(
                "the clock is {} s {} the clocks of {seed_count} seeds",
                skew_seconds.unsigned_abs(),
                if skew_seconds > 0 { "ahead of" } else { "behind" }
            )),
            _ => None,
        };
        problems.update_problem(Problem::ClockSkew, message);
        let deferred_count = peers.iter().filter(|peer| peer.is_outbound() && self.is_deferred(peer)).count();
        let message = (deferred_count > 0).then(|| {
            let drift_seconds = MAXIMUM_CLOCK_DRIFT.as_secs();
            format!("{deferred_count} outbound peers have blocks over {drift_seconds} s ahead of the clock")
        });
        problems.update_problem(Problem::FutureBlocks, message);
    }

    /// A stored chain from a wrong clock is heavier than the network's, and wallets refuse it. Once the
    /// seeds show that the clock is right now, and continue another chain, its future blocks are set aside.
    fn check_tip_timestamp(&mut self, snapshot: &Snapshot) {
        let handle = &self.context.chain.handle;
        let local = handle.clock().take_sample();
        let lead_seconds = snapshot.prover().sealed_tip().header.timestamp.saturating_sub(local.unix_seconds);
        let is_future = lead_seconds > MAXIMUM_TIP_LEAD.as_secs();
        let message = is_future.then(|| format!("the tip is dated {lead_seconds} s ahead of the clock"));
        handle.problems().update_problem(Problem::FutureTip, message);
        if !is_future {
            return;
        }
        handle.survey_requests().notify_waiters();
        if local.instant >= self.next_rewind_time
            && self.rewind_task.as_ref().is_none_or(JoinHandle::is_finished)
            && handle
                .lock_seed_reports()
                .rejects_future_chain(local, |height, hash| contains_block(snapshot.view(), height, hash))
        {
            let context = self.context.clone();
            self.next_rewind_time = local.instant + REWIND_INTERVAL;
            self.rewind_task = Some(tokio::task::spawn_blocking(move || {
                match remove_future_blocks(&context, local.unix_seconds + MAXIMUM_CLOCK_DRIFT.as_secs()) {
                    // New connections compare their claims with the new tip.
                    Ok(()) => context
                        .chain
                        .handle
                        .list_connections()
                        .iter()
                        .for_each(|peer| peer.close(PeerError::Evicted)),
                    Err(error) => tracing::warn!(%error, "cannot remove the blocks from the future"),
                }
            }));
        }
    }

    /// Returns the validated work if it leads the tip by over k blocks, and most seeds that were heard claim more work.
    /// A minority could withhold the bodies, and so stop the miners whose blocks would end that lead.
    fn find_distant_work(&mut self, snapshot: &Snapshot, peers: &[Arc<Peer>]) -> Option<Work> {
        let proven_works = peers.iter().filter_map(|peer| peer.proven_tip.lock().map(|tip| tip.work));
        self.validated_work = proven_works.fold(self.validated_work, Work::max);
        let (tip, margin) = (snapshot.tip(), compute_suffix_work(snapshot));
        let reports = self.context.chain.handle.lock_seed_reports();
        (self.validated_work > tip.work.saturating_add(margin)
            && reports.is_outvoted(tip.work, MAXIMUM_LAG, Instant::now()))
        .then_some(self.validated_work)
    }

    /// Unless `is_far_behind`, one seed that supports the tip keeps the node ready, however many others claim more work.
    fn check_tip_work(&self, snapshot: &Snapshot, is_far_behind: bool) {
        let handle = &self.context.chain.handle;
        let (local, problems) = (handle.clock().take_sample(), handle.problems());
        // A node that is catching up already reports that.
        let tip_work =
            (snapshot.is_ready() || problems.contains(Problem::BehindPeers)).then(|| snapshot.tip().work);
        let reports = handle.lock_seed_reports();
        if reports.needs_survey(local, tip_work) {
            handle.survey_requests().notify_waiters();
        }
        let votes = tip_work.map(|work| reports.count_tip_votes(work, local.instant)).unwrap_or_default();
        let Votes { supporting_count, opposing_count } = votes;
        let message = reports.is_in_minority(votes, local.instant).then(|| {
            format!(
                "{opposing_count} seeds have claimed more work for over {} s, and {supporting_count} have not",
                MAXIMUM_LAG.as_secs()
            )
        });
        drop(reports);
        let is_behind = supporting_count == 0 || is_far_behind;
        problems.update_problem(Problem::BehindPeers, message.clone().filter(|_| is_behind));
        problems.update_problem(Problem::HeavierClaims, message.filter(|_| !is_behind));
    }

    fn is_deferred(&self, peer: &Peer) -> bool {
        peer.deferred_timestamp.load(Relaxed) > self.context.get_latest_timestamp()
    }

    fn observe_state(
        &self,
        snapshot: &Snapshot,
        peers: &[Arc<Peer>],
        is_dialing: bool,
        clock_status: ClockStatus,
        distant_work: Option<Work>,
    ) -> Observation {
        let handle = &self.context.chain.handle;
        let observe_peer = |peer: &Arc<Peer>| {
            let proven_work = peer.proven_tip.lock().map_or(0, |tip| tip.work);
            let staged_work = *peer.staged_work.lock();
            let announcement = peer.announcement.borrow();
            PeerObservation {
                key: peer.get_key(),
                is_seed: peer.get_key().is_some_and(|key| handle.lock_seed_reports().is_seed(&key)),
                claimed_work: announcement.tip.work,
                status: announcement.status,
                is_deferred: self.is_deferred(peer),
                has_deep_fork: peer.has_deep_fork.load(Relaxed),
                replaces_stable_block: peer.replaces_stable_block.load(Relaxed),
                has_body_bytes: peer.has_body_bytes.load(Relaxed),
                leader_id: Some(peer.leader_id.load(Relaxed)).filter(|id| *id != peer.id),
                validated_header_count: peer.validated_header_count.load(Relaxed),
                proven_work,
                staged_work,
            }
        };
        let tip_timestamp = snapshot.prover().sealed_tip().header.timestamp;
        let tip_age = handle.clock().read_time().as_secs().saturating_sub(tip_timestamp);
        let is_outvoted =
            handle.lock_seed_reports().is_outvoted(snapshot.tip().work, Duration::ZERO, Instant::now());
        let claimant_ordering =
            handle.lock_seed_reports().compare_claimants(snapshot.tip().work, Instant::now());
        Observation {
            is_outvoted,
            claimant_ordering,
            is_ready: snapshot.is_ready(),
            tip_work: snapshot.tip().work,
            suffix_work: compute_suffix_work(snapshot),
            is_tip_recent: tip_age <= snapshot.view().consensus().maximum_timestamp_step(),
            is_dialing: is_dialing || peers.iter().any(|peer| peer.is_clock_pending.load(Relaxed)),
            is_awaiting_survey: clock_status == ClockStatus::AwaitingSurvey,
            last_partial_commit_time: *self.context.last_partial_commit_time.lock(),
            distant_work,
            peers: peers.iter().map(observe_peer).collect(),
        }
    }
}
