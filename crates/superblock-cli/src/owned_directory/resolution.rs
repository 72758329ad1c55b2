//! Resolves a path one component at a time, to learn which users have chosen where it leads.

use std::{
    ffi::OsStr,
    fs::File,
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

use rustix::{
    fs::{CWD, Mode, OFlags, openat, readlinkat},
    io::Errno,
};

/// Opens a link itself.
#[cfg(not(target_vendor = "apple"))]
const ENTRY_FLAGS: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW);
#[cfg(target_vendor = "apple")]
const ENTRY_FLAGS: OFlags = OFlags::SYMLINK.union(OFlags::NONBLOCK);
/// The kernel's limit on the links in one path.
const LINK_LIMIT: usize = 40;
/// Stands for all users who can write a directory that they do not own.
const OTHER_USERS: u32 = u32::MAX;
const STICKY_BIT: u32 = 0o1000;

pub(super) struct ResolvedPath {
    pub directory: File,
    /// The owner of each link that was followed.
    pub link_uids: Vec<u32>,
    /// The users who can make the path lead elsewhere.
    pub writer_uids: Vec<u32>,
}

impl ResolvedPath {
    /// Fails unless `path` leads to a directory.
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = openat(CWD, ".", ENTRY_FLAGS | OFlags::CLOEXEC, Mode::empty())?.into();
        let mut resolved = Self { directory, link_uids: Vec::new(), writer_uids: Vec::new() };
        resolved.follow_path(path)?;
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self { directory: openat(&resolved.directory, ".", flags, Mode::empty())?.into(), ..resolved })
    }

    /// Returns whether a link on the path is not root's.
    pub fn has_user_link(&self) -> bool {
        self.link_uids.iter().any(|uid| *uid != 0)
    }

    /// Returns the owners of the links and of the parent directories on the path.
    pub fn list_path_owners(&self) -> impl Iterator<Item = u32> {
        self.link_uids.iter().chain(&self.writer_uids).copied().filter(|uid| *uid != OTHER_USERS)
    }

    fn follow_path(&mut self, path: &Path) -> io::Result<()> {
        for name in path {
            let entry =
                File::from(openat(&self.directory, name, ENTRY_FLAGS | OFlags::CLOEXEC, Mode::empty())?);
            let (parent, metadata) = (self.directory.metadata()?, entry.metadata()?);
            if name != "/" && name != "." {
                let shared_uid = if parent.mode() & STICKY_BIT == 0 { OTHER_USERS } else { metadata.uid() };
                self.writer_uids.push(parent.uid());
                self.writer_uids.extend((parent.mode() & 0o022 != 0).then_some(shared_uid));
            }
            if !metadata.is_symlink() {
                self.directory = entry;
                continue;
            }
            self.link_uids.push(metadata.uid());
            if self.link_uids.len() > LINK_LIMIT {
                return Err(Errno::LOOP.into());
            }
            let target = match cfg!(target_vendor = "apple") {
                true => readlinkat(&self.directory, name, Vec::new())?,
                false => readlinkat(&entry, "", Vec::new())?,
            };
            self.follow_path(Path::new(OsStr::from_bytes(target.as_bytes())))?;
        }
        Ok(())
    }
}
