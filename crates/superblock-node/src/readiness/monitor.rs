//! Observes the running node, reports its problems and publishes its readiness.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::OptionFuture;
use superblock_wire::{PeerAddress, PublicKey};
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
    time::{Instant, sleep_until},
};

use super::{
    ChainEvent, ClockStatus, Problem, RESTORE_MARKER_NAME,
    audits::ClaimAudits,
    clock_checks::{ClockChecks, MAXIMUM_TIP_LEAD},
    decision::{Observation, PeerKind, PeerObservation, ReadinessDecision, ReadinessRules, Stage},
    polls::PeerPolls,
    restore_marker::set_restore_marker,
    seed_reports::{MAXIMUM_LAG, SeedClaim, Votes},
    timer::Timer,
};
use crate::{
    NodeConfig, NodeHandle, Snapshot,
    blocking::run_blocking,
    chain_service::contains_block,
    claim_audit::LocalTip,
    peer::{
        Peer,
        protocol::{Announcement, GossipAddress, SyncStatus},
    },
    sync::SyncContext,
};

/// The least time between two decisions that the events of downloads cause.
const EVENT_INTERVAL: Duration = Duration::from_millis(25);

/// Records the announcement of the seed or listed peer with `key`.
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
    if !has_future_tip || handle.problems().contains(Problem::ClockSkew) {
        handle.lock_known_tips().record_announcement(key, announcement, Instant::now());
    }
}

pub(crate) struct ReadinessMonitor {
    context: Arc<SyncContext>,
    events: mpsc::UnboundedReceiver<ChainEvent>,
    /// The event that ended the last wait.
    first_event: Option<ChainEvent>,
    snapshots: watch::Receiver<()>,
    /// That of the last decision.
    timer: Timer,
    rules: ReadinessRules,
    own_key: PublicKey,
    polls: PeerPolls,
    decision: ReadinessDecision,
    audits: ClaimAudits,
    clock_checks: ClockChecks,
    /// The last change of the marker of a restore.
    marker_task: Option<JoinHandle<()>>,
}

impl ReadinessMonitor {
    /// `events` receives those of `context`.
    pub fn new(
        context: Arc<SyncContext>,
        events: mpsc::UnboundedReceiver<ChainEvent>,
        config: &NodeConfig,
    ) -> Self {
        let mut decision = ReadinessDecision::default();
        let marker_path = context.chain.directory.path().join(RESTORE_MARKER_NAME);
        decision.known_peers.is_restored = !matches!(marker_path.try_exists(), Ok(false));
        // The published tip is below the stored one until a repair.
        let published_tip = LocalTip::from(context.chain.handle.load_snapshot().prover());
        let first_tip = LocalTip { block: context.chain.store.view().get_tip(), ..published_tip };
        decision.known_peers.record_miner_tip(first_tip, false);
        Self {
            events,
            first_event: None,
            snapshots: context.chain.handle.subscribe_snapshots(),
            timer: Timer::new(Instant::now()),
            rules: ReadinessRules {
                minimum_work: config.network.minimum_work,
                seed_count: 0,
                outbound_limit: config.peers.outbound_limit,
                minority_timeout: config.peers.minority_timeout,
                is_miner: config.miner.is_some(),
            },
            own_key: config.key_pair.public_key(),
            polls: PeerPolls::new(context.chain.handle.clone(), config),
            decision,
            audits: ClaimAudits::new(context.clone(), config.peers.source_ip),
            clock_checks: ClockChecks::new(context.clone()),
            marker_task: None,
            context,
        }
    }

    /// Sets the outbound peers of the node's earlier runs, before the first decision.
    pub fn set_remembered_peers(&mut self, peers: &[PeerAddress]) {
        self.polls.remembered_peers = peers.to_vec();
    }

    /// Sets the address by which a poll recognizes this process's `Hello`, before the first decision.
    pub fn set_own_marker(&mut self, marker: GossipAddress) {
        self.polls.own_marker = Some(marker);
    }

    /// Records the first announcement of an inbound peer that knows `peers`, before any download from it.
    pub fn record_hello(&mut self, announcement: &Announcement, mut peers: Vec<PeerAddress>) {
        if self.rules.is_miner {
            let tip_work = self.context.chain.handle.load_snapshot().tip().work;
            peers.retain(|peer| peer.key != self.own_key);
            self.decision.known_peers.record_hello(
                announcement.tip.work,
                announcement.status,
                peers,
                tip_work,
            );
        }
    }

    /// Returns whether the node is a miner that has not been ready yet. Its new peers may have their tip from it.
    pub fn is_starting_miner(&self) -> bool {
        self.rules.is_miner && !self.has_been_ready()
    }

    /// Returns whether the node is a miner with an unfinished poll, which may lead back to it.
    pub fn is_polling_miner(&self) -> bool {
        self.rules.is_miner && !self.polls.is_round_finished()
    }

    /// Returns whether the node has been ready since its start.
    pub fn has_been_ready(&self) -> bool {
        self.decision.has_been_ready
    }

    /// Returns whether the timestamp of the tip of `snapshot` is at most one maximal step behind the clock.
    pub fn is_tip_recent(&self, snapshot: &Snapshot) -> bool {
        let (prover, now) = (snapshot.prover(), self.context.chain.handle.clock().read_time().as_secs());
        now.saturating_sub(prover.sealed_tip().header.timestamp)
            <= prover.view().consensus().maximum_timestamp_step()
    }

    /// Returns when [`Self::update_status`] is due, other than for a change of its arguments. Dropping the future loses nothing.
    pub async fn wait_for_change(&mut self) {
        let Timer { now: decision_time, next_deadline } = self.timer;
        let receive_event = async {
            if self.first_event.is_none() {
                self.first_event = self.events.recv().await;
            }
            sleep_until(decision_time + EVENT_INTERVAL).await;
        };
        tokio::select! {
            () = self.context.chain.handle.progress().decision_requests.notified() => {}
            Ok(()) = self.snapshots.changed() => {}
            () = receive_event => {}
            () = self.polls.wait_for_result() => {}
            () = sleep_until(next_deadline.unwrap_or(decision_time)), if next_deadline.is_some() => {}
        }
    }

    /// Decides and publishes the readiness, and returns the snapshot with the status to announce for it.
    pub fn update_status(&mut self, peers: &[Arc<Peer>], is_dialing: bool) -> (Arc<Snapshot>, SyncStatus) {
        let chain = self.context.chain.clone();
        let (handle, problems) = (&chain.handle, chain.handle.problems());
        // A download reports its blocks before it commits them, so no tip is judged without their events.
        let (snapshot, now) = (handle.load_snapshot(), Instant::now());
        self.timer = Timer::new(now);
        self.record_events(&snapshot, now);
        if let Some(groups) = self.polls.take_changed_peers() {
            let machines = self.polls.list_restore_machines(&groups, self.own_key);
            self.decision.known_peers.replace_peers(groups, self.own_key, self.rules.is_miner);
            if self.rules.is_miner {
                self.decision.known_peers.add_restore_machines(machines);
            }
        }
        self.record_polls(&snapshot, now);
        let observed_peers = Vec::from_iter(peers.iter().map(|peer| {
            let observed = self.observe_peer(
                peer.get_key(),
                &peer.announcement.borrow(),
                self.context.is_deferred(peer),
            );
            PeerObservation { pending_work: *peer.pending_work.lock(), ..observed }
        }));
        let clock_status = self.clock_checks.run_checks(&snapshot, peers);
        self.check_tip_work(&snapshot);
        let state = self.observe_state(
            &snapshot,
            observed_peers,
            is_dialing || peers.iter().any(|peer| peer.is_clock_pending.load(Relaxed)),
            clock_status,
        );

        self.update_restore_state(&state);
        self.rules.seed_count = handle.lock_seed_reports().count_seeds();
        let mut stage = self.decision.find_stage(&self.rules, &state, &mut self.timer);
        self.update_audits(&snapshot, peers, &state, stage.is_none());
        // Without known peers, only the miner's wait remains, which must not make wallets refuse a ready peer's tip.
        let is_caught_up = stage.is_none_or(|stage| {
            matches!(stage, Stage::NoKnownPeers { .. }) && state.count_ready_supporters(PeerKind::Inbound) > 0
        });
        handle.lock_known_tips().record_contact(is_caught_up, state.is_dialing, now);
        let mut status =
            stage.map_or(SyncStatus::Ready, |stage| self.decision.known_peers.get_status(&self.rules, stage));
        if state.has_fault {
            self.decision.reset_conditions(&self.rules);
            (stage, status) = (None, SyncStatus::Behind);
        }
        *chain.pending_chain.lock() = self.decision.heavier_chains.find_pending_chain(now);
        let mining_tip =
            self.decision.permits_mining(&self.rules, &state, &mut self.timer).then(|| snapshot.tip());
        if self.polls.is_round_finished() {
            self.polls
                .start_round(self.decision.known_peers.begin_round(state.is_tip_recent, &mut self.timer));
        }
        chain.unready_mining_tip.send_if_modified(|old| std::mem::replace(old, mining_tip) != mining_tip);
        if let Some(stage) = stage {
            problems.report_problem(stage.get_problem(), stage);
        }
        if (status == SyncStatus::Ready) != snapshot.is_ready() {
            chain.set_readiness(&snapshot, status == SyncStatus::Ready);
            if !handle.load_snapshot().is_ready() && status == SyncStatus::Ready {
                status = SyncStatus::Behind;
            }
        }
        problems.clear_stages_except(stage.map(|stage| stage.get_problem()));
        handle.progress().lease.extend_lease();
        (snapshot, status)
    }

    /// Sets and clears the marker of an outdated directory.
    fn update_restore_state(&mut self, state: &Observation) {
        let (known_peers, directory) = (&mut self.decision.known_peers, &self.context.chain.directory);
        let is_current = state.is_ready && state.is_tip_recent;
        if (is_current && std::mem::take(&mut known_peers.is_restored))
            || (self.rules.is_miner && known_peers.record_miner_tip(state.tip, state.is_tip_recent))
        {
            let (directory, previous_task) = (directory.clone(), self.marker_task.take());
            self.marker_task = Some(tokio::spawn(async move {
                OptionFuture::from(previous_task).await;
                run_blocking(move || set_restore_marker(&directory, !is_current)).await;
            }));
        }
    }

    /// Records the finished polls, and connects to the peers that may have stable blocks which `snapshot` lacks.
    fn record_polls(&mut self, snapshot: &Snapshot, now: Instant) {
        let (tip, results) = (LocalTip::from(snapshot.prover()), self.polls.take_results());
        if !results.is_empty() && self.polls.is_round_finished() {
            self.decision.known_peers.finish_round(now);
        }
        let least_work =
            if self.is_tip_recent(snapshot) { tip.get_leading_work() } else { tip.block.work + 1 };
        for (address, announcement) in results {
            let Some(announcement) = announcement else { continue };
            if announcement.tip.work >= least_work {
                self.context.chain.handle.request_dial(&address);
            } else if announcement.tip.work > tip.block.work {
                continue;
            }
            let peer = self.observe_peer(Some(address.key), &announcement, false);
            self.decision.known_peers.record_answer(&address, peer, tip.block.work);
        }
    }

    /// Applies the waiting events to the heavier chains, and those to the known tips.
    fn record_events(&mut self, snapshot: &Snapshot, now: Instant) {
        let (chain, local) = (&self.context.chain, LocalTip::from(snapshot.prover()));
        let (chains, mut validated_tips) = (&mut self.decision.heavier_chains, Vec::new());
        while let Some(mut event) = self.first_event.take().or_else(|| self.events.try_recv().ok()) {
            if let ChainEvent::PeerDownloading { key, .. } = &mut event {
                key.take_if(|key| self.polls.classify_peer(Some(*key)) < PeerKind::Listed);
            }
            chains.record_event(event, local, now);
            if let ChainEvent::HeadersValidated { chain, .. } = event {
                validated_tips.push(chain.tip);
            }
        }
        chains.record_tip(local, |block| contains_block(snapshot.view(), block.height, block.hash));
        // With a wrong clock the node defers valid blocks, so a lack of progress shows nothing about its seeds.
        let has_wrong_clock = chain.handle.problems().contains(Problem::ClockSkew);
        let progress_time = if has_wrong_clock {
            Some(now)
        } else {
            chains.progress_time.max(chains.block_time).max(chains.get_peer_report_time())
        };
        let stored_tip = super::KnownTips::read_stored_tip(&chain.store.view());
        let mut known_tips = chain.handle.lock_known_tips();
        known_tips.record_stored_tip(stored_tip);
        known_tips.progress_time = known_tips.progress_time.max(progress_time);
        for tip in chains.list_chains(now).map(|chain| chain.tip).chain(validated_tips) {
            known_tips.record_proven_tip(tip, now);
        }
    }

    fn update_audits(
        &mut self,
        snapshot: &Snapshot,
        peers: &[Arc<Peer>],
        state: &Observation,
        is_ready: bool,
    ) {
        if !is_ready && self.decision.heavier_chains.list_proven_chains(self.timer.now).next().is_some() {
            return self.audits.cancel_audits();
        }
        let claimants = (peers.iter().zip(&state.peers))
            .filter(|(_, observed)| observed.claimed_work > snapshot.tip().work && !observed.is_deferred)
            .filter_map(|(peer, observed)| Some((observed.listed_key?, &**peer)));
        self.audits.update_audits(&Vec::from_iter(claimants), snapshot, &mut self.timer);
    }

    /// One seed that supports the tip keeps the node ready, however many others claim more work without a proof.
    fn check_tip_work(&mut self, snapshot: &Snapshot) {
        let handle = &self.context.chain.handle;
        let (local, problems) = (handle.clock().take_sample(), handle.problems());
        // A node that is catching up already reports that.
        let tip_work =
            (snapshot.is_ready() || problems.contains(Problem::BehindPeers)).then(|| snapshot.tip().work);
        let reports = handle.lock_seed_reports();
        reports.list_deadlines().for_each(|deadline| self.timer.schedule_update(deadline));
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
        let is_behind = supporting_count == 0;
        problems.update_problem(Problem::BehindPeers, message.clone().filter(|_| is_behind));
        problems.update_problem(Problem::HeavierClaims, message.filter(|_| !is_behind));
    }

    /// Also records the announcement of a seed or listed peer.
    fn observe_peer(
        &self,
        key: Option<PublicKey>,
        announcement: &Announcement,
        is_deferred: bool,
    ) -> PeerObservation {
        let (handle, kind) = (&self.context.chain.handle, self.polls.classify_peer(key));
        let listed_key = key.filter(|_| kind >= PeerKind::Listed);
        listed_key.inspect(|key| record_announcement(handle, *key, announcement));
        PeerObservation {
            kind,
            listed_key,
            claimed_work: announcement.tip.work,
            status: announcement.status,
            is_deferred,
            pending_work: 0,
        }
    }

    fn observe_state(
        &self,
        snapshot: &Snapshot,
        peers: Vec<PeerObservation>,
        is_dialing: bool,
        clock_status: ClockStatus,
    ) -> Observation {
        let (handle, tip_work) = (&self.context.chain.handle, snapshot.tip().work);
        let kept_work = handle.lock_known_tips().kept_work.filter(|work| *work > tip_work);
        Observation {
            is_ready: snapshot.is_ready(),
            has_fault: handle.problems().has_fault(),
            is_tip_trusted: handle.get_trusted_tip() == Some(snapshot.tip().hash),
            tip: snapshot.prover().into(),
            is_tip_recent: self.is_tip_recent(snapshot),
            is_dialing,
            is_awaiting_survey: clock_status == ClockStatus::AwaitingSurvey,
            kept_work,
            has_heavier_majority: handle.lock_seed_reports().is_outvoted(tip_work, Instant::now()),
            peers,
        }
    }
}

#[cfg(test)]
mod tests;
