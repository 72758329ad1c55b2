//! Keeps the owner of a directory from directing what root reads and writes.
//!
//! The owner can replace any entry at any time, with a link for example, so no check of a path holds until its use.
//! Root therefore uses the directory only with the owner's credentials, which the kernel checks at each operation.

use std::{
    fs::{self, File},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, fchown},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use nix::unistd::{Gid, Uid, User, getegid, geteuid, setegid, seteuid};
#[cfg(not(target_vendor = "apple"))]
use nix::unistd::{getgrouplist, getgroups, setgroups};

#[cfg(target_vendor = "apple")]
use self::unsupported::{getgrouplist, getgroups, setgroups};
use crate::{
    commands::DEFAULT_KEY_FILE_NAME,
    file_copies::{describe_failure, open_directory, open_entry},
};

/// `nix` has no supplementary groups on this system, so a command must run as the directory's owner.
#[cfg(target_vendor = "apple")]
mod unsupported {
    use nix::{Error, Result, unistd::Gid};

    pub fn getgrouplist(_: &std::ffi::CStr, _: Gid) -> Result<Vec<Gid>> {
        getgroups()
    }

    pub fn getgroups() -> Result<Vec<Gid>> {
        Err(Error::ENOTSUP)
    }

    pub fn setgroups(_: &[Gid]) -> Result<()> {
        Err(Error::ENOTSUP)
    }
}

/// The effective ids of a process.
struct Credentials {
    uid: Uid,
    gid: Gid,
    groups: Vec<Gid>,
}

impl Credentials {
    /// A user without an account, as in a container, gets `directory_gid` unless that is root's group.
    fn look_up_user(uid: u32, directory_gid: u32) -> anyhow::Result<Self> {
        let Some(user) = User::from_uid(uid.into()).ok().flatten() else {
            let gid = if directory_gid == 0 { uid } else { directory_gid };
            return Ok(Self { uid: uid.into(), gid: gid.into(), groups: Vec::new() });
        };
        let groups = getgrouplist(&std::ffi::CString::new(user.name)?, user.gid)?;
        Ok(Self { uid: user.uid, gid: user.gid, groups })
    }

    /// Applies to all threads.
    fn apply_to_process(&self) -> nix::Result<()> {
        seteuid(0.into())?;
        setgroups(&self.groups)?;
        setegid(self.gid)?;
        seteuid(self.uid)
    }
}

/// Returns the user who controls the entries of the directory at `path`, which has `metadata`.
fn find_controlling_user(path: &Path, metadata: &fs::Metadata) -> anyhow::Result<u32> {
    let mut uids = vec![metadata.uid()];
    // The user can also own a link to a directory of root's.
    uids.extend(Path::new(path.components().as_path()).symlink_metadata().map(|link| link.uid()));
    // A container's volume can belong to root, and be writable for the node's group.
    if metadata.uid() == 0 && metadata.mode() & 0o022 != 0 {
        let entries = fs::read_dir(path).with_context(describe_failure("list", path))?;
        uids.extend(entries.flatten().flat_map(|entry| entry.metadata()).map(|entry| entry.uid()));
    }
    Ok(uids.into_iter().find(|uid| *uid != 0).unwrap_or(0))
}

/// A data directory or a backup.
pub struct OwnedDirectory {
    path: PathBuf,
    /// The owner and the open directory, if root runs the command and another user is the owner.
    owner: Option<(Credentials, File)>,
}

impl OwnedDirectory {
    /// A missing directory has no owner.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut directory = Self { path: path.to_owned(), owner: None };
        if geteuid().is_root() && path.is_dir() {
            let file = open_directory(path)?;
            let metadata = file.metadata().with_context(describe_failure("examine", path))?;
            let uid = find_controlling_user(path, &metadata)?;
            if uid != 0 {
                let credentials = Credentials::look_up_user(uid, metadata.gid())
                    .with_context(describe_failure("list the groups of the owner of", path))?;
                directory.owner = Some((credentials, file));
            }
        }
        Ok(directory)
    }

    /// Like [`Self::open`], for a command that copies no link and reads no path that a file names. A backup that root has written
    /// into another user's directory is root's: that user can neither read its key, nor create such a file.
    pub fn open_backup(path: &Path) -> anyhow::Result<Self> {
        // Without this protection, the user can add a hard link to any file of root's.
        let has_protected_links =
            fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|text| text == b"1\n");
        let is_private_to_root = |key: fs::Metadata| {
            key.is_file()
                && key.uid() == 0
                && (key.nlink() == 1 || has_protected_links)
                && key.mode() & 0o077 == 0
        };
        match path.join(DEFAULT_KEY_FILE_NAME).symlink_metadata().is_ok_and(is_private_to_root) {
            true => Ok(Self { path: path.to_owned(), owner: None }),
            false => Self::open(path),
        }
    }

    /// Like [`Self::open`], but creates a missing directory, and fails unless its owner will own the new files.
    pub fn open_for_writing(path: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(path).with_context(describe_failure("create", path))?;
        let uid = fs::metadata(path).with_context(describe_failure("examine", path))?.uid();
        ensure!(
            geteuid().is_root() || [0, geteuid().as_raw()].contains(&uid),
            "{} belongs to the user {uid}; run as that user or as root",
            path.display()
        );
        Self::open(path)
    }

    /// Calls `job` with a path of the directory, while the whole process has only the owner's permissions. Calls can nest.
    pub fn run_as_owner<T>(&self, job: impl FnOnce(&Path) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let Some((owner, file)) = &self.owner else { return job(&self.path) };
        let describe_owner = || format!("the user {}, who owns {}", owner.uid, self.path.display());
        let previous = Credentials { uid: geteuid(), gid: getegid(), groups: getgroups()? };
        let result = owner.apply_to_process().with_context(|| {
            format!("cannot act as {}; run as that user, or with CAP_SETUID and CAP_SETGID", describe_owner())
        });
        let result = result.and_then(|()| {
            // A parent, such as that of Docker's volumes, can be closed to the owner.
            let descriptor_path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
            let is_hidden = !self.path.is_dir() && descriptor_path.is_dir();
            job(if is_hidden { &descriptor_path } else { &self.path })
                .with_context(|| format!("as {}", describe_owner()))
        });
        let restoration = previous.apply_to_process().context("cannot regain the permissions of root");
        result.and_then(|value| restoration.map(|()| value))
    }

    /// Returns whether `path` passes through this directory, or another directory or a link of its owner's.
    pub fn can_owner_redirect(&self, path: &Path) -> bool {
        let Some((owner, directory)) = &self.owner else { return false };
        let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let is_owned = |path: &Path| {
            path.symlink_metadata().is_ok_and(|entry| {
                entry.uid() == owner.uid.as_raw() && !entry.is_file()
                    || directory.metadata().map(get_id).ok() == Some(get_id(entry))
            })
        };
        let has_owned_target =
            |path: &Path| path.canonicalize().is_ok_and(|target| target.ancestors().any(is_owned));
        let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
        path.ancestors().any(|ancestor| is_owned(ancestor) || has_owned_target(ancestor))
    }

    /// Calls `job`, which uses the operator's `path`, as the owner if [`Self::can_owner_redirect`].
    pub fn run_for_path<T>(&self, path: &Path, job: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        if self.can_owner_redirect(path) { self.run_as_owner(|_| job()) } else { job() }
    }

    /// Makes the owner own `file`.
    pub fn give_file(&self, file: &File) -> std::io::Result<()> {
        let Some((owner, _)) = &self.owner else { return Ok(()) };
        fchown(file, Some(owner.uid.as_raw()), Some(owner.gid.as_raw()))
    }

    /// Gives the entry `name` to the owner, if it is an empty file without another name.
    pub fn give_empty_file(&self, name: &str) {
        let Some((_, directory)) = &self.owner else { return };
        if let Ok(file) = self.run_as_owner(|_| Ok(open_entry(directory, name)?))
            && file.metadata().is_ok_and(|metadata| metadata.len() == 0 && metadata.nlink() == 1)
        {
            // The file's next use reports a failure.
            self.give_file(&file).ok();
        }
    }
}
