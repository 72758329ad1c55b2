//! The request for a tip's update, in a round or a prefetch.

use superblock_proof::Update;
use superblock_verifier::{Evidence, TipIndex};

use crate::{
    requests::Part,
    sync::plan::{ProofExtent, count_usual_headers},
};

pub(super) fn build_update_part(evidence: &Evidence, shared_height: u64, header_limit: u16) -> Part {
    let rounded_height = Update::round_height(evidence.consensus(), shared_height);
    let checksum = evidence
        .stored()
        .and_then(|stored| Update::find_checksum(evidence.consensus(), &stored.proof, rounded_height));
    Part::Update { rounded_height, checksum, header_limit }
}

/// A forger's long proof would leave too little of the budget for the honest one, so it waits for its screen.
pub(super) fn get_header_limit(evidence: &Evidence, tip: TipIndex, extent: ProofExtent) -> u16 {
    if extent == ProofExtent::Prefetch { count_usual_headers(evidence, tip) as u16 } else { u16::MAX }
}
