//! What a node that is catching up states about the heavier tips that it knows of, and how a client asks for that.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use superblock_chain::Work;

use crate::{TipSource, claim::ShortHash, encode, nonce_tree::Nonce};

/// The size limit of an encoded list of [`KnownTip`]s. In a datagram, the list replaces the longest path of a nonce.
pub const MAXIMUM_KNOWN_TIPS_BYTES: usize = 100;

/// [`Request::Details`](crate::Request::Details) with its variant number in two bytes, which every release decodes. A
/// client that accepts [`Response::KnownTips`](crate::Response::KnownTips) begins a batch with it.
pub const MARKED_DETAILS_REQUEST: [u8; 2] = [0x8a, 0x00];

/// The first bytes of the nonce of a client that accepts known tips. The signature covers the nonce, so neither a relay
/// nor the path can remove them.
const NONCE_MARKER: [u8; 4] = *b"tips";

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
}

/// Returns `nonce` with the marker that asks for known tips.
pub fn mark_nonce(mut nonce: Nonce) -> Nonce {
    nonce[..NONCE_MARKER.len()].copy_from_slice(&NONCE_MARKER);
    nonce
}

pub(crate) fn is_marked_nonce(nonce: &Nonce) -> bool {
    nonce.starts_with(&NONCE_MARKER)
}

/// Returns the list that `source` sends with a claim of `claimed_work`. With a ready claim, it is a withdrawal.
pub(crate) fn build_known_tips(source: &dyn TipSource, claimed_work: Work, is_ready: bool) -> Vec<KnownTip> {
    if !is_ready {
        return select_known_tips(source.list_known_tips(), claimed_work);
    }
    let work = source.get_named_work();
    Vec::from_iter((work > claimed_work).then_some(KnownTip { work, ancestor: None }))
}

/// Returns those of `tips` that exceed `claimed_work`, heaviest first, within [`MAXIMUM_KNOWN_TIPS_BYTES`].
/// [`KnownTip::UNHEARD`] follows them if `tips` has it.
///
/// The tips that do not fit become one entry without an ancestor. If they were omitted, hostile seeds could displace an
/// honest seed's tip by announcing heavier ones.
fn select_known_tips(mut tips: Vec<KnownTip>, claimed_work: Work) -> Vec<KnownTip> {
    let marker = tips.contains(&KnownTip::UNHEARD).then_some(KnownTip::UNHEARD);
    let byte_limit = MAXIMUM_KNOWN_TIPS_BYTES - marker.map_or(0, |marker| encode(&marker).len());
    tips.retain(|tip| tip.work > claimed_work);
    tips.sort_by_key(|tip| (Reverse(tip.work), tip.ancestor));
    tips.dedup();
    while encode(&tips).len() > byte_limit {
        let last_index = tips.len() - 1;
        if tips[last_index].ancestor.take().is_none() {
            tips.pop();
            tips[last_index - 1].ancestor = None;
        }
    }
    tips.extend(marker);
    tips
}
