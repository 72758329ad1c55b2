//! Read-only file mappings that survive truncation and unreadable sectors.
//!
//! The kernel reports both with `SIGBUS`. A process-wide handler replaces the affected mapping, from
//! the faulting page to its end, with zeros. The read then continues and fails its checksum like any
//! other damage. `journal/storage-faults.md` compares this with `pread`.

#![expect(unsafe_code, reason = "memory mapping and signal handlers have no safe interface")]

use std::{
    collections::BTreeMap,
    ffi::{c_int, c_void},
    fs::File,
    io, mem,
    ops::Range,
    ptr,
    sync::{Mutex, MutexGuard, PoisonError},
};

use memmap2::{Advice, Mmap, MmapOptions, UncheckedAdvice};

use crate::directory::MappedFile;

struct Registry {
    /// The end address of each live mapping, by its start address.
    end_addresses: BTreeMap<usize, usize>,
    page_length: usize,
    /// `None` until the handler is installed.
    previous_action: Option<libc::sigaction>,
}

/// The handler may lock this: it does so only for a faulting read, and no thread reads a mapping
/// while it holds the lock.
static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { end_addresses: BTreeMap::new(), page_length: 0, previous_action: None });

fn lock_registry() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Registry {
    fn install_handler(&mut self) -> io::Result<()> {
        // SAFETY: all zeros is a valid `sigaction`, and the handler has the `SA_SIGINFO` signature.
        unsafe {
            let [mut action, mut previous_action] = [mem::zeroed::<libc::sigaction>(); 2];
            action.sa_sigaction = handle_bus_error as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            if libc::sigaction(libc::SIGBUS, &action, &mut previous_action) != 0 {
                return Err(io::Error::last_os_error());
            }
            self.page_length = libc::sysconf(libc::_SC_PAGESIZE) as usize;
            self.previous_action = Some(previous_action);
        }
        Ok(())
    }

    /// Maps zeros from the page of `address` on, if a live mapping holds it. Returns whether it did.
    fn replace_pages(&self, address: usize) -> bool {
        let mapping = self.end_addresses.range(..=address).next_back();
        mapping.filter(|(_, end)| address < **end).is_some_and(|(_, end)| {
            let start = address - address % self.page_length;
            let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            // SAFETY: the range lies in a `Mapping`, which cannot be unmapped while the lock is held.
            unsafe { libc::mmap(start as _, end - start, libc::PROT_READ, flags, -1, 0) != libc::MAP_FAILED }
        })
    }
}

extern "C" fn handle_bus_error(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes valid `information`, and `signal`, `raise` and `sigaction` are
    // async-signal-safe.
    unsafe {
        if !matches!((*information).si_code, libc::BUS_ADRERR | libc::BUS_OBJERR) {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
            return;
        }
        let registry = lock_registry();
        if !registry.replace_pages((*information).si_addr() as usize)
            && let Some(previous_action) = &registry.previous_action
        {
            // The instruction runs again, and its fault reaches the previous handler.
            libc::sigaction(signal, previous_action, ptr::null_mut());
        }
    }
}

/// The bytes of a file. They can change at any time, so readers verify a private copy.
pub(crate) struct Mapping(Mmap);

impl Mapping {
    pub(crate) fn new(file: &File) -> io::Result<Self> {
        // SAFETY: no store modifies a sealed file. If another program does, no read faults, and no
        // length or index is derived from bytes that were not copied first.
        // FUSE mounts with `direct_io` permit only a private mapping, which shares its unwritten pages too.
        let mapping = Self(unsafe { MmapOptions::new().map_copy_read_only(file) }?);
        // Read-ahead would multiply the I/O of an audit, whose reads are scattered. A failed hint only costs time.
        let _ = mapping.0.advise(Advice::Random);
        let (addresses, mut registry) = (mapping.0.as_ptr_range(), lock_registry());
        if registry.previous_action.is_none() {
            registry.install_handler()?;
        }
        registry.end_addresses.insert(addresses.start as usize, addresses.end as usize);
        Ok(mapping)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        lock_registry().end_addresses.remove(&(self.0.as_ptr() as usize));
    }
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl MappedFile for Mapping {
    fn release_pages(&self) {
        // SAFETY: the mapping is read-only, so the next read of a page finds the same bytes.
        let _ = unsafe { self.0.unchecked_advise(UncheckedAdvice::DontNeed) };
    }

    fn prefetch_bytes(&self, offsets: Range<usize>) {
        // Linux limits one request to the device's read-ahead window, by default 128 KiB.
        const REQUEST_LENGTH: usize = 128 * 1024;
        for offset in offsets.clone().step_by(REQUEST_LENGTH) {
            // A failed hint only costs time.
            let _ = self.0.advise_range(Advice::WillNeed, offset, REQUEST_LENGTH.min(offsets.end - offset));
        }
    }
}
