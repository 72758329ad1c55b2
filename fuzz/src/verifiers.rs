//! The verifiers. Whatever one accepts must be true of the fixture's chain.

use superblock_chain::{Hash, Header, Level, Work};
use superblock_proof::{
    AncestryProof, InclusionProof, Opening, OpeningRequest, Proof, ProofHeader, Segment, Update,
    compare_proofs,
};
use superblock_wire::{decode, encode};

use crate::fixture::{CONSENSUS, HONEST, RIVALS};

/// A header's tag, height gap, time gap, work gap, timestamp step, and the level to mine it at.
pub(crate) type HeaderPlan = (Level, u64, u64, Work, u64, Level);

/// The length of the magic, the version and the genesis hash.
const FILE_PREFIX_LENGTH: usize = 37;

/// A valid file is canonical, has its last k blocks, and can be compared with another proof.
pub fn check_proof_file(bytes: &[u8]) {
    let Ok(proof) = Proof::verify_file(&CONSENSUS, bytes) else { return };
    assert_eq!(proof.encode_file(), bytes);
    let tip = proof.tip().header;
    assert!((CONSENSUS.get_stable_height(tip.height)..=tip.height).all(|h| proof.find_header(h).is_some()));
    proof.find_sparse_span(&CONSENSUS, 0);
    let mut proofs = [HONEST.proof(), &proof];
    proofs.sort_by_key(|proof| proof.tip().header.work);
    let comparison = compare_proofs(&CONSENSUS, proofs[1], proofs[0]);
    assert!(proofs.iter().all(|proof| proof.contains_block(&comparison.fork_point)));
    assert!(comparison.security_bits >= 0.0, "{comparison:?}");
}

/// Mines the headers that `bytes` describe, so that the rules after the puzzle decide.
pub fn check_mined_proof(bytes: &[u8]) {
    let Ok(plans) = decode::<Vec<HeaderPlan>>(bytes) else { return };
    if let Some(file) = mine_proof_file(&plans[..plans.len().min(64)]) {
        check_proof_file(&file);
    }
}

pub(crate) fn mine_proof_file(plans: &[HeaderPlan]) -> Option<Vec<u8>> {
    let mut headers = vec![ProofHeader::from_genesis(&CONSENSUS)];
    for &(tag, height_gap, time_gap, work_gap, timestamp_step, level) in plans {
        let gaps = if tag > 0 { encode(&(height_gap, time_gap, work_gap)) } else { Vec::new() };
        let body = [vec![tag], gaps, encode(&(timestamp_step, 0_u64, Hash::ZERO))].concat();
        let segment = Segment { header_count: 1, body, ..Segment::encode(headers.last()?, &[]) };
        let mut current = segment.decode(&CONSENSUS).ok()?.pop()?;
        let interlink_root = current.witness.absorb(current.interlink.iter()).hash;
        let difficulty = CONSENSUS.compute_difficulty(current.header.height, current.header.parent_timestamp);
        (current.header, current.hash) = (0..1 << 14)
            .map(|nonce| Header { nonce, ..current.header })
            .map(|header| (header, header.compute_hash(&interlink_root)))
            .find(|(_, hash)| {
                CONSENSUS.compute_level(hash) == level % 11 && hash.meets_difficulty(difficulty)
            })?;
        current.level = CONSENSUS.compute_level(&current.hash);
        headers.push(current);
    }
    let segment = encode(&Segment::encode(&headers[0], &headers[1..]));
    Some([&HONEST.proof().encode_file()[..FILE_PREFIX_LENGTH], &segment].concat())
}

pub fn check_opening(bytes: &[u8]) {
    let Ok((request, opening)) = decode::<(OpeningRequest, Opening)>(bytes) else { return };
    let tip = HONEST.proof().tip();
    let verify_opening = |opening: &Opening| opening.verify(&CONSENSUS, &tip.header, tip.hash, &request);
    let Ok(verified) = verify_opening(&opening) else { return };
    let expected = verify_opening(&Opening::build(&**HONEST.view(), &request).unwrap()).unwrap();
    assert_eq!((&verified.blocks, &verified.prefix_roots), (&expected.blocks, &expected.prefix_roots));
    verified.check_suffix(HONEST.proof()).unwrap();
}

pub fn check_ancestry(bytes: &[u8]) {
    let Ok((rival_index, ancestry)) = decode::<(usize, AncestryProof)>(bytes) else { return };
    let stored_tip = RIVALS[rival_index % RIVALS.len()].proof().tip();
    if let Ok(is_ancestor) = ancestry.verify(&CONSENSUS, HONEST.proof(), stored_tip) {
        assert_eq!(is_ancestor, is_honest_block(stored_tip));
    }
}

/// The segment decodes or is refused, and a verified window tells the truth about each stored chain.
pub fn check_update(bytes: &[u8]) {
    let Ok(mut update) = decode::<Update>(bytes) else { return };
    update.restore_interlink(HONEST.proof());
    let Update { segment, ancestry, later_hashes } = update;
    assert!(segment.decode(&CONSENSUS).iter().all(|headers| headers.len() == segment.header_count as usize));
    let Some(ancestry) = ancestry else { return };
    for rival in &*RIVALS {
        let rounded_height = Update::round_height(&CONSENSUS, rival.tip().height);
        let result =
            ancestry.verify_window(&CONSENSUS, HONEST.proof(), rival.proof(), rounded_height, &later_hashes);
        assert!(result.iter().all(|is_ancestor| *is_ancestor == is_honest_block(rival.proof().tip())));
    }
}

fn is_honest_block(block: &ProofHeader) -> bool {
    HONEST.view().read_record(block.header.height).unwrap().hash == block.hash
}

pub fn check_inclusion(bytes: &[u8]) {
    let Ok((id, inclusion)) = decode::<(Hash, InclusionProof)>(bytes) else { return };
    if let Ok(block) = inclusion.verify(&CONSENSUS, HONEST.proof(), &id) {
        assert_eq!(HONEST.view().find_transaction(&id), Ok(Some(block.height)));
        assert_eq!(HONEST.view().read_record(block.height).unwrap().to_reference(), block);
    }
}
