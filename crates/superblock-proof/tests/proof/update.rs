use superblock_chain::{ChainView, Hash, Header, MemoryChain};
use superblock_proof::{HeaderPool, MAXIMUM_UPDATE_LENGTH, Proof, ProofError, ProofWalk, Update};

use crate::fixture::{
    append_shared_block, build_proof, build_prover, create_chain, extend_chain, fork_chain, mutate_value,
};

fn verify_update(
    chain: &MemoryChain,
    proof: &Proof,
    update: &Update,
    stored: &Proof,
) -> Result<bool, ProofError> {
    let rounded_height = Update::round_height(chain.consensus(), stored.tip().header.height);
    let ancestry = update.ancestry.as_ref().ok_or(ProofError::Encoding("no ancestry".to_owned()))?;
    ancestry.verify_window(chain.consensus(), proof, stored, rounded_height, &update.later_hashes)
}

#[test]
fn one_update_serves_every_stored_tip_of_its_window() {
    for (k, window_length) in [(1, 1), (5, 4), (16, 16), (40, 16)] {
        let chain = extend_chain(create_chain(2, k), 130, 1);
        let (consensus, prover) = (chain.consensus(), build_prover(&chain));
        for height in window_length..=130 {
            let rounded_height = Update::round_height(consensus, height);
            assert_eq!(rounded_height, height / window_length * window_length);
            let update = Update::build(&prover, rounded_height).unwrap();
            let headers = update.segment.decode(consensus).unwrap();
            assert_eq!(
                headers,
                prover.proof().get_headers_after(consensus.get_stable_height(rounded_height))
            );
            let orphan = extend_chain(fork_chain(&chain, height - 1), 1, 2);
            let results = [fork_chain(&chain, height), orphan]
                .map(|stored| verify_update(&chain, prover.proof(), &update, &build_proof(&stored)).ok());
            let is_covered = height < consensus.get_stable_height(130);
            assert_eq!(
                results,
                [true, false].map(|result| is_covered.then_some(result)),
                "k {k}, height {height}"
            );
        }
    }
}

#[test]
fn an_incremental_update_completes_the_proof_of_any_client_whose_checksum_matches() {
    let mut match_count = 0;
    for (m, k) in [(1, 1), (2, 5), (2, 16), (3, 18), (6, 8)] {
        let chain = extend_chain(create_chain(m, k), 300, 1);
        let (consensus, prover) = (chain.consensus(), build_prover(&chain));
        for (fork_height, branch_length) in
            (1..295).flat_map(|height| [0, 1, 6].map(|length| (height, length)))
        {
            let stored = build_proof(&extend_chain(fork_chain(&chain, fork_height), branch_length, 2));
            let rounded_height = Update::round_height(consensus, fork_height + branch_length);
            let checksum = Update::find_checksum(consensus, &stored, rounded_height);
            let mut update = Update::build_for_checksum(&prover, rounded_height, checksum).unwrap();
            if checksum.is_none() || rounded_height > fork_height {
                assert_eq!(update, Update::build(&prover, rounded_height).unwrap());
                continue;
            }
            assert!(update.segment.interlink.is_empty());
            update.restore_interlink(&stored);
            let headers = update.segment.decode(consensus).unwrap();
            assert_eq!(headers, prover.proof().get_headers_after(rounded_height));
            let mut walk = ProofWalk::new(consensus, prover.tip().hash);
            walk.accept_headers(consensus, 0, &headers).unwrap();
            walk.extend_from_pool(consensus, &HeaderPool::new(Some(stored))).unwrap();
            assert_eq!(walk.to_proof().as_ref(), Ok(prover.proof()), "m {m}, k {k}, height {fork_height}");
            match_count += 1;
        }
    }
    assert!(match_count > 2000, "{match_count}");
}

#[test]
fn every_mutation_of_a_window_is_rejected() {
    let chain = extend_chain(create_chain(2, 8), 100, 1);
    let (prover, stored) = (build_prover(&chain), build_proof(&fork_chain(&chain, 43)));
    let update = Update::build(&prover, 40).unwrap();
    for (ancestry, later_hashes) in mutate_value(&(update.ancestry.clone(), update.later_hashes.clone())) {
        let changed = Update { ancestry, later_hashes, ..update.clone() };
        assert!(verify_update(&chain, prover.proof(), &changed, &stored).is_err());
    }
    let ancestry = update.ancestry.unwrap();
    for rounded_height in [0, 32, 39, 41, 44, u64::MAX] {
        let result = ancestry.verify_window(
            chain.consensus(),
            prover.proof(),
            &stored,
            rounded_height,
            &update.later_hashes,
        );
        assert!(result.is_err(), "{rounded_height}");
    }
}

/// The forger copies the stored blocks from `first_height` on into a chain with another past.
#[test]
fn stored_blocks_on_another_history_are_rejected() {
    for first_height in 40..=43 {
        let mut stored = extend_chain(create_chain(2, 8), first_height - 1, 2);
        let mut forgery = extend_chain(create_chain(2, 8), first_height - 1, 1);
        for _ in first_height..=43 {
            append_shared_block(&mut stored, &mut forgery);
        }
        let (forgery, stored) = (extend_chain(forgery, 50, 1), build_proof(&stored));
        let prover = build_prover(&forgery);
        let result = verify_update(&forgery, prover.proof(), &Update::build(&prover, 40).unwrap(), &stored);
        assert_eq!(result, Err(ProofError::WrongHistory { hash: stored.tip().hash }));
    }
}

#[test]
fn a_new_client_gets_the_whole_proof_or_the_newest_headers_that_fit() {
    for (m, is_complete) in [(15, true), (64, false)] {
        let chain = extend_chain(create_chain(m, 32), 20_000, 1);
        let prover = build_prover(&chain);
        let update = Update::build(&prover, 0).unwrap();
        let (headers, expected) =
            (update.segment.decode(chain.consensus()).unwrap(), &prover.proof().headers()[1..]);
        assert!(expected.ends_with(&headers) && update.ancestry.is_none());
        assert_eq!(headers.len() == expected.len(), is_complete);
        let length = postcard::to_stdvec(&update).unwrap().len() as u32;
        assert!(
            length <= MAXIMUM_UPDATE_LENGTH && (is_complete || length > MAXIMUM_UPDATE_LENGTH - 200),
            "{length}"
        );
    }
}

/// The window's first block and its history are the stored ones, and so is the block at height 43.
#[test]
fn a_stored_tip_after_a_fork_within_the_window_is_rejected() {
    let base = extend_chain(create_chain(2, 8), 41, 0);
    let [mut stored, mut forgery] = [1, 2].map(|seed| extend_chain(base.clone(), 1, seed));
    append_shared_block(&mut stored, &mut forgery);
    let (prover, stored) = (build_prover(&extend_chain(forgery, 50, 1)), build_proof(&stored));
    let result = verify_update(&base, prover.proof(), &Update::build(&prover, 40).unwrap(), &stored);
    assert_eq!(result, Err(ProofError::WrongHistory { hash: stored.tip().hash }));
}

/// The window would otherwise be compared with stored headers at other heights, and show a reorg.
#[test]
fn a_window_outside_the_contiguous_stored_headers_is_rejected() {
    let chain = extend_chain(create_chain(1, 8), 100, 1);
    let (prover, stored) = (build_prover(&chain), build_proof(&fork_chain(&chain, 43)));
    let last_omitted_height = (1..43).rfind(|height| stored.find_header(*height).is_none()).unwrap();
    let ancestry = Update::build(&prover, 40).unwrap().ancestry.unwrap();
    for rounded_height in (0..=last_omitted_height).chain([44]) {
        let result = ancestry.verify_window(
            chain.consensus(),
            prover.proof(),
            &stored,
            rounded_height,
            &[Hash::ZERO; 43],
        );
        assert_eq!(result, Err(ProofError::WrongInclusion { height: 43 }), "{rounded_height}");
    }
}

/// Invalid fields give each integer its longest encoding. Each level has a full window, and the
/// blocks of level 0 make each header encode a gap.
#[test]
fn an_update_with_the_longest_header_encodings_fits_the_limit() {
    let mut chain = create_chain(64, 1);
    let consensus = chain.consensus().clone();
    for level in (1..12).rev().flat_map(|level| [level, 0].repeat(192)) {
        let mut template = chain.state().build_template(1 << 63, Hash::ZERO);
        let work = u128::MAX - u128::from(template.header.height);
        template.header = Header { work, parent_timestamp: 0, ..template.header };
        template.find_nonce(1 << 63..u64::MAX, |hash| consensus.compute_level(hash) == level);
        chain.append_unchecked(&template, Vec::new());
    }
    let update = Update::build(&build_prover(&chain), 0).unwrap();
    let length = postcard::to_stdvec(&update).unwrap().len() as u32;
    assert!((MAXIMUM_UPDATE_LENGTH / 2..=MAXIMUM_UPDATE_LENGTH).contains(&length), "{length}");
}
