//! Keeps the owner of a directory from directing what root reads and writes.
//!
//! The owner can replace any entry at any time, with a link for example, so no check of a path holds until its use.
//! Root therefore uses the directory only with the owner's credentials, which the kernel checks at each operation.
//! It refuses a path with a third user's directory or link, and uses the open directory if others can still redirect the path.

mod resolution;

use std::{
    fs::{self, File},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, fchown},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use nix::unistd::{Gid, Uid, User, getegid, geteuid, setegid, seteuid};
#[cfg(not(target_vendor = "apple"))]
use nix::unistd::{getgrouplist, getgroups, setgroups};

use self::resolution::ResolvedPath;
#[cfg(target_vendor = "apple")]
use self::unsupported::{getgrouplist, getgroups, setgroups};
use crate::{
    commands::DEFAULT_KEY_FILE_NAME,
    file_copies::{describe_failure, open_entry},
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

fn format_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn get_file_id(metadata: fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// A data directory or a backup.
pub struct OwnedDirectory {
    path: PathBuf,
    /// Set if root runs the command.
    resolved: Option<ResolvedPath>,
    /// Set if root runs the command and another user controls the directory.
    owner: Option<Credentials>,
}

impl OwnedDirectory {
    /// For root it fails if the directory is missing, because any user might then create it.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut directory = Self::open_without_entries(path)?;
        // A container's volume can belong to root, and be writable for the node's group.
        if let (Some(resolved), None) = (&directory.resolved, &directory.owner)
            && resolved.directory.metadata()?.mode() & 0o022 != 0
        {
            let entries =
                fs::read_dir(directory.select_path()).with_context(describe_failure("list", path))?;
            let uids = entries.flatten().flat_map(|entry| entry.metadata()).map(|entry| entry.uid());
            directory.set_owner(uids)?;
        }
        Ok(directory)
    }

    /// The owner is the directory's, or else that of a link on the way to it.
    fn open_without_entries(path: &Path) -> anyhow::Result<Self> {
        let mut directory = Self { path: path.to_owned(), resolved: None, owner: None };
        if geteuid().is_root() {
            let resolved = ResolvedPath::open(path)
                .with_context(|| format!("{} is not a data directory", path.display()))?;
            let uids = [&[resolved.directory.metadata()?.uid()], &resolved.link_uids[..]].concat();
            directory.resolved = Some(resolved);
            directory.set_owner(uids)?;
        }
        Ok(directory)
    }

    /// Selects the first of `uids` that is not root. Fails if another user owns a part of the path, who could select
    /// whose permissions the command gets.
    fn set_owner(&mut self, uids: impl IntoIterator<Item = u32>) -> anyhow::Result<()> {
        let Some((uid, resolved)) = uids.into_iter().find(|uid| *uid != 0).zip(self.resolved.as_ref()) else {
            return Ok(());
        };
        if let Some(other_uid) = resolved.list_path_owners().find(|other_uid| ![0, uid].contains(other_uid)) {
            bail!(
                "the user {other_uid} can redirect {}, which belongs to the user {uid}: run as the user {uid}, or \
                 give a path whose directories and links belong to that user or to root",
                self.path.display()
            );
        }
        let credentials = Credentials::look_up_user(uid, resolved.directory.metadata()?.gid());
        self.owner =
            Some(credentials.with_context(describe_failure("list the groups of the owner of", &self.path))?);
        if !resolved.has_user_link() {
            return Ok(());
        }
        // The descriptor's path would take the link's owner past a parent that is closed to it.
        let expected_id = get_file_id(resolved.directory.metadata()?);
        self.run_as_owner(|_| {
            let metadata = fs::metadata(&self.path).with_context(describe_failure("examine", &self.path))?;
            ensure!(get_file_id(metadata) == expected_id, "{} has been replaced", self.path.display());
            Ok(())
        })
    }

    /// Like [`Self::open`], for a command that copies no link and reads no path that a file names. A backup that root has written
    /// into another user's directory is root's: that user can neither read its key, nor create such a file. A user's link to it
    /// gives only that user's permissions.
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
        let mut directory = Self::open(path)?;
        if directory.resolved.as_ref().is_some_and(ResolvedPath::has_user_link) {
            return Ok(directory);
        }
        let owner = directory.owner.take();
        let key = directory.select_path().join(DEFAULT_KEY_FILE_NAME).symlink_metadata();
        Ok(Self { owner: owner.filter(|_| !key.is_ok_and(is_private_to_root)), ..directory })
    }

    /// Like [`Self::open`], but fails unless the directory's owner will own the new files. The owner of the parent of a
    /// missing directory creates it.
    pub fn open_for_writing(path: &Path) -> anyhow::Result<Self> {
        let ancestor = path.ancestors().find(|ancestor| ancestor.is_dir()).unwrap_or(Path::new(""));
        if ancestor != path {
            let create_rest =
                |parent: &Path| Ok(fs::create_dir_all(parent.join(path.strip_prefix(ancestor)?))?);
            let result =
                Self::open_without_entries(&Path::new(".").join(ancestor))?.run_as_owner(create_rest);
            result.with_context(describe_failure("create", path))?;
        }
        let uid = fs::metadata(path).with_context(describe_failure("examine", path))?.uid();
        ensure!(
            geteuid().is_root() || [0, geteuid().as_raw()].contains(&uid),
            "{} belongs to the user {uid}; run as that user or as root",
            path.display()
        );
        Self::open(path)
    }

    /// Fails if the owner of `destination` could select this directory, and so get files that it cannot read.
    pub fn check_destination(&self, destination: &Self) -> anyhow::Result<()> {
        let (Some(resolved), None, Some(Credentials { uid, .. })) =
            (&self.resolved, &self.owner, &destination.owner)
        else {
            return Ok(());
        };
        let mut uids = resolved.list_path_owners().chain([resolved.directory.metadata()?.uid()]);
        ensure!(
            !uids.any(|path_uid| path_uid == uid.as_raw()),
            "the user {uid} can redirect {}, and would get root's files in {}: move the backup to a directory of root's",
            self.path.display(),
            destination.path.display()
        );
        Ok(())
    }

    /// Returns a path of the directory that only root and the owner can redirect, and that the process can follow now.
    fn select_path(&self) -> PathBuf {
        let Some(resolved) = &self.resolved else { return self.path.clone() };
        let (descriptor_path, owner_uid) = (
            format_descriptor_path(&resolved.directory),
            self.owner.as_ref().map_or(0, |owner| owner.uid.as_raw()),
        );
        let is_shared = resolved.writer_uids.iter().any(|uid| ![0, owner_uid].contains(uid));
        // A parent, such as that of Docker's volumes, can be closed to the owner.
        let is_hidden = !self.path.is_dir() && descriptor_path.is_dir();
        if is_shared || is_hidden { descriptor_path } else { self.path.clone() }
    }

    /// Calls `job` with a path of the directory, while the whole process has only the owner's permissions. Calls can nest.
    pub fn run_as_owner<T>(&self, job: impl FnOnce(&Path) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let run_job = || match self.select_path() {
            path if path == self.path => job(&path),
            path => job(&path).with_context(|| format!("with {} as {}", self.path.display(), path.display())),
        };
        let Some(owner) = &self.owner else { return run_job() };
        let describe_owner = || format!("the user {}, who owns {}", owner.uid, self.path.display());
        let previous = Credentials { uid: geteuid(), gid: getegid(), groups: getgroups()? };
        let result = owner.apply_to_process().with_context(|| {
            format!("cannot act as {}; run as that user, or with CAP_SETUID and CAP_SETGID", describe_owner())
        });
        let result = result.and_then(|()| run_job().with_context(|| format!("as {}", describe_owner())));
        let restoration = previous.apply_to_process().context("cannot regain the permissions of root");
        result.and_then(|value| restoration.map(|()| value))
    }

    /// Returns whether `path` passes through this directory, or another directory or a link of its owner's.
    pub fn can_owner_redirect(&self, path: &Path) -> bool {
        let (Some(owner), Some(ResolvedPath { directory, .. })) = (&self.owner, &self.resolved) else {
            return false;
        };
        let is_owned = |path: &Path| {
            path.symlink_metadata().is_ok_and(|entry| {
                entry.uid() == owner.uid.as_raw() && !entry.is_file()
                    || directory.metadata().map(get_file_id).ok() == Some(get_file_id(entry))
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
        let Some(owner) = &self.owner else { return Ok(()) };
        fchown(file, Some(owner.uid.as_raw()), Some(owner.gid.as_raw()))
    }

    /// Gives the entry `name` to the owner, if it is an empty file without another name.
    pub fn give_empty_file(&self, name: &str) {
        let (Some(_), Some(ResolvedPath { directory, .. })) = (&self.owner, &self.resolved) else { return };
        if let Ok(file) = self.run_as_owner(|_| Ok(open_entry(directory, name)?))
            && file.metadata().is_ok_and(|metadata| metadata.len() == 0 && metadata.nlink() == 1)
        {
            // The file's next use reports a failure.
            self.give_file(&file).ok();
        }
    }
}
