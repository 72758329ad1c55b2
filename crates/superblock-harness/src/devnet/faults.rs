//! Faults of one node's machine: its clock, its log's reader and its disk.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
};

use anyhow::Context;
use serde::Deserialize;
use superblock_chain::ChainView;
use superblock_net::{FileAccess, write_atomically};
use superblock_store::StoreView;

use super::{DevnetNode, log_pipe::LogPipe};

/// What happens to a segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Damage {
    /// It is removed.
    Lost,
    /// It loses its second half.
    Truncated,
    /// One bit in its middle changes.
    BitFlip,
}

impl DevnetNode {
    fn get_clock_offset_path(&self) -> PathBuf {
        self.get_log_path().with_file_name("clock-offset")
    }

    /// Makes [`Self::step_clock`] effective from the next start on.
    pub(crate) fn enable_clock_steps(&mut self) {
        let path = self.get_clock_offset_path().display().to_string();
        self.arguments.extend(["--clock-offset-file".to_owned(), path]);
    }

    /// Sets the node's clock `offset_seconds` ahead of the system's, within 100 ms.
    pub fn step_clock(&self, offset_seconds: i64) -> anyhow::Result<()> {
        let path = self.get_clock_offset_path();
        write_atomically(&path, offset_seconds.to_string().as_bytes(), FileAccess::Public)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// From the next start on, the node's output passes through a pipe, and its events also go to
    /// [`Self::get_event_log_path`].
    pub(crate) fn enable_log_blocking(&mut self) -> anyhow::Result<()> {
        self.log_pipe = Some(LogPipe::start(self.open_log_file()?)?);
        let path = self.get_event_log_path().display().to_string();
        self.arguments.extend(["--event-log".to_owned(), path]);
        Ok(())
    }

    /// Returns the file that has every event of the node.
    pub(crate) fn get_event_log_path(&self) -> PathBuf {
        let log_path = self.get_log_path();
        if self.log_pipe.is_some() { log_path.with_file_name("events.log") } else { log_path }
    }

    /// While the log is blocked, every write to the node's standard output or error blocks.
    pub(crate) fn set_log_blocked(&self, is_blocked: bool) -> anyhow::Result<()> {
        match &self.log_pipe {
            Some(pipe) if is_blocked => pipe.block_writes()?,
            Some(pipe) => pipe.unblock_writes(),
            None => anyhow::ensure!(!is_blocked, "the node's log has no pipe to block"),
        }
        Ok(())
    }

    /// Returns the segment files by their first height, with which their names start.
    fn list_segments(&self) -> anyhow::Result<BTreeMap<u64, PathBuf>> {
        let parse_entry = |entry: fs::DirEntry| {
            let height =
                entry.file_name().to_str()?.strip_suffix(".segment")?.split_once('-')?.0.parse().ok()?;
            Some((height, entry.path()))
        };
        Ok(fs::read_dir(self.get_data_directory())?.flatten().filter_map(parse_entry).collect())
    }

    /// Gives the stopped node its own copy of the middle segment, which [`Self::damage_segment`] changes
    /// and which is otherwise a hard link to every node's.
    pub(crate) fn enable_damage(&mut self) -> anyhow::Result<()> {
        let (directory, segments) = (self.get_data_directory(), self.list_segments()?);
        let mut newer_half = segments.iter().skip(segments.len() / 2);
        let (first_height, path) =
            newer_half.next().with_context(|| format!("{} has no segment", directory.display()))?;
        let tip_height = StoreView::open(&directory)?.tip_height();
        let copy_path = path.with_extension("copy");
        fs::copy(path, &copy_path).and_then(|_| fs::rename(&copy_path, path))?;
        self.private_segment_heights =
            Some((*first_height, newer_half.next().map_or(tip_height, |(height, _)| height - 1)));
        Ok(())
    }

    /// Damages the segment of [`Self::enable_damage`], or the file that a repair has put in its position.
    pub(crate) fn damage_segment(&self, damage: Damage) -> anyhow::Result<()> {
        let (height, _) = self.private_segment_heights.context("the node has no segment of its own")?;
        let path = self
            .list_segments()?
            .remove(&height)
            .with_context(|| format!("the node has no segment from height {height}"))?;
        let apply_damage = || {
            let file = File::options().read(true).write(true).open(&path)?;
            let (offset, mut byte) = (file.metadata()?.len() / 2, [0]);
            match damage {
                Damage::Lost => fs::remove_file(&path),
                Damage::Truncated => file.set_len(offset),
                Damage::BitFlip => {
                    file.read_exact_at(&mut byte, offset)?;
                    file.write_all_at(&[byte[0] ^ 1], offset)
                }
            }
        };
        apply_damage().with_context(|| format!("cannot damage {}", path.display()))
    }
}
