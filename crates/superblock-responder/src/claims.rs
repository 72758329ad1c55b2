//! The signed claims of a node, and the known tips that it sends with them.

use std::cmp::Reverse;

use superblock_chain::{Hash, Work};
use superblock_wire::{
    KeyPair, KnownTip, MAXIMUM_KNOWN_TIPS_BYTES,
    datagram::{Nonce, SignedClaim},
    encode, is_marked_nonce,
};

use crate::TipSource;

/// Returns the claim of `source` for each of `nonces`, with its known tips for those that ask for them.
pub(crate) fn sign_current_claims(
    genesis: &Hash,
    key_pair: &KeyPair,
    source: &dyn TipSource,
    nonces: &[Nonce],
) -> Vec<SignedClaim> {
    if nonces.is_empty() {
        return Vec::new();
    }
    let (claim, details) = source.get_claim();
    let byte_limit = SignedClaim::count_free_bytes(&claim, &details);
    let known_tips = build_known_tips(source, claim.tip.header.work, claim.is_ready, byte_limit);
    if known_tips.is_empty() {
        return SignedClaim::sign_batch(genesis, key_pair, claim, details, nonces);
    }
    let (marked_nonces, other_nonces): (Vec<_>, Vec<_>) =
        nonces.iter().partition(|nonce| is_marked_nonce(nonce));
    let mut batches = [
        SignedClaim::sign_batch(genesis, key_pair, claim, details, &other_nonces),
        SignedClaim::sign_with_known_tips(genesis, key_pair, claim, details, &known_tips, &marked_nonces),
    ]
    .map(Vec::into_iter);
    nonces.iter().filter_map(|nonce| batches[usize::from(is_marked_nonce(nonce))].next()).collect()
}

/// Returns the list of at most `byte_limit` bytes that `source` sends with a claim of `claimed_work`. With a ready claim, it
/// is a withdrawal or empty. With an unready one it is never empty, unlike that of a release without known tips.
pub(crate) fn build_known_tips(
    source: &dyn TipSource,
    claimed_work: Work,
    is_ready: bool,
    byte_limit: usize,
) -> Vec<KnownTip> {
    let process_entry = KnownTip::from_process_id(source.get_process_id());
    let mut tips = if is_ready {
        let work = source.get_named_work();
        if work <= claimed_work {
            return Vec::new();
        }
        vec![KnownTip { work, ancestor: None }]
    } else {
        let byte_limit = MAXIMUM_KNOWN_TIPS_BYTES.min(byte_limit - encode(&process_entry).len());
        select_known_tips(source.list_known_tips(), claimed_work, byte_limit)
    };
    tips.push(process_entry);
    tips
}

/// Returns those of `tips` that exceed `claimed_work`, heaviest first, within `byte_limit`.
/// [`KnownTip::UNHEARD`] follows them if `tips` has it.
///
/// The tips that do not fit become one entry without an ancestor. If they were omitted, hostile seeds could displace an
/// honest seed's tip by announcing heavier ones.
fn select_known_tips(mut tips: Vec<KnownTip>, claimed_work: Work, byte_limit: usize) -> Vec<KnownTip> {
    let marker = tips.contains(&KnownTip::UNHEARD).then_some(KnownTip::UNHEARD);
    let byte_limit = byte_limit - marker.map_or(0, |marker| encode(&marker).len());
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
