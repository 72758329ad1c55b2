//! One immutable hash table from transaction ids to segments.
//!
//! A file holds buckets, a [`Footer`] and the footer's 64-bit length, each with a checksum as in a
//! segment. A slot is the upper 40 bits of a digest and a 24-bit index into the footer's segments.
//! Slots ascend through the whole file, so files merge in one pass and in constant memory.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    StoreError,
    directory::{Directory, MappedFile},
    entry::{CHECKSUM_LENGTH, EntryWriter, get_stride, read_entry, read_variable_entry},
    segment::SegmentKey,
};

const FILE_EXTENSION: &str = ".index";
pub(super) const SEGMENT_INDEX_MASK: u64 = (1 << 24) - 1;
const EMPTY_SLOT: u64 = u64::MAX;
const SLOT_COUNT: usize = 15;
const KEYS_PER_BUCKET: u64 = 10;
const BUCKET_LENGTH: usize = SLOT_COUNT * size_of::<u64>();

#[derive(Serialize, Deserialize)]
struct Footer {
    /// Random, so that miners cannot choose ids that crowd one bucket. Merged files share it.
    seed: u64,
    /// The buckets that digests map to. Further ones take the overflow.
    home_bucket_count: u64,
    slot_count: u64,
    segments: Vec<SegmentKey>,
}

/// A bucket of an index file has a wrong checksum or content.
#[derive(Debug, thiserror::Error)]
#[error("bucket {0} is damaged")]
pub(crate) struct DamagedBucket(u64);

/// Read access to one index file.
pub(crate) struct IndexFile {
    id: u64,
    footer: Footer,
    bucket_count: u64,
    file: Arc<dyn MappedFile>,
    is_damaged: AtomicBool,
}

pub(crate) fn is_index_file(name: &str) -> bool {
    parse_file_name(name).is_some()
}

fn format_file_name(id: u64) -> String {
    format!("{id:016x}{FILE_EXTENSION}")
}

fn parse_file_name(name: &str) -> Option<u64> {
    let id = u64::from_str_radix(name.strip_suffix(FILE_EXTENSION)?, 16).ok()?;
    (format_file_name(id) == name).then_some(id)
}

/// Returns the upper bits of the slots for the transaction with `id`.
pub(super) fn compute_digest(seed: u64, id: &Hash) -> u64 {
    xxh3_64_with_seed(&id.0, seed) & !SEGMENT_INDEX_MASK
}

fn get_home_bucket(slot: u64, home_bucket_count: u64) -> u64 {
    ((u128::from(slot & !SEGMENT_INDEX_MASK) * u128::from(home_bucket_count)) >> 64) as u64
}

/// Returns the footer of the file `bytes` and its offset.
fn decode_footer(id: u64, bytes: &[u8]) -> Option<(Footer, u64)> {
    let length_offset = (bytes.len() as u64).checked_sub(get_stride(size_of::<u64>()))?;
    let length = u64::from_le_bytes(read_entry(bytes, id, length_offset).ok()?);
    let offset = length_offset.checked_sub(length)?.checked_sub(CHECKSUM_LENGTH as u64)?;
    Some((postcard::from_bytes(&read_variable_entry(bytes, id, offset, length as usize).ok()?).ok()?, offset))
}

impl IndexFile {
    /// Returns `None` unless `name` is an index file with an intact footer.
    pub(crate) fn open(directory: &dyn Directory, name: &str) -> Result<Option<Arc<Self>>, StoreError> {
        let Some(id) = parse_file_name(name) else { return Ok(None) };
        Ok(directory.map_file(name)?.and_then(|file| {
            let (footer, offset) = decode_footer(id, (*file).as_ref())?;
            let bucket_count = offset / get_stride(BUCKET_LENGTH);
            let is_well_formed = footer.home_bucket_count <= bucket_count && footer.slot_count <= offset;
            is_well_formed
                .then(|| Arc::new(Self { id, footer, bucket_count, file, is_damaged: false.into() }))
        }))
    }

    /// Writes and flushes a file with `slots`, which ascend and number at most `maximum_slot_count`.
    /// Returns `None` if `slots` has an error or the written footer is damaged.
    pub(super) fn create(
        directory: &dyn Directory,
        seed: u64,
        segments: Vec<SegmentKey>,
        slots: impl Iterator<Item = Result<u64, DamagedBucket>>,
        maximum_slot_count: u64,
    ) -> Result<Option<Arc<Self>>, StoreError> {
        let (id, mut slots) = (rand::random(), slots.peekable());
        let name = format_file_name(id);
        let home_bucket_count = maximum_slot_count.div_ceil(KEYS_PER_BUCKET);
        let mut footer = Footer { seed, home_bucket_count, slot_count: 0, segments };
        let mut writer = EntryWriter::new(directory.create_file(&name)?, id);
        let mut write_file = || {
            let mut bucket_index = 0;
            while bucket_index < home_bucket_count || slots.peek().is_some() {
                // Without a footer, an incomplete table is never opened, even after a crash.
                if slots.peek().is_some_and(Result::is_err) {
                    return Ok(None);
                }
                let is_due = |slot: &u64| get_home_bucket(*slot, home_bucket_count) <= bucket_index;
                let bucket: [_; SLOT_COUNT] = std::array::from_fn(|_| {
                    let slot = slots.next_if(|slot| slot.as_ref().is_ok_and(is_due)).and_then(Result::ok);
                    footer.slot_count += u64::from(slot.is_some());
                    slot.unwrap_or(EMPTY_SLOT).to_le_bytes()
                });
                writer.write_entry(bucket.as_flattened())?;
                bucket_index += 1;
            }
            let footer_bytes = postcard::to_stdvec(&footer).expect("a vector has a known length");
            writer.write_entry(&footer_bytes)?;
            writer.write_entry(&(footer_bytes.len() as u64).to_le_bytes())?;
            writer.flush()?;
            Self::open(directory, &name)
        };
        let result = write_file();
        if !matches!(result, Ok(Some(_))) {
            directory.remove_unused_file(&name);
        }
        result
    }

    pub(crate) fn format_file_name(&self) -> String {
        format_file_name(self.id)
    }

    pub(crate) fn segments(&self) -> &[SegmentKey] {
        &self.footer.segments
    }

    pub(super) fn seed(&self) -> u64 {
        self.footer.seed
    }

    pub(super) fn slot_count(&self) -> u64 {
        self.footer.slot_count
    }

    /// Returns whether any read has failed.
    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    #[cold]
    fn record_damage(&self, bucket_index: u64) -> DamagedBucket {
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::warn!(file_name = self.format_file_name(), bucket_index, "an index file is damaged");
        }
        DamagedBucket(bucket_index)
    }

    /// Returns the used slots of a bucket.
    fn read_bucket(&self, bucket_index: u64) -> Result<impl Iterator<Item = u64>, DamagedBucket> {
        let offset = bucket_index * get_stride(BUCKET_LENGTH);
        let bytes = read_entry::<BUCKET_LENGTH>((*self.file).as_ref(), self.id, offset)
            .map_err(|_| self.record_damage(bucket_index))?;
        let slots = (0..SLOT_COUNT).map(move |index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        Ok(slots.take_while(|slot| *slot != EMPTY_SLOT))
    }

    /// Returns the used slots of each bucket, in ascending order.
    pub(crate) fn read_buckets(
        &self,
    ) -> impl Iterator<Item = Result<impl Iterator<Item = u64>, DamagedBucket>> {
        self.file.prefetch_bytes(0..(*self.file).as_ref().len());
        (0..self.bucket_count).map(|bucket_index| self.read_bucket(bucket_index))
    }

    /// Verifies at least one bucket, and about `byte_limit` bytes, from `start_index` on. Returns the bytes
    /// read, and the index of the next bucket unless the file is finished or damaged.
    pub(crate) fn scrub_buckets(&self, start_index: u64, byte_limit: u64) -> (u64, Option<u64>) {
        let stride = get_stride(BUCKET_LENGTH);
        let end_index = self.bucket_count.min(start_index + byte_limit.div_ceil(stride).max(1));
        self.file.prefetch_bytes((start_index * stride) as usize..(end_index * stride) as usize);
        let is_intact = (start_index..end_index).all(|bucket_index| self.read_bucket(bucket_index).is_ok());
        self.file.release_pages();
        (
            end_index.saturating_sub(start_index) * stride,
            (is_intact && end_index < self.bucket_count).then_some(end_index),
        )
    }

    /// Returns the segments that have a transaction with the digest of `id`.
    pub(crate) fn find_segments(&self, id: &Hash) -> Result<Vec<SegmentKey>, DamagedBucket> {
        let digest = compute_digest(self.footer.seed, id);
        let mut keys = Vec::new();
        for bucket_index in get_home_bucket(digest, self.footer.home_bucket_count)..self.bucket_count {
            let mut visited_count = 0;
            for slot in
                self.read_bucket(bucket_index)?.take_while(|slot| *slot <= digest | SEGMENT_INDEX_MASK)
            {
                visited_count += 1;
                if slot >= digest {
                    let key = self.segments().get((slot & SEGMENT_INDEX_MASK) as usize);
                    keys.push(*key.ok_or_else(|| self.record_damage(bucket_index))?);
                }
            }
            if visited_count < SLOT_COUNT {
                break;
            }
        }
        Ok(keys)
    }
}
