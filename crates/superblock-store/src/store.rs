//! The writer of a data directory.

use std::{
    collections::HashSet,
    fmt,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock},
};

use superblock_chain::{ChainView, Consensus};

use crate::{
    Block, Branch, DirectoryLock, StoreError, StoreView,
    chain_index::{ChainIndex, is_index_file},
    commit::Commit,
    context::{Context, Limits},
    directory::Directory,
    format::{BACKUP_RECORD_FILE_NAMES, LOG_FILE_NAME, TEMPORARY_LOG_FILE_NAME},
    load::flush_files,
    log::{Log, list_checkpoint_files},
    scrub::list_changed_segments,
    sealer::Sealer,
    segment::{ScrubPosition, SegmentKey, is_segment_file},
    system_directory::SystemDirectory,
};

/// The exclusive writer of one data directory. All methods may be called from any thread.
///
/// After any [`StoreError::Io`], every change fails with [`StoreError::Failed`]. The next open finds
/// the chain from either before or after the failed change.
pub struct Store {
    pub(crate) context: Arc<Context>,
    log: Mutex<Log>,
    /// Replaced only while `log` is locked, and only after the flush.
    view: RwLock<Arc<StoreView>>,
    /// What [`Self::scrub_changed_segments`] has yet to verify, the next one last.
    pub(crate) changed_segments: Mutex<Vec<(SegmentKey, ScrubPosition)>>,
}

impl Store {
    /// Opens and locks `directory`, or creates it with the genesis block. Reads only the log, and
    /// flushes every file, because another program may have just copied them.
    ///
    /// # Errors
    /// [`StoreError::InUse`], [`StoreError::OtherNetwork`], [`StoreError::NewerFormat`] and
    /// [`StoreError::CorruptLog`] leave the chain's files unchanged.
    pub fn open(directory: impl AsRef<Path>, consensus: &Consensus) -> Result<Self, StoreError> {
        Self::open_with_limits(directory, consensus, Limits::default())
    }

    /// Like [`Self::open`]. Small `limits` give short chains several segments.
    pub fn open_with_limits(
        directory: impl AsRef<Path>,
        consensus: &Consensus,
        limits: Limits,
    ) -> Result<Self, StoreError> {
        let lock = DirectoryLock::acquire(directory.as_ref())?;
        Self::open_directory(Arc::new(SystemDirectory::from_lock(lock)), consensus, limits)
    }

    /// Like [`Self::open`], for a caller that has other files in the directory of `lock`.
    pub fn open_with_lock(lock: DirectoryLock, consensus: &Consensus) -> Result<Self, StoreError> {
        Self::open_directory(Arc::new(SystemDirectory::from_lock(lock)), consensus, Limits::default())
    }

    pub(crate) fn open_directory(
        directory: Arc<dyn Directory>,
        consensus: &Consensus,
        limits: Limits,
    ) -> Result<Self, StoreError> {
        let file_names = directory.list_files()?;
        let segment_count = file_names.iter().filter(|name| is_segment_file(name)).count();
        let view = match StoreView::read_log(&*directory) {
            Err(StoreError::NotFound { .. }) if segment_count == 0 => StoreView::from_genesis(consensus),
            Err(StoreError::NotFound { directory }) => {
                let cause = format!("the file is missing beside {segment_count} segment files");
                return Err(StoreError::CorruptLog { path: directory.join(LOG_FILE_NAME), cause });
            }
            result => result?,
        };
        view.check_network(directory.path(), consensus)?;
        let log_stamp = directory.read_stamp(LOG_FILE_NAME)?;
        let flush_errors = flush_files(&*directory, &file_names);

        for name in file_names.iter().filter(|name| BACKUP_RECORD_FILE_NAMES.contains(&name.as_str())) {
            directory.remove_file(name)?;
        }
        // The log that was read may exist only in the page cache, even if a flush now succeeds.
        // Writing a new one makes it durable, drops a torn frame and restores damaged frame copies.
        directory.remove_file(TEMPORARY_LOG_FILE_NAME)?;
        let log = Log::create(&*directory, &view).or_else(|error| {
            if !error.is_disk_full() {
                return Err(error);
            }
            remove_unlogged_segments(&*directory, &file_names)?;
            Log::create(&*directory, &view)
        })?;
        // On a file system without `mmap`, every segment would count as damaged, and no repair would succeed.
        directory.map_file(LOG_FILE_NAME)?;
        let view = view.map_files(&*directory, &file_names, flush_errors)?;
        let used_names: HashSet<_> = view.list_file_names().collect();
        file_names
            .iter()
            .filter(|name| !used_names.contains(*name) && (is_segment_file(name) || is_index_file(name)))
            .for_each(|name| directory.remove_unused_file(name));
        log.reserve_space(&*directory, 0).ok();
        let context = Arc::new(Context::new(directory, limits));
        let changed_segments = Mutex::new(list_changed_segments(&view.segments, log_stamp));
        Ok(Self { context, log: Mutex::new(log), view: RwLock::new(Arc::new(view)), changed_segments })
    }

    /// Returns the chain of the last completed commit. It never waits for the disk.
    pub fn view(&self) -> Arc<StoreView> {
        self.view.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Stages `blocks` above `fork_height` and commits them, as [`Self::commit_branch`] describes.
    /// To append, pass the tip's height. `blocks` may be a lazy iterator over a whole history.
    pub fn commit(
        &self,
        fork_height: u64,
        blocks: impl IntoIterator<Item = Block>,
    ) -> Result<Arc<StoreView>, StoreError> {
        let mut branch = self.begin_branch(fork_height)?;
        blocks.into_iter().try_for_each(|block| branch.append_block(block))?;
        self.commit_branch(branch)
    }

    /// Returns the free space for the data directory, if its file system states that.
    pub fn count_free_bytes(&self) -> Option<u64> {
        self.context.directory.count_free_bytes()
    }

    /// Returns an empty branch on the current block at `fork_height`.
    pub fn begin_branch(&self, fork_height: u64) -> Result<Branch, StoreError> {
        self.context.check_health()?;
        Ok(Branch::new(&self.context, self.view().read_fork_record(fork_height)?))
    }

    /// Atomically replaces all blocks above the fork block with `branch`, and returns the new chain
    /// once it is durable in the file that the next open reads. A commit that fits the tail costs one write and one flush. The store does
    /// not compare work: fork choice is the caller's.
    ///
    /// # Errors
    /// [`StoreError::StaleBranch`] if the fork block has left the chain; nothing changes.
    pub fn commit_branch(&self, mut branch: Branch) -> Result<Arc<StoreView>, StoreError> {
        let tip_work = Some(branch.tip().header.work);
        branch.flush_segments()?;
        let Branch { fork, byte_count, blocks, sealer, tolerates_full_disk, .. } = branch;
        self.change_chain(|log, mut view| {
            let height = fork.header.height;
            if height > view.tip_height() || view.read_fork_record(height)?.hash != fork.hash {
                return Err(StoreError::StaleBranch { height, hash: fork.hash });
            }
            let commit = Commit { first_height: height + 1, parent_hash: fork.hash, blocks, tip_work };
            if sealer.is_none() && log.byte_count() + byte_count <= self.context.limits.tail_byte_count {
                // Each frame is written twice.
                log.reserve_space(&*self.context.directory, 2 * byte_count)?;
                log.append_commit(&commit)?;
                view.apply_commit(commit);
                return Ok(view);
            }
            view.truncate(commit.first_height, commit.parent_hash);
            let mut tail_sealer = Sealer::new(&self.context);
            tail_sealer.tolerates_full_disk = tolerates_full_disk;
            view.tail
                .iter_blocks()
                .chain(&commit.blocks)
                .try_for_each(|block| tail_sealer.append_block(block))?;
            let mut segments = view.segments.to_vec();
            for sealer in [tail_sealer].into_iter().chain(sealer) {
                segments.extend(sealer.finish()?);
            }
            let view = StoreView { tip_work, ..StoreView::from_segments(view.consensus, segments) };
            *log = Log::create(&*self.context.directory, &view)?;
            Ok(view)
        })
    }

    pub(crate) fn lock_log(&self) -> Result<MutexGuard<'_, Log>, StoreError> {
        let log = self.log.lock().map_err(|error| StoreError::Failed { cause: error.to_string() })?;
        self.context.check_health().map(|()| log)
    }

    /// Runs `change`, which makes a modification of the current chain durable, and publishes the result.
    pub(crate) fn change_chain(
        &self,
        change: impl FnOnce(&mut Log, StoreView) -> Result<StoreView, StoreError>,
    ) -> Result<Arc<StoreView>, StoreError> {
        let mut log = self.lock_log()?;
        let (old_view, directory) = (self.view(), &*self.context.directory);
        // A write hides an earlier modification of the log, and only a later check shows that the
        // write reached the file that the next open reads.
        let result = log.restore_file(directory, &old_view).and_then(|()| {
            let view = change(&mut log, (*old_view).clone())?;
            log.restore_file(directory, &view).map(|()| view)
        });
        let mut view = self.context.record_failure(result)?;
        if !Arc::ptr_eq(&old_view.segments, &view.segments) {
            view.index = Arc::new(ChainIndex::new(old_view.index.files.clone(), &view.segments));
        }
        let view = Arc::new(view);
        *self.view.write().unwrap_or_else(PoisonError::into_inner) = view.clone();
        drop(log);
        if !Arc::ptr_eq(&old_view.index, &view.index) {
            let used_names: HashSet<_> = view.list_file_names().collect();
            for name in old_view.list_file_names().filter(|name| !used_names.contains(name)) {
                self.context.directory.remove_unused_file(&name);
            }
        }
        Ok(view)
    }
}

/// Frees the space of the segments that a stopped process left unfinished. The log's commits may not be durable
/// yet, so every segment of its checkpoint stays. That was flushed before the log got its name.
fn remove_unlogged_segments(directory: &dyn Directory, file_names: &[String]) -> Result<(), StoreError> {
    directory.remove_file(TEMPORARY_LOG_FILE_NAME)?;
    directory.flush()?;
    let logged_names = list_checkpoint_files(directory)?;
    let unlogged_names =
        file_names.iter().filter(|name| is_segment_file(name) && !logged_names.contains(*name));
    unlogged_names.for_each(|name| directory.remove_unused_file(name));
    Ok(())
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Store")
            .field("directory", &self.context.directory.path())
            .finish_non_exhaustive()
    }
}
