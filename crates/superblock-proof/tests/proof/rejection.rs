//! A tip has one valid proof, and an invalid chain's proof is rejected.

use superblock_chain::{
    BlockTemplate, ChainState, ChainView, Hash, MemoryChain, ValidationError, interlink::Witness,
};
use superblock_proof::{HeaderPool, MAXIMUM_FILE_BYTES, Proof, ProofError, ProofHeader, ProofWalk, Segment};

use crate::fixture::{
    append_block, append_levels, build_proof, create_chain, extend_chain, fork_chain, mutate_bytes,
};

fn create_long_chain() -> MemoryChain {
    extend_chain(create_chain(3, 5), 2000, 1)
}

/// Sends `headers`, which start with genesis, through the encoding as the proof of the chain's tip.
fn verify_headers(chain: &MemoryChain, headers: &[ProofHeader]) -> Result<Proof, ProofError> {
    let consensus = chain.consensus();
    let decoded = Segment::encode(&headers[0], &headers[1..]).decode(consensus)?;
    let mut walk = ProofWalk::new(consensus, chain.state().tip().hash);
    walk.accept_headers(consensus, 0, &decoded)?;
    walk.to_proof()
}

fn verify_chain(chain: &MemoryChain) -> Result<Proof, ProofError> {
    Proof::verify_file(chain.consensus(), &build_proof(chain).encode_file())
}

#[test]
fn omission_duplication_reordering_and_truncation_are_rejected() {
    let chain = create_long_chain();
    let proof = build_proof(&chain);
    assert_eq!(verify_headers(&chain, proof.headers()).as_ref(), Ok(&proof));
    let changes: [fn(&mut Vec<ProofHeader>, usize); 5] = [
        |headers, index| drop(headers.remove(index)),
        |headers, index| headers.insert(index, headers[index].clone()),
        |headers, index| headers.swap(index - 1, index),
        |headers, index| headers.truncate(index),
        |headers, index| drop(headers.drain(..index)),
    ];
    for (change_index, change) in changes.iter().enumerate() {
        for index in 1..proof.headers().len() {
            let mut headers = proof.headers().to_vec();
            change(&mut headers, index);
            let error = verify_headers(&chain, &headers).unwrap_err();
            assert!(
                matches!(error, ProofError::UnexpectedHeader { .. } | ProofError::Truncated { .. }),
                "change {change_index} at index {index}: {error}"
            );
        }
    }
}

/// Moving the omitted header into its successor's witness preserves every hash, so only the tag
/// reveals it.
#[test]
fn an_omission_hidden_in_the_witness_is_rejected() {
    let chain = create_long_chain();
    let proof = build_proof(&chain);
    let mut hidden_count = 0;
    for index in 1..proof.headers().len() - 1 {
        let mut headers = proof.headers().to_vec();
        let omitted = headers.remove(index);
        headers[index] = headers[index].skip_below(omitted.level + 1);
        let error = verify_headers(&chain, &headers).unwrap_err();
        if headers[index - 1].level > omitted.level && headers[index].level >= omitted.level {
            assert!(matches!(error, ProofError::Omission { .. }), "{error}");
            hidden_count += 1;
        }
    }
    assert!(hidden_count > 5);
}

/// Padding with real blocks preserves every hash.
#[test]
fn a_real_block_outside_the_windows_is_rejected() {
    let chain = create_long_chain();
    let proof = build_proof(&chain);
    let mut padded_count = 0;
    for older_height in (1900..2000).step_by(7) {
        let older = build_proof(&fork_chain(&chain, older_height));
        let mut headers = older.headers().to_vec();
        let newer = (older_height + 1..=2000).map(|height| build_proof(&fork_chain(&chain, height)));
        headers.extend(newer.map(|proof| proof.tip().clone()));
        if headers.len() > proof.headers().len() {
            let error = verify_headers(&chain, &headers).unwrap_err();
            assert!(matches!(error, ProofError::UnexpectedHeader { .. }), "{error}");
            padded_count += 1;
        }
    }
    assert!(padded_count > 10);
}

#[test]
fn every_field_mutation_is_rejected() {
    let chain = create_long_chain();
    let proof = build_proof(&chain);
    let changes: [fn(&mut ProofHeader); 7] = [
        |changed| changed.header.height += 1,
        |changed| changed.header.timestamp += 1,
        |changed| changed.header.parent_timestamp += 1,
        |changed| changed.header.work += 1,
        |changed| changed.header.nonce += 1,
        |changed| changed.witness.hash.0[31] ^= 1,
        |changed| changed.witness.tag ^= 1,
    ];
    for (change_index, change) in changes.iter().enumerate() {
        for index in 1..proof.headers().len() {
            let mut headers = proof.headers().to_vec();
            change(&mut headers[index]);
            // A child's height and work are not encoded, so changing them can leave the bytes equal.
            let is_encoded = Segment::encode(&headers[0], &headers[1..])
                != Segment::encode(&headers[0], &proof.headers()[1..]);
            assert!(is_encoded || headers[index].witness.tag == 0);
            assert_eq!(verify_headers(&chain, &headers).is_err(), is_encoded, "{change_index} at {index}");
        }
    }
}

#[test]
fn a_proof_that_mixes_two_forks_is_rejected() {
    let chain = create_long_chain();
    let proof = build_proof(&chain);
    let other = build_proof(&extend_chain(fork_chain(&chain, 1000), 1000, 2));
    for height in proof.get_headers_after(1100).iter().map(|header| header.header.height - 1) {
        let older = other.headers().iter().filter(|header| header.header.height <= height);
        let headers: Vec<_> = older.chain(proof.get_headers_after(height)).cloned().collect();
        let error = verify_headers(&chain, &headers).unwrap_err();
        assert!(matches!(error, ProofError::UnexpectedHeader { .. }), "{error}");
    }
}

/// At this difficulty a changed tip header often solves its puzzle, and is then another valid tip.
#[test]
fn no_byte_mutation_of_a_file_proves_the_same_tip() {
    let chain = extend_chain(create_chain(2, 8), 300, 1);
    let proof = build_proof(&chain);
    let bytes = proof.encode_file();
    for changed in mutate_bytes(&bytes).chain([[&bytes[..], &[0]].concat()]) {
        if let Ok(other) = Proof::verify_file(chain.consensus(), &changed) {
            assert_ne!(other.tip().hash, proof.tip().hash);
            assert_eq!(other.encode_file(), changed);
        }
    }
}

#[test]
fn file_errors_name_their_cause() {
    let chain = extend_chain(create_chain(2, 3), 20, 1);
    let bytes = build_proof(&chain).encode_file();
    let get_error = |bytes: &[u8]| Proof::verify_file(chain.consensus(), bytes).unwrap_err();
    assert_eq!(get_error(b"<html>"), ProofError::NotAProofFile);
    assert_eq!(get_error(b"SBPF\x02"), ProofError::UnsupportedVersion { version: 2, supported_version: 1 });
    assert!(matches!(
        get_error(&build_proof(&create_chain(2, 4)).encode_file()),
        ProofError::WrongNetwork { .. }
    ));
    for (byte_count, cause) in [(MAXIMUM_FILE_BYTES, "not canonical"), (MAXIMUM_FILE_BYTES + 1, "exceeds")] {
        let mut padded = bytes.clone();
        padded.resize(byte_count, 0);
        assert!(get_error(&padded).to_string().contains(cause));
    }
}

#[test]
fn a_malformed_segment_is_rejected() {
    let chain = append_levels(create_chain(2, 3), 1, |level| level == 4);
    let chain = append_levels(chain, 3, |level| level == 2);
    let proof = build_proof(&chain);
    let segment = Segment::encode(&proof.headers()[2], &proof.headers()[3..]);
    assert_eq!(segment.decode(chain.consensus()).unwrap(), proof.headers()[3..]);
    let changes: [fn(&mut Segment); 5] = [
        |segment| segment.header_count = u32::MAX,
        |segment| segment.header_count -= 1,
        |segment| segment.body.push(0),
        |segment| segment.interlink.reverse(),
        |segment| segment.interlink.insert(0, segment.interlink[0]),
    ];
    for change in changes {
        let mut changed = segment.clone();
        change(&mut changed);
        assert!(matches!(changed.decode(chain.consensus()), Err(ProofError::Encoding(_))));
    }
}

/// Returns a chain with a changed block of level 9 that is `depth` deep and in the proof.
fn forge_chain(depth: u64, change: impl FnOnce(&mut BlockTemplate, &ChainState)) -> MemoryChain {
    let mut chain = append_levels(create_chain(2, 3), 100, |level| level < 9);
    append_block(&mut chain, change, |level, _| level == 9);
    append_levels(chain, depth, |level| level < 9)
}

#[test]
fn an_unsolved_puzzle_in_the_proof_is_rejected() {
    for depth in 0..6 {
        let mut chain = create_long_chain();
        append_block(&mut chain, |_, _| (), |_, is_solved| !is_solved);
        let chain = extend_chain(chain, depth, 0);
        let error = verify_chain(&chain).unwrap_err();
        assert!(
            matches!(error, ProofError::Invalid(ValidationError::Puzzle { height: 2001, .. })),
            "{error}"
        );

        let mut pool = HeaderPool::default();
        pool.insert_headers(build_proof(&chain).headers());
        let mut walk = ProofWalk::new(chain.consensus(), chain.state().tip().hash);
        assert_eq!(walk.extend_from_pool(chain.consensus(), &pool), Err(error));
    }
}

#[test]
fn infeasible_work_between_proof_headers_is_rejected() {
    assert!(verify_chain(&forge_chain(200, |_, _| ())).is_ok());
    let error = verify_chain(&forge_chain(200, |template, _| template.header.work = 1)).unwrap_err();
    assert!(matches!(error, ProofError::Invalid(ValidationError::InfeasibleWork { .. })), "{error}");
}

/// Solves the puzzle of `tip` and returns the error of walking from it into the proof of `chain`.
fn verify_forged_tip(chain: &MemoryChain, mut tip: ProofHeader) -> ProofError {
    let consensus = chain.consensus();
    let root = tip.witness.absorb(tip.interlink.iter()).hash;
    let mut template = BlockTemplate {
        header: tip.header,
        payload_root: Hash::ZERO,
        content_hash: root,
        interlink_root: root,
    };
    tip.hash = template.find_nonce(0..u64::MAX, |hash| consensus.compute_level(hash) == 5).unwrap();
    (tip.header, tip.level) = (template.header, 5);
    let mut walk = ProofWalk::new(consensus, tip.hash);
    walk.accept_headers(consensus, 0, &[tip]).unwrap();
    let mut pool = HeaderPool::default();
    pool.insert_headers(build_proof(chain).headers());
    walk.extend_from_pool(consensus, &pool).unwrap_err()
}

#[test]
fn an_interlink_that_drops_a_superblock_is_rejected() {
    let chain = append_levels(create_chain(2, 3), 1, |level| level == 6);
    let chain = append_levels(chain, 2, |level| level == 2);
    let proof = build_proof(&chain);
    let mut segment = Segment::encode(&proof.headers()[2], &proof.headers()[3..]);
    segment.interlink.pop();
    let tip = segment.decode(chain.consensus()).unwrap().remove(0);
    assert_eq!(verify_forged_tip(&chain, tip), ProofError::InconsistentInterlink { height: 3 });
}

/// Tag 0 states that no block is omitted, which makes the comparison exact.
#[test]
fn tag_0_across_a_height_gap_is_rejected() {
    let chain = extend_chain(create_chain(2, 3), 3, 0);
    let mut tip = build_proof(&chain).tip().clone();
    tip.witness = Witness::new(Hash::ZERO);
    tip.header.height += 1;
    tip.header.parent_timestamp += 60;
    tip.header.timestamp += 60;
    tip.header.work += 1000;
    assert_eq!(verify_forged_tip(&chain, tip), ProofError::InconsistentInterlink { height: 4 });
}
