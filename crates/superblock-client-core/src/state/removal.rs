//! The record of an evicted send, or of an evicted or resumed withdrawal.
//!
//! It is stored as the withdrawal of an id that no transaction has, so that release 0.5.0 can still share the state.

use superblock_chain::Hash;

/// What one removal adds to `removal_count`. Release 0.5.0 counts the removed id, and the record that the new one replaces.
pub(super) const COUNT_PER_REMOVAL: u64 = 2;
const MARKER: &[u8; 12] = b"SBWS removal";

/// [`MARKER`], the `removal_count` after the removal, and the last 12 bytes of the removed id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Removal(pub(super) Hash);

impl Removal {
    pub(super) fn new(mut id: Hash, removal_count: u64) -> Self {
        id.0[..12].copy_from_slice(MARKER);
        id.0[12..20].copy_from_slice(&removal_count.to_be_bytes());
        Self(id)
    }

    /// Returns whether the stored `withdrawn_id` is a removal.
    pub(super) fn has_marker(withdrawn_id: &Hash) -> bool {
        withdrawn_id.0.starts_with(MARKER)
    }

    pub(super) fn get_removal_count(&self) -> u64 {
        u64::from_be_bytes(self.0.0[12..20].try_into().expect("the range has 8 bytes"))
    }

    /// Returns the part of `id` that a removal keeps. A removal's own hash gives that of its removed id.
    pub(super) fn truncate_id(id: Hash) -> Hash {
        Self::new(id, 0).0
    }
}
