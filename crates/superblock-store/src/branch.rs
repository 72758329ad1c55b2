//! The blocks of one future commit.

use std::sync::Arc;

use superblock_chain::BlockRecord;

use crate::{Block, StoreError, context::Context, sealer::Sealer};

/// Blocks staged for [`crate::Store::commit_branch`], in bounded memory.
///
/// A branch that outgrows the tail is written directly to segments, which the commit only has to
/// name. It does not block the store. Dropping it removes its files; so does the next open after a
/// crash. The data directory stays locked while a branch exists.
pub struct Branch {
    context: Arc<Context>,
    pub(crate) fork: BlockRecord,
    tip: BlockRecord,
    pub(crate) byte_count: usize,
    /// Empty once `sealer` exists.
    pub(crate) blocks: Vec<Block>,
    pub(crate) sealer: Option<Sealer>,
    pub(crate) tolerates_full_disk: bool,
}

impl Branch {
    pub(crate) fn new(context: &Arc<Context>, fork: BlockRecord) -> Self {
        Self {
            context: context.clone(),
            fork,
            tip: fork,
            byte_count: 0,
            blocks: Vec::new(),
            sealer: None,
            tolerates_full_disk: false,
        }
    }

    /// Makes a full disk fail only this empty branch while its segments are written, with [`StoreError::NoSpaceForFork`].
    /// It must then be dropped.
    pub fn tolerate_full_disk(&mut self) {
        self.tolerates_full_disk = true;
    }

    /// Returns [`StoreError::NoSpaceForFork`] if `error` shows a full disk that this branch tolerates, and otherwise `error`.
    pub fn convert_error(&self, error: StoreError) -> StoreError {
        match self.tolerates_full_disk && error.is_disk_full() {
            true => StoreError::NoSpaceForFork { directory: self.context.directory.path().to_owned() },
            false => error,
        }
    }

    /// Returns the last block that the branch shares with the stored chain.
    pub fn fork(&self) -> &BlockRecord {
        &self.fork
    }

    /// Returns the last appended block, or else the fork block.
    pub fn tip(&self) -> &BlockRecord {
        &self.tip
    }

    /// Writes the buffered part of the branch's segments, so that its commit needs little further space.
    pub fn flush_segments(&mut self) -> Result<(), StoreError> {
        self.sealer.as_mut().map_or(Ok(()), Sealer::flush)
    }

    /// Adds `block`, which the caller has validated as the child of [`Self::tip`].
    ///
    /// # Errors
    /// [`StoreError::Disconnected`] changes nothing. [`StoreError::Io`] fails the whole store.
    pub fn append_block(&mut self, block: Block) -> Result<(), StoreError> {
        self.context.check_health()?;
        let (header, parent) = (block.connected.record.header, self.tip.header);
        // These checks need no hashing. The offsets in a segment depend on the first and the last.
        let is_child = header.height == parent.height + 1
            && header.parent_timestamp == parent.timestamp
            && block.connected.inner_nodes.len() == header.height.trailing_ones() as usize;
        if !is_child {
            return Err(StoreError::Disconnected { height: header.height, parent_height: parent.height });
        }
        self.tip = block.connected.record;
        if let Some(sealer) = &mut self.sealer {
            return sealer.append_block(&block);
        }
        self.byte_count += block.estimate_size();
        self.blocks.push(block);
        if self.byte_count > self.context.limits.tail_byte_count {
            let sealer = self.sealer.insert(Sealer::new(&self.context));
            sealer.tolerates_full_disk = self.tolerates_full_disk;
            std::mem::take(&mut self.blocks).iter().try_for_each(|block| sealer.append_block(block))?;
        }
        Ok(())
    }
}
