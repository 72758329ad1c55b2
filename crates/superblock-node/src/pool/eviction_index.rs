//! The queues of the shared space, ordered by size.

use std::collections::{BTreeMap, BTreeSet};

use super::source::{Group, Source};

#[derive(Default)]
pub(super) struct EvictionIndex {
    /// Each queue's group, byte count and member.
    queue_sizes: BTreeSet<(Group, usize, u64)>,
    group_sizes: BTreeMap<Group, usize>,
    /// [`Self::compute_load`] of each group.
    group_loads: BTreeSet<(usize, Group)>,
}

impl EvictionIndex {
    /// Records that the queue of `source` has changed from `old_byte_count` to `byte_count`.
    pub fn resize_queue(
        &mut self,
        Source { group, member }: Source,
        old_byte_count: usize,
        byte_count: usize,
    ) {
        if group.get_reserved_bytes().is_some() {
            return;
        }
        self.group_loads.remove(&(self.compute_load(group), group));
        self.queue_sizes.remove(&(group, old_byte_count, member));
        let group_byte_count = self.group_sizes.remove(&group).unwrap_or(0) - old_byte_count + byte_count;
        if byte_count > 0 {
            self.queue_sizes.insert((group, byte_count, member));
        }
        if group_byte_count > 0 {
            self.group_sizes.insert(group, group_byte_count);
            self.group_loads.insert((self.compute_load(group), group));
        }
    }

    /// Returns the source of the longest queue in the most loaded group.
    pub fn find_largest_source(&self) -> Option<Source> {
        let (_, group) = *self.group_loads.last()?;
        Some(Source { group, member: self.find_longest_queue(group).1 })
    }

    /// Returns the byte count and the member of the longest queue in `group`, or zeros.
    fn find_longest_queue(&self, group: Group) -> (usize, u64) {
        let longest = self.queue_sizes.range((group, 0, 0)..=(group, usize::MAX, 0)).next_back();
        longest.map_or((0, 0), |&(_, byte_count, member)| (byte_count, member))
    }

    /// Returns the bytes that `group` has queued per share.
    pub fn compute_load(&self, group: Group) -> usize {
        let byte_count = self.group_sizes.get(&group).copied().unwrap_or(0);
        self.find_longest_queue(group).0.max(byte_count / group.get_share_count())
    }
}
