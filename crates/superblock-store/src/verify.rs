//! Revalidation of a whole stored chain.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::LazyLock, thread, time::Duration};

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use serde::Serialize;
use superblock_chain::{ReadError, payload};

use crate::{
    Defect, StoreError, StoreView,
    chain_index::{IndexFile, resolve_key},
    directory::Directory,
    format::{LOG_FILE_NAME, LOG_LENGTH_FILE_NAME},
    frame::decode_frames,
    segment::Segment,
    system_directory::SystemDirectory,
};

/// The number of blocks in one parallel task.
const TASK_BLOCK_COUNT: u64 = 16_384;
/// A running node may be appending a frame, so only a log that is incomplete in so many reads has a defect.
const LOG_READ_COUNT: usize = 8;
const LOG_READ_INTERVAL: Duration = Duration::from_millis(50);

/// The result of [`StoreView::verify_chain`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verification {
    /// By ascending height. The chain is valid if there is none.
    pub defects: Vec<Defect>,
    /// The blocks that passed. Blocks whose validation depends on a defective one are not counted.
    pub verified_block_count: u64,
}

/// Runs `job` in a pool, or else on the calling thread alone. The global pool of `rayon` panics if a thread is refused.
pub fn run_on_all_cores<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| ThreadPoolBuilder::new().build().ok());
    if let Some(pool) = &*POOL {
        return pool.install(job);
    }
    // The thread remains in this pool, so a second call fails and changes nothing.
    std::mem::forget(ThreadPoolBuilder::new().num_threads(1).use_current_thread().build());
    job()
}

/// Returns the bytes of the log in `directory`, or the cause of the defect that [`StoreView::verify_log`] reports.
pub(crate) fn read_intact_log(directory: &dyn Directory) -> Result<Result<Vec<u8>, String>, StoreError> {
    for _ in 0..LOG_READ_COUNT {
        let bytes = directory.read_file(LOG_FILE_NAME)?.unwrap_or_default();
        if decode_frames(&bytes).is_ok_and(|frames| frames.is_complete()) {
            return Ok(match directory.read_file(LOG_LENGTH_FILE_NAME)? {
                Some(text) if text.trim_ascii() != bytes.len().to_string().as_bytes() => Err(format!(
                    "it has {} bytes, but {LOG_LENGTH_FILE_NAME} records \"{:.20}\": one of them is truncated or replaced",
                    bytes.len(),
                    text.trim_ascii().escape_ascii().to_string()
                )),
                _ => Ok(bytes),
            });
        }
        thread::sleep(LOG_READ_INTERVAL);
    }
    let cause = "a frame is incomplete: the file is truncated or damaged, or its node stopped during a write \
        and has not started since";
    Ok(Err(cause.to_owned()))
}

impl StoreView {
    /// Checks every checksum, consensus rule, history node, payload and index entry, on all cores.
    /// Calls `report_progress` with the block count of each finished task.
    ///
    /// Each task starts from the stored state before its first block. That is sound because the
    /// earlier tasks derive and compare that state, beginning at genesis.
    pub fn verify_chain(&self, report_progress: impl Fn(u64) + Sync) -> Verification {
        run_on_all_cores(|| self.verify_files(0, &report_progress))
    }

    /// Like [`Self::verify_chain`], but only compares the leading segments that are identical in
    /// `verified`, which must have passed without a defect. Their blocks count as verified.
    pub fn verify_chain_after(&self, verified: &Self) -> Verification {
        run_on_all_cores(|| self.verify_files(self.count_identical_segments(verified), |_| {}))
    }

    fn count_identical_segments(&self, verified: &Self) -> usize {
        let pairs = self.segments.par_iter().zip(&verified.segments[..]);
        pairs
            .position_first(|(segment, other)| {
                self.consensus != verified.consensus || !segment.is_identical(other)
            })
            .unwrap_or(self.segments.len().min(verified.segments.len()))
    }

    /// Checks that the log in `directory`, from which this chain was read, has both copies of each frame and
    /// no other bytes, and the length that a backup of release 0.4.0 has recorded.
    /// A store opens such a log, but a truncated one silently gives an earlier tip.
    pub fn verify_log(&self, directory: &Path) -> Result<Option<Defect>, StoreError> {
        let result = read_intact_log(&SystemDirectory::open_unlocked(directory))?;
        Ok(result.err().map(|cause| self.create_log_defect(cause)))
    }

    fn create_log_defect(&self, cause: String) -> Defect {
        let last_height = self.tail.end_height() - 1;
        let first_height = self.tail.first_height().min(last_height);
        Defect { file_name: LOG_FILE_NAME.to_owned(), first_height, last_height, cause }
    }

    /// Verifies the tail and all segments but the first `skipped_count`.
    fn verify_files(&self, skipped_count: usize, report_progress: impl Fn(u64) + Sync) -> Verification {
        let (skipped_segments, segments) = self.segments.split_at(skipped_count);
        let files = segments.iter().map(|segment| segment.descriptor.heights());
        let tasks: Vec<_> = files
            .chain(std::iter::once(self.tail.heights()))
            .flat_map(|heights| {
                let end = heights.end;
                heights
                    .step_by(TASK_BLOCK_COUNT as usize)
                    .map(move |start| start..end.min(start + TASK_BLOCK_COUNT))
            })
            .collect();
        let results: Vec<_> = tasks
            .into_par_iter()
            .map(|heights| {
                let result = self.verify_blocks(heights.clone());
                report_progress(heights.end - heights.start);
                (heights, result)
            })
            .collect();

        let mut verified_block_count =
            skipped_segments.last().map_or(0, |segment| segment.descriptor.end_height);
        let mut defects = BTreeMap::new();
        for (heights, result) in results {
            let Err(error) = result else {
                verified_block_count += heights.end - heights.start;
                continue;
            };
            let defect = self.describe_defect(heights.start, &error);
            defects.entry(defect.first_height).or_insert(defect);
        }
        let index_defects = self.index.files.iter().filter_map(|file| self.verify_index_file(file));
        let mut defects: Vec<_> = defects.into_values().chain(index_defects).collect();
        defects.sort_by_key(|defect| defect.first_height);
        Verification { defects, verified_block_count }
    }

    /// Checks each bucket of `file`, and that it finds each transaction of its segments.
    fn verify_index_file(&self, file: &IndexFile) -> Option<Defect> {
        let segments: Vec<_> =
            file.segments().iter().filter_map(|key| resolve_key(*key, &self.segments)).collect();
        let find_omission = |segment: &&Segment| {
            let mut cause = None;
            // An unreadable segment has its own defect.
            let _ = segment.visit_transaction_ids(|id| {
                if !file.find_segments(id).is_ok_and(|keys| keys.contains(&segment.to_key())) {
                    cause.get_or_insert_with(|| format!("the index lacks {id}"));
                }
            });
            cause
        };
        let damage = file.read_buckets().find_map(Result::err).map(|error| error.to_string());
        let cause = damage.or_else(|| segments.par_iter().find_map_first(find_omission))?;
        Some(Defect {
            file_name: file.format_file_name(),
            first_height: segments.iter().map(|segment| segment.descriptor.first_height).min()?,
            last_height: segments.iter().map(|segment| segment.descriptor.end_height - 1).max()?,
            cause: format!("{cause}; remove this file, and the node rebuilds it after its next start"),
        })
    }

    fn describe_defect(&self, task_height: u64, error: &StoreError) -> Defect {
        let height = match error {
            StoreError::Read(ReadError::Corrupt { height, .. }) => *height,
            _ => task_height,
        };
        match self.find_segment(height) {
            Some(segment) => Defect::from_segment(segment, error.to_string()),
            None => self.create_log_defect(error.to_string()),
        }
    }

    /// Verifies `heights`, which lie in one file.
    fn verify_blocks(&self, heights: Range<u64>) -> Result<(), StoreError> {
        self.prefetch_blocks(heights.clone());
        let segment = self.find_segment(heights.start);
        segment.map(|segment| segment.check_sections(&heights)).transpose()?;
        // An older defect must not hide this file's, whose checksums can still be verified.
        let mut state = self.load_parent_state(heights.start).map_err(|error| {
            heights.clone().find_map(|height| self.read_block(height).err()).unwrap_or(error)
        })?;
        for height in heights {
            let block = self.read_block(height)?;
            let record = &block.connected.record;
            let is_consistent = if height == 0 {
                record == self.consensus.genesis()
            } else {
                payload::check_payload(&block.transactions, record.payload_root)?;
                state.connect_header(&record.to_compact_header(), Some(record.hash))? == block.connected
            };
            if !is_consistent {
                let cause = "the record or its history nodes differ from the derived ones".to_owned();
                return Err(ReadError::Corrupt { height, cause }.into());
            }
            segment.map(|segment| segment.check_index_entries(record, &block.transactions)).transpose()?;
        }
        Ok(())
    }
}
