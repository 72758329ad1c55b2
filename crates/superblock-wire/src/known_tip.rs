//! What a node that is catching up states about the heavier tips that it knows of, and how a client asks for that.

use serde::{Deserialize, Serialize};
use superblock_chain::Work;

use crate::{claim::ShortHash, nonce_tree::Nonce};

/// The size limit of an encoded list of [`KnownTip`]s, without the entry that has the [`ProcessId`].
pub const MAXIMUM_KNOWN_TIPS_BYTES: usize = 100;

/// [`Request::Details`](crate::Request::Details) with its variant number in two bytes, which every release decodes. A
/// client that accepts [`Response::KnownTips`](crate::Response::KnownTips) begins a batch with it.
pub const MARKED_DETAILS_REQUEST: [u8; 2] = [0x8a, 0x00];

/// The first bytes of the nonce of a client that accepts known tips. The signature covers the nonce, so neither a relay
/// nor the path can remove them.
const NONCE_MARKER: [u8; 4] = *b"tips";

/// Random, and new at each start of a node. It distinguishes the machines of one key behind a load balancer.
pub type ProcessId = [u8; 20];

/// A tip with more work than the one that an unready node claims. Its source may be hostile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownTip {
    /// The tip's cumulative work.
    pub work: Work,
    /// The height and hash of the tip or of a recent ancestor. `None` if this entry stands for several tips.
    pub ancestor: Option<(u64, ShortHash)>,
}

impl KnownTip {
    /// Stands for the network's tip, of which the node has not heard. No chain beats it.
    pub const UNHEARD: Self = Self { work: 0, ancestor: None };

    /// Returns the last entry of each list from the process with `process_id`. It stands for no tip.
    pub fn from_process_id(process_id: ProcessId) -> Self {
        Self { work: 0, ancestor: Some((0, process_id)) }
    }

    /// Returns the argument of [`Self::from_process_id`], or `None` for any other entry.
    pub fn to_process_id(&self) -> Option<ProcessId> {
        self.ancestor.filter(|_| self.work == 0).map(|(_, process_id)| process_id)
    }
}

/// Returns `nonce` with the marker that asks for known tips.
pub fn mark_nonce(mut nonce: Nonce) -> Nonce {
    nonce[..NONCE_MARKER.len()].copy_from_slice(&NONCE_MARKER);
    nonce
}

/// Returns whether `nonce` is a result of [`mark_nonce`].
pub fn is_marked_nonce(nonce: &Nonce) -> bool {
    nonce.starts_with(&NONCE_MARKER)
}
