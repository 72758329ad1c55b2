//! A directory in memory that fails and loses power as a real disk may. For tests.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::Consensus;

use crate::{
    Limits, Store, StoreError,
    directory::{AppendFile, Directory, FileStamp, MappedFile, add_context},
};

/// The unit in which a torn write is lost. It is below any real sector size, so that small
/// writes tear too.
const SECTOR_LENGTH: usize = 64;

/// A modifying call at the file-system boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants name system calls")]
pub enum Operation {
    Create,
    Write,
    FlushFile,
    Rename,
    Remove,
    FlushDirectory,
}

/// What goes wrong. Indexes count operations from [`SimulatedDirectory::set_fault`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// This operation and all later ones fail without effect, as if the process had ended.
    CrashAt(usize),
    /// Only this operation fails. As on Linux, a failed flush leaves its bytes readable, and a
    /// later flush succeeds without writing them.
    FailAt(usize),
    /// Every file flush fails.
    FailFlushes,
    /// Like [`Self::CrashAt`], as if one earlier call were missing from the store.
    SkipAndCrash {
        /// The operation that reports success without effect.
        skipped_index: usize,
        /// The first operation that fails.
        crash_index: usize,
    },
    /// The disk accepts this many more bytes.
    FullAfter(usize),
}

/// What a power loss does to the changes that were not flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    /// All are lost.
    Discard,
    /// With this seed, any subset of the directory changes survives, and each file keeps any
    /// length, with any of its new sectors zeroed or garbled.
    Tear(u64),
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    flushed_length: usize,
    /// The bytes that a failed flush dropped.
    unwritten_ranges: Vec<Range<usize>>,
}

/// An atomic change of the directory: the name that it removes and the entry that it sets.
type EntryChange = (Option<String>, Option<(String, usize)>);

fn apply_change(entries: &mut BTreeMap<String, usize>, (removed_name, entry): EntryChange) {
    entries.retain(|name, _| Some(name) != removed_name.as_ref());
    entries.extend(entry);
}

#[derive(Clone, Default)]
struct Disk {
    inodes: Vec<Inode>,
    entries: BTreeMap<String, usize>,
    flushed_entries: BTreeMap<String, usize>,
    unflushed_changes: Vec<EntryChange>,
    fault: Option<Fault>,
    free_byte_count: Option<u64>,
    operations: Vec<Operation>,
}

impl Disk {
    /// Records `operation` and returns whether it takes effect.
    fn start_operation(&mut self, operation: Operation) -> io::Result<bool> {
        let index = self.operations.len();
        self.operations.push(operation);
        let has_failed = match self.fault {
            Some(Fault::CrashAt(crash_index) | Fault::SkipAndCrash { crash_index, .. }) => {
                index >= crash_index
            }
            Some(Fault::FailAt(fault_index)) => index == fault_index,
            Some(Fault::FailFlushes) => operation == Operation::FlushFile,
            _ => false,
        };
        if has_failed {
            return Err(io::Error::other("simulated failure"));
        }
        Ok(!matches!(self.fault, Some(Fault::SkipAndCrash { skipped_index, .. }) if skipped_index == index))
    }

    fn get_stamp(&self, inode_index: usize) -> FileStamp {
        let length = self.inodes[inode_index].bytes.len() as u64;
        FileStamp { id: (0, inode_index as u64), length, ..FileStamp::default() }
    }

    fn change_entries(&mut self, operation: Operation, change: EntryChange) -> io::Result<()> {
        if self.start_operation(operation)? {
            apply_change(&mut self.entries, change.clone());
            self.unflushed_changes.push(change);
        }
        Ok(())
    }

    fn append_bytes(&mut self, inode_index: usize, bytes: &[u8]) -> io::Result<()> {
        if !self.start_operation(Operation::Write)? {
            return Ok(());
        }
        let mut length = bytes.len();
        if let Some(Fault::FullAfter(free_byte_count)) = &mut self.fault {
            length = length.min(*free_byte_count);
            *free_byte_count -= length;
        }
        self.inodes[inode_index].bytes.extend(&bytes[..length]);
        if length < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn flush_file(&mut self, inode_index: usize) -> io::Result<()> {
        let result = self.start_operation(Operation::FlushFile);
        let inode = &mut self.inodes[inode_index];
        match result {
            Ok(true) => inode.flushed_length = inode.bytes.len(),
            Err(_) if matches!(self.fault, Some(Fault::FailAt(_) | Fault::FailFlushes)) => {
                inode.unwritten_ranges.push(inode.flushed_length..inode.bytes.len());
            }
            _ => {}
        }
        result.map(drop)
    }
}

/// A data directory in memory. Clones refer to the same directory.
#[derive(Clone, Default)]
pub struct SimulatedDirectory(Arc<Mutex<Disk>>);

impl SimulatedDirectory {
    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn modify_disk<T>(
        &self,
        name: &str,
        modify: impl FnOnce(&mut Disk) -> io::Result<T>,
    ) -> Result<T, StoreError> {
        modify(&mut self.lock_disk()).map_err(add_context("modify", &self.path().join(name)))
    }

    /// Opens a store on this directory. Nothing locks it.
    pub fn open_store(&self, consensus: &Consensus, limits: Limits) -> Result<Store, StoreError> {
        Store::open_directory(Arc::new(self.clone()), consensus, limits)
    }

    /// Replaces the fault and restarts the count of operations.
    pub fn set_fault(&self, fault: Option<Fault>) {
        let mut disk = self.lock_disk();
        disk.fault = fault;
        disk.operations.clear();
    }

    /// Sets the free space that the directory states, which does not limit its writes.
    pub fn set_free_bytes(&self, free_byte_count: u64) {
        self.lock_disk().free_byte_count = Some(free_byte_count);
    }

    /// Returns the operations since [`Self::set_fault`].
    pub fn list_operations(&self) -> Vec<Operation> {
        self.lock_disk().operations.clone()
    }

    /// Returns a separate directory with the same files, none of them flushed, as `cp -r` leaves it.
    pub fn copy_without_flush(&self) -> Self {
        let Disk { inodes, entries, .. } = self.lock_disk().clone();
        let inodes =
            inodes.into_iter().map(|inode| Inode { bytes: inode.bytes, ..Inode::default() }).collect();
        let unflushed_changes = entries.clone().into_iter().map(|entry| (None, Some(entry))).collect();
        Self(Arc::new(Mutex::new(Disk { inodes, entries, unflushed_changes, ..Disk::default() })))
    }

    /// Returns a separate directory with what this one would hold after `power_loss`.
    pub fn copy_after_power_loss(&self, power_loss: PowerLoss) -> Self {
        let mut random = match power_loss {
            PowerLoss::Discard => None,
            PowerLoss::Tear(seed) => Some(StdRng::seed_from_u64(seed)),
        };
        let Disk { mut inodes, flushed_entries: mut entries, unflushed_changes, .. } =
            self.lock_disk().clone();
        for change in unflushed_changes {
            if random.as_mut().is_some_and(|random| random.random()) {
                apply_change(&mut entries, change);
            }
        }
        for inode in &mut inodes {
            inode.unwritten_ranges.drain(..).for_each(|range| inode.bytes[range].fill(0));
            let mut unflushed_bytes = inode.bytes.split_off(inode.flushed_length);
            if let Some(random) = &mut random {
                tear_write(&mut unflushed_bytes, random);
                inode.bytes.extend(unflushed_bytes);
            }
            inode.flushed_length = inode.bytes.len();
        }
        Self(Arc::new(Mutex::new(Disk {
            inodes,
            flushed_entries: entries.clone(),
            entries,
            ..Disk::default()
        })))
    }
}

fn tear_write(bytes: &mut Vec<u8>, random: &mut StdRng) {
    if random.random() {
        bytes.truncate(random.random_range(0..=bytes.len()));
    }
    let loss_probability = [0.0, 0.05, 0.5][random.random_range(0..3)];
    for sector in bytes.chunks_mut(SECTOR_LENGTH) {
        match (random.random_bool(loss_probability), random.random()) {
            (true, true) => sector.fill(0),
            (true, false) => random.fill(sector),
            (false, _) => {}
        }
    }
}

impl Directory for SimulatedDirectory {
    fn path(&self) -> &Path {
        Path::new("simulated")
    }

    fn list_files(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.lock_disk().entries.keys().cloned().collect())
    }

    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let disk = self.lock_disk();
        Ok(disk.entries.get(name).map(|inode_index| disk.inodes[*inode_index].bytes.clone()))
    }

    fn read_stamp(&self, name: &str) -> Result<Option<FileStamp>, StoreError> {
        let disk = self.lock_disk();
        Ok(disk.entries.get(name).map(|inode_index| disk.get_stamp(*inode_index)))
    }

    fn count_free_bytes(&self) -> Option<u64> {
        self.lock_disk().free_byte_count
    }

    fn check_lock(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn MappedFile>>, StoreError> {
        Ok(self.read_file(name)?.map(|bytes| Arc::new(bytes) as _))
    }

    fn create_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        self.modify_disk(name, |disk| {
            if disk.entries.contains_key(name) {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            let inode_index = disk.inodes.len();
            disk.inodes.push(Inode::default());
            disk.change_entries(Operation::Create, (None, Some((name.to_owned(), inode_index))))?;
            Ok(Box::new(SimulatedFile { directory: self.clone(), name: name.to_owned(), inode_index }) as _)
        })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> Result<(), StoreError> {
        self.modify_disk(name, |disk| {
            let entry = (new_name.to_owned(), *disk.entries.get(name).ok_or(io::ErrorKind::NotFound)?);
            disk.change_entries(Operation::Rename, (Some(name.to_owned()), Some(entry)))
        })
    }

    fn remove_file(&self, name: &str) -> Result<(), StoreError> {
        self.modify_disk(name, |disk| disk.change_entries(Operation::Remove, (Some(name.to_owned()), None)))
    }

    fn flush_file(&self, name: &str) -> Result<(), StoreError> {
        self.modify_disk(name, |disk| {
            disk.entries.get(name).copied().map_or(Ok(()), |index| disk.flush_file(index))
        })
    }

    fn flush(&self) -> Result<(), StoreError> {
        self.modify_disk("", |disk| {
            if disk.start_operation(Operation::FlushDirectory)? {
                disk.flushed_entries = disk.entries.clone();
                disk.unflushed_changes.clear();
            }
            Ok(())
        })
    }
}

struct SimulatedFile {
    directory: SimulatedDirectory,
    name: String,
    inode_index: usize,
}

impl AppendFile for SimulatedFile {
    fn append(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.directory.modify_disk(&self.name, |disk| disk.append_bytes(self.inode_index, bytes))
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        self.directory.modify_disk(&self.name, |disk| disk.flush_file(self.inode_index))
    }

    fn read_stamp(&self) -> Result<FileStamp, StoreError> {
        Ok(self.directory.lock_disk().get_stamp(self.inode_index))
    }

    fn read_bytes(&self, length: usize) -> Result<Vec<u8>, StoreError> {
        Ok(self.directory.lock_disk().inodes[self.inode_index].bytes.iter().copied().take(length).collect())
    }
}
