//! The only path by which a tip changes: write, flush, then publish. Callers validate first.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use superblock_chain::{BlockRecord, BlockReference, ChainState, ChainView, Hash, ReadError, Work};
use superblock_store::{Block, Branch, DataDirectory, Defect, Store, StoreError, StoreView};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{
    NodeEvent, NodeHandle, NodeInbox, Problem, Reorg, Snapshot, TipState, peer::protocol::PendingChain,
    pool::Recovery, proof_cache::ProofCache, sync::PendingHeaders,
};

/// With [`get_retry_delay`], longer than the pause between two attempts at a repair or a merge.
const DISK_FULL_DURATION: Duration = Duration::from_secs(5);

/// Returns the time after which a download that `error` has ended is repeated. A fork that does not fit would fill the link.
pub(crate) fn get_retry_delay(error: &StoreError) -> Duration {
    Duration::from_secs(if matches!(error, StoreError::NoSpaceForFork { .. }) { 30 } else { 1 })
}

/// Returns whether `view` holds the block with `hash` at `height`. A block that damage prevents from being
/// extended counts as absent, so that a heavier chain can replace a damaged branch that no peer can repair.
pub(crate) fn contains_block(view: &StoreView, height: u64, hash: Hash) -> bool {
    view.read_record(height).is_ok_and(|record| record.hash == hash)
        && (!view.is_in_damaged_segment(height) || ChainState::load(view, height).is_ok())
}

/// Returns whether a reorg has removed the block with `hash` at `height` from the chain of `view`. Damage shows no reorg.
pub(crate) fn is_replaced(view: &StoreView, height: u64, hash: Hash) -> bool {
    height > view.tip_height() || view.read_record(height).is_ok_and(|record| record.hash != hash)
}

/// The store with its published snapshot. Methods that write block the calling thread.
pub(crate) struct ChainService {
    pub store: Store,
    pub directory: DataDirectory,
    pub handle: NodeHandle,
    /// The tip on which the node may mine although it is not ready.
    pub unready_mining_tip: watch::Sender<Option<BlockReference>>,
    /// The heaviest distant chain, without its `range`.
    pub pending_chain: Mutex<Option<PendingChain>>,
    pub pending_headers: Mutex<PendingHeaders>,
    proof_cache: ProofCache,
    /// Makes the fork choice, the flush and the publication one step.
    commit_lock: Mutex<()>,
    /// Orders readiness changes and new snapshots without waiting for the disk.
    publish_lock: Mutex<()>,
    /// When each problem of a job that lacked disk space ends.
    disk_problem_times: Mutex<Vec<(Problem, Instant)>>,
    /// Declared after `store`, so that the receiver sees it close once the directory is unlocked.
    failures: mpsc::Sender<String>,
}

impl Drop for ChainService {
    /// Rewrites the files that another program has changed. After this, their intact mappings are gone.
    fn drop(&mut self) {
        if let Err(error) = self.store.scrub_log().and_then(|_| self.store.check_files()) {
            return self.report_error(&error);
        }
        for Defect { first_height, .. } in self.store.view().list_damage() {
            if let Err(error) = self.store.rewrite_segment(first_height) {
                tracing::warn!(first_height, %error, "a segment remains damaged");
            }
        }
    }
}

/// Validated blocks that are not part of the chain yet. Its methods report their own write errors,
/// because the task that waits for them is cancelled when its peer disconnects.
pub(crate) struct StagedBranch {
    branch: Branch,
    service: Arc<ChainService>,
}

impl StagedBranch {
    pub fn tip(&self) -> &BlockRecord {
        self.branch.tip()
    }

    pub fn count_blocks(&self) -> u64 {
        self.branch.tip().header.height - self.branch.fork().header.height
    }

    pub fn append_block(&mut self, block: Block) -> Result<(), StoreError> {
        self.branch.append_block(block).inspect_err(|error| self.service.report_error(error))
    }

    /// Makes this branch the chain if it has more work, and returns whether it did. `is_partial`
    /// means that more blocks follow, so the node does not vouch for the new tip.
    pub fn commit(self, is_partial: bool) -> Result<bool, StoreError> {
        let ChainService { store, handle, commit_lock, .. } = &*self.service;
        self.service.rewrite_segments(self.branch.fork().header.height);
        let _operation = handle.progress().commit.begin_operation();
        let _guard = commit_lock.lock();
        let old_view = store.view();
        let (old_tip, new_tip) = (old_view.get_tip(), self.tip().to_reference());
        if new_tip.work <= old_tip.work {
            return Ok(false);
        }
        let (branch_fork_height, start_time) = (self.branch.fork().header.height, Instant::now());
        let (view, recovery) =
            self.service.save_branch(self.branch).inspect_err(|error| self.service.report_error(error))?;
        let flush_time = Instant::now();
        let fork_height = find_fork_height(&old_view, &view, branch_fork_height);
        self.service.publish_view(view.clone(), Some(fork_height), !is_partial);

        let metrics = handle.metrics();
        metrics.publish_seconds.observe(flush_time.elapsed().as_secs_f64());
        metrics.flush_seconds.observe((flush_time - start_time).as_secs_f64());
        metrics.tip_change_count.inc();
        let depth = old_tip.height - fork_height;
        if depth > 0 {
            metrics.reorg_depth.observe(depth as f64);
            handle.record_reorg(Reorg {
                timestamp: handle.clock().read_time().as_secs(),
                fork_height,
                depth,
                old_tip,
                new_tip,
            });
        }
        handle
            .pool()
            .remove_mined(&*view, fork_height)
            .unwrap_or_else(|error| handle.report_read_error(&error));
        self.service.requeue_transactions(recovery, &old_view, branch_fork_height, || store.view());
        Ok(true)
    }
}

/// Returns the height of the last common block. It is above `common_height` when another peer
/// delivered a prefix of the same branch first. An unreadable block counts as different.
pub(crate) fn find_fork_height(old_view: &StoreView, new_view: &StoreView, mut common_height: u64) -> u64 {
    let mut last_candidate = old_view.tip_height();
    while common_height < last_candidate {
        let height = (common_height + 1).midpoint(last_candidate);
        match old_view.read_record(height).is_ok_and(|record| new_view.read_record(height) == Ok(record)) {
            true => common_height = height,
            false => last_candidate = height - 1,
        }
    }
    common_height
}

impl ChainService {
    /// Publishes the chain of `store`. If corruption prevents its proof, the node claims the cached
    /// proof's height, or else genesis, until the repair: a client must hear of as much work as
    /// possible. `failures` receives the error that must stop the node.
    pub fn start(
        store: Store,
        directory: DataDirectory,
        failures: mpsc::Sender<String>,
    ) -> (Arc<Self>, NodeInbox) {
        let (view, proof_cache) = (store.view(), ProofCache::new(directory.clone()));
        let cached_proof = proof_cache.load_proof(view.consensus());
        let result = match &cached_proof {
            Some(proof) => Snapshot::with_known_proof(view.clone(), proof),
            None => Snapshot::new(view.clone(), false),
        };
        let cached_snapshot = cached_proof.filter(|_| result.is_err()).and_then(|proof| {
            Snapshot::with_known_proof(Arc::new(view.to_prefix(proof.tip().header.height).ok()?), &proof).ok()
        });
        let (handle, inbox) = NodeHandle::new(cached_snapshot.unwrap_or_else(|| {
            Snapshot::new(Arc::new(StoreView::from_genesis(view.consensus())), false)
                .expect("the view is in memory")
        }));
        let stored_tip = crate::readiness::KnownTips::read_stored_tip(&view);
        handle.lock_known_tips().record_stored_tip(stored_tip);
        let service = Self {
            store,
            directory,
            handle,
            unready_mining_tip: watch::Sender::default(),
            pending_chain: Mutex::default(),
            pending_headers: Mutex::default(),
            proof_cache,
            commit_lock: Mutex::new(()),
            publish_lock: Mutex::new(()),
            disk_problem_times: Mutex::default(),
            failures,
        };
        service.handle.metrics().proof_build_count.inc_by(result.is_ok().into());
        service.publish_result(result, None, true);
        service.save_proof();
        (Arc::new(service), inbox)
    }

    /// Saves the published proof for the next start, unless it only substitutes for a damaged chain's.
    pub fn save_proof(&self) {
        let snapshot = self.handle.load_snapshot();
        if !snapshot.is_awaiting_repair() {
            self.proof_cache.save_proof(snapshot.prover().proof());
        }
    }

    /// Returns an empty branch on the block with `hash` at `height`.
    pub fn begin_branch(self: &Arc<Self>, height: u64, hash: Hash) -> Result<StagedBranch, StoreError> {
        match self.store.begin_branch(height) {
            Ok(mut branch) if branch.fork().hash == hash => {
                // Without a fork's files there is space to go on, and to tell wallets of its work.
                if height < self.store.view().tip_height() {
                    branch.tolerate_full_disk();
                }
                Ok(StagedBranch { branch, service: self.clone() })
            }
            Ok(_) | Err(StoreError::Read(ReadError::AboveTip { .. })) => {
                Err(StoreError::StaleBranch { height, hash })
            }
            Err(error) => Err(error),
        }
    }

    /// Removes the blocks dated after `latest_timestamp`, and queues their transactions again.
    /// `keep_chain` must first succeed for the old chain.
    pub fn rewind_chain(
        &self,
        latest_timestamp: u64,
        keep_chain: impl FnOnce(&StoreView) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let _guard = self.commit_lock.lock();
        let old_view = self.store.view();
        let mut height = old_view.tip_height();
        while height > 0 && old_view.read_record(height)?.header.timestamp > latest_timestamp {
            height -= 1;
        }
        keep_chain(&old_view)?;
        tracing::warn!(block_count = old_view.tip_height() - height, "removing blocks from the future");
        let (view, recovery) = self.save_branch(self.store.begin_branch(height)?)?;
        self.publish_view(view, Some(height), false);
        self.requeue_transactions(recovery, &old_view, height, || self.store.view());
        Ok(())
    }

    /// Runs `job` if the stored chain has at least `work`, and returns whether it has. The chain cannot change meanwhile.
    pub fn run_if_reached(&self, work: Work, job: impl FnOnce()) -> bool {
        let _guard = self.commit_lock.lock();
        (self.store.view().get_tip().work >= work).then(job).is_some()
    }

    /// Repairs the segments above `fork_height` that need no peer, before a reorg takes their unreadable blocks for empty ones.
    fn rewrite_segments(&self, fork_height: u64) {
        for Defect { first_height, last_height, .. } in self.store.view().list_damage() {
            if last_height > fork_height && self.store.rewrite_segment(first_height).is_ok() {
                self.republish_chain();
            }
        }
    }

    /// Commits `branch` once the pool has disk space for the transactions that it replaces. The caller holds
    /// `commit_lock`, and queues them after a success.
    fn save_branch(&self, mut branch: Branch) -> Result<(Arc<StoreView>, Recovery), StoreError> {
        let (old_view, fork_height) = (self.store.view(), branch.fork().header.height);
        let transactions = (fork_height + 1..=old_view.tip_height())
            .flat_map(|height| old_view.read_transactions(height).unwrap_or_default());
        branch.flush_segments()?;
        let mut reservation = None;
        let recovery = self.handle.pool().reserve_recovery_space(transactions, |byte_count| {
            reservation = self.store.reserve_space(byte_count).ok();
            reservation.is_some()
        });
        let recovery = recovery.map_err(|error| branch.convert_error(error))?;
        let error = match self.store.commit_branch(branch) {
            Ok(view) => return Ok((view, recovery)),
            Err(error) => error,
        };
        // The next start may find either chain, and discards the transactions that it holds.
        if matches!(error, StoreError::Io { .. }) {
            let empty_view = Arc::new(StoreView::from_genesis(old_view.consensus()));
            self.requeue_transactions(recovery, &old_view, fork_height, || empty_view.clone());
        } else {
            self.handle.pool().cancel_recovery(recovery);
        }
        Err(error)
    }

    /// Returns the transactions of the readable blocks of `old_view` above `fork_height` to the pool.
    /// It omits those in the chain from `load_view`. During a repair, the published chain can still be `old_view`.
    fn requeue_transactions(
        &self,
        recovery: Recovery,
        old_view: &StoreView,
        fork_height: u64,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) {
        let mut block_count = 0u64;
        let transactions = (fork_height + 1..=old_view.tip_height()).flat_map(|height| {
            old_view.read_transactions(height).inspect_err(|_| block_count += 1).unwrap_or_default()
        });
        self.handle.pool().finish_recovery(recovery, transactions, load_view);
        if block_count > 0 {
            tracing::warn!(block_count, "cannot queue the transactions of unreadable replaced blocks");
        }
    }

    /// Publishes the stored chain again, after its files changed. The published proof is kept if it has the stored tip.
    pub fn republish_chain(&self) {
        let guard = self.commit_lock.lock();
        let view = self.store.view();
        match self.handle.load_snapshot().with_view(view.clone()) {
            Some(snapshot) => self.publish_result(Ok(snapshot.with_completed_repair()), None, true),
            None => self.publish_view(view, None, true),
        }
        drop(guard);
        self.remove_confirmed_transactions();
    }

    /// Removes the mined transactions that entered the pool while the chain could not be searched.
    pub fn remove_confirmed_transactions(&self) {
        let result = self.handle.pool().remove_confirmed(&*self.store.view());
        result.unwrap_or_else(|error| self.handle.report_read_error(&error));
    }

    /// Serves the published proof from the stored chain's files, after a merge or a new index.
    pub fn refresh_view(&self) {
        let _guards = (self.commit_lock.lock(), self.publish_lock.lock());
        // Another stored tip awaits a repair, which publishes the chain again.
        if let Some(snapshot) = self.handle.load_snapshot().with_view(self.store.view()) {
            self.handle.publish_snapshot(snapshot);
        }
    }

    /// `fork_height` is set for a new tip. The node stays ready only if `can_stay_ready`.
    fn publish_view(&self, view: Arc<StoreView>, fork_height: Option<u64>, can_stay_ready: bool) {
        let result = Snapshot::with_known_proof(view, self.handle.load_snapshot().prover().proof());
        self.handle.metrics().proof_build_count.inc_by(result.is_ok().into());
        self.publish_result(result, fork_height, can_stay_ready);
    }

    fn publish_result(
        &self,
        result: Result<Snapshot, ReadError>,
        fork_height: Option<u64>,
        can_stay_ready: bool,
    ) {
        let _guard = self.publish_lock.lock();
        let old_snapshot = self.handle.load_snapshot();
        match result {
            Ok(snapshot) => {
                let is_intact = self.update_damage(&snapshot);
                let is_ready = old_snapshot.is_ready() && can_stay_ready && is_intact;
                self.publish_snapshot(snapshot.with_readiness(is_ready), fork_height);
            }
            Err(error) => {
                self.handle.report_read_error(&error);
                self.update_damage(&old_snapshot);
                self.publish_snapshot(old_snapshot.with_pending_repair(), None);
            }
        }
    }

    /// The event precedes the publication, so no client sees a tip that the log lacks.
    fn publish_snapshot(&self, snapshot: Snapshot, fork_height: Option<u64>) {
        let state = TipState { tip: snapshot.tip(), is_ready: snapshot.is_ready() };
        match fork_height {
            Some(fork_height) => NodeEvent::TipChanged { state, fork_height }.log(),
            None => NodeEvent::StatusChanged { state }.log(),
        }
        self.handle.publish_snapshot(snapshot);
    }

    /// Changes the readiness that was decided for `snapshot`. A node becomes ready only if that
    /// snapshot still has the published and the stored tip, and no fault is reported.
    pub fn set_readiness(&self, snapshot: &Snapshot, is_ready: bool) {
        let _guard = self.publish_lock.lock();
        let current = self.handle.load_snapshot();
        let is_stored =
            || self.store.view().read_tip().is_ok_and(|record| record.hash == snapshot.tip().hash);
        let can_be_ready = || {
            current.tip() == snapshot.tip()
                && self.update_damage(&current)
                && !self.handle.problems().has_fault()
                && is_stored()
        };
        if current.is_ready() != is_ready && (!is_ready || can_be_ready()) {
            self.publish_snapshot(current.with_readiness(is_ready), None);
        }
    }

    /// Reports the damage that the store has recorded, which ends the node's readiness.
    pub fn report_damage(&self) {
        let _guard = self.publish_lock.lock();
        self.update_damage(&self.handle.load_snapshot());
    }

    /// Reports or clears [`Problem::CorruptHistory`], and returns whether `snapshot` can serve an
    /// audit. After a repair, it has the damaged file until the chain is published again.
    fn update_damage(&self, snapshot: &Snapshot) -> bool {
        let mut defects = self.store.view().list_damage();
        self.handle.metrics().damaged_segment_count.set(defects.len() as i64);
        if defects.is_empty() {
            defects = snapshot.view().list_damage();
        }
        let message = defects.first().map(|Defect { first_height, last_height, cause, .. }| {
            let count = defects.len();
            format!(
                "heights {first_height} to {last_height} await a repair: {cause} (damaged segments: {count})"
            )
        });
        self.handle.problems().update_problem(Problem::CorruptHistory, message);
        defects.is_empty()
    }

    /// Clears each problem of [`Self::report_disk_problem`] once no job reports it any more.
    pub fn expire_disk_problem(&self) {
        let mut times = self.disk_problem_times.lock();
        for (problem, _) in times.extract_if(.., |(_, time)| Instant::now() > *time) {
            self.handle.problems().clear_problem(problem);
        }
    }

    fn report_disk_problem(&self, problem: Problem, error: &StoreError) {
        let mut times = self.disk_problem_times.lock();
        let end_time = Instant::now() + get_retry_delay(error) + DISK_FULL_DURATION;
        let old_times = times.extract_if(.., |(other, _)| *other == problem).map(|(_, time)| time);
        let end_time = old_times.fold(end_time, Instant::max);
        times.push((problem, end_time));
        self.handle.problems().report_problem(problem, error);
    }

    /// Starts a repair after corrupt data, and stops the node after a failed write or flush.
    pub fn report_error(&self, error: &StoreError) {
        match error {
            StoreError::Read(error) => self.handle.report_read_error(error),
            StoreError::Io { .. } | StoreError::Failed { .. } => {
                drop(self.failures.try_send(error.to_string()))
            }
            StoreError::NoSpace { .. } | StoreError::NoSpaceForFork { .. } => {
                self.report_disk_problem(Problem::DiskFull, error)
            }
            StoreError::MaintenanceWrite { .. } => {
                self.report_disk_problem(Problem::MaintenanceFailed, error)
            }
            _ => tracing::debug!(%error, "the store refused a change"),
        }
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, MemoryChain, Parameters, Transaction};
    use superblock_store::{DirectoryLock, Limits};
    use superblock_testkit::branch::read_blocks;

    use super::*;

    /// A segment that the start cannot open or flush counts as lost, although its file may be intact.
    #[tokio::test]
    async fn reorg_queues_the_transactions_of_an_intact_segment_that_awaits_its_repair() {
        let (directory, consensus) =
            (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
        let (mut old_chain, transaction) = (MemoryChain::new(consensus.clone()), Transaction(vec![1]));
        let mut chain = old_chain.clone();
        old_chain.mine_block(0, vec![transaction.clone()]);
        (0..3).for_each(|_| _ = chain.mine_block(0, Vec::new()));
        let limits = Limits { tail_byte_count: 0, ..Limits::default() };
        let store = Store::open_with_limits(&directory, &consensus, limits).unwrap();
        let view = store.commit(0, read_blocks(&old_chain, 0).unwrap()).unwrap();
        let name = view.create_segment_readers().pop().unwrap().format_file_name();
        drop(store);
        let [path, hidden_path] = [name.as_str(), "hidden"].map(|name| directory.path().join(name));
        std::fs::rename(&path, &hidden_path).unwrap();
        let lock = DirectoryLock::acquire(directory.path()).unwrap();
        let store = Store::open_with_lock(lock.clone(), &consensus).unwrap();
        std::fs::rename(&hidden_path, &path).unwrap();

        let (service, _inbox) = ChainService::start(store, lock.to_directory(), mpsc::channel(1).0);
        let mut branch = service.begin_branch(0, consensus.genesis().hash).unwrap();
        read_blocks(&chain, 0).unwrap().into_iter().for_each(|block| branch.append_block(block).unwrap());
        assert!(branch.commit(false).unwrap());
        assert!(service.handle.pool().contains(&transaction.compute_id()));
    }
}
