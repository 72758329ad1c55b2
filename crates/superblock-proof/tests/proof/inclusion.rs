use superblock_chain::{ChainView, Hash, MemoryChain, Transaction, ValidationError, payload};
use superblock_proof::{AncestryProof, BlockLocation, InclusionProof, ProofError};

use crate::fixture::{
    append_shared_block, build_proof, create_chain, create_transaction, extend_chain, fork_chain,
    mutate_value,
};

const STABLE_HEIGHT: u64 = 95;

fn create_adopted_chain() -> MemoryChain {
    extend_chain(create_chain(2, 5), 100, 1)
}

fn build_inclusion(chain: &MemoryChain, id: &Hash, stable_height: u64) -> InclusionProof {
    InclusionProof::build(chain, id, stable_height).unwrap().unwrap()
}

#[test]
fn a_transaction_is_proven_at_every_depth() {
    let mut chain = create_chain(2, 5);
    for tip_height in 1..70 {
        chain = extend_chain(chain, 1, 1);
        let (consensus, proof) = (chain.consensus(), build_proof(&chain));
        // The answering node may be ahead of the client.
        let node_chain = extend_chain(chain.clone(), tip_height % 3, 2);
        for height in 1..=tip_height {
            let id = create_transaction(height, 1).compute_id();
            let inclusion = build_inclusion(&node_chain, &id, consensus.get_stable_height(tip_height));
            let expected = chain.read_record(height).unwrap().to_reference();
            assert_eq!(inclusion.verify(consensus, &proof, &id), Ok(expected));
        }
    }
    assert_eq!(InclusionProof::build(&chain, &Hash::ZERO, 10), Ok(None));
}

#[test]
fn every_inclusion_mutation_is_rejected() {
    let chain = create_adopted_chain();
    let proof = build_proof(&chain);
    for height in [1, 64, 94, 95, 100] {
        let id = create_transaction(height, 1).compute_id();
        let inclusion = build_inclusion(&chain, &id, STABLE_HEIGHT);
        let result = inclusion.verify(chain.consensus(), &proof, &Hash::ZERO);
        assert_eq!(result, Err(ProofError::WrongInclusion { height }));
        for changed in mutate_value(&inclusion) {
            assert!(changed.verify(chain.consensus(), &proof, &id).is_err());
        }
    }
}

#[test]
fn an_orphaned_transaction_is_rejected() {
    let chain = create_adopted_chain();
    let orphan = extend_chain(fork_chain(&chain, 50), 50, 2);
    for height in 51..=100 {
        let id = create_transaction(height, 2).compute_id();
        let inclusion = build_inclusion(&orphan, &id, STABLE_HEIGHT);
        let expected_error = match height {
            STABLE_HEIGHT.. => ProofError::WrongInclusion { height },
            _ => ProofError::WrongHistory { hash: chain.read_record(STABLE_HEIGHT).unwrap().hash },
        };
        assert_eq!(inclusion.verify(chain.consensus(), &build_proof(&chain), &id), Err(expected_error));
    }
}

#[test]
fn a_history_above_the_block_k_deep_is_rejected() {
    let chain = create_adopted_chain();
    let id = create_transaction(10, 1).compute_id();
    let result =
        build_inclusion(&chain, &id, STABLE_HEIGHT + 1).verify(chain.consensus(), &build_proof(&chain), &id);
    assert_eq!(result, Err(ProofError::WrongInclusion { height: 10 }));
}

#[test]
fn an_included_block_needs_proof_of_work() {
    let mut chain = create_adopted_chain();
    let transactions = vec![Transaction(vec![1])];
    let id = transactions[0].compute_id();
    let timestamp = chain.state().tip().header.timestamp + 60;
    let mut template = chain.state().build_template(timestamp, payload::compute_root(&transactions));
    template.find_nonce(0..u64::MAX, |hash| !hash.meets_difficulty(2));
    chain.append_unchecked(&template, transactions);
    let chain = extend_chain(chain, 99, 2);
    let result = build_inclusion(&chain, &id, 195).verify(chain.consensus(), &build_proof(&chain), &id);
    assert!(matches!(result, Err(ProofError::Invalid(ValidationError::Puzzle { height: 101, .. }))));
}

#[test]
fn ancestry_distinguishes_extension_from_reorg() {
    let chain = create_adopted_chain();
    let (consensus, proof) = (chain.consensus(), build_proof(&chain));
    for height in 1..STABLE_HEIGHT {
        let ancestry = AncestryProof::build(&chain, height).unwrap().unwrap();
        let stored = build_proof(&fork_chain(&chain, height));
        let orphan = build_proof(&extend_chain(fork_chain(&chain, height - 1), 1, 2));
        assert_eq!(ancestry.verify(consensus, &proof, stored.tip()), Ok(true));
        assert_eq!(ancestry.verify(consensus, &proof, orphan.tip()), Ok(false));
    }
    assert_eq!(AncestryProof::build(&chain, STABLE_HEIGHT), Ok(None));
}

#[test]
fn every_ancestry_mutation_is_rejected() {
    let chain = create_adopted_chain();
    let (proof, stored) = (build_proof(&chain), build_proof(&fork_chain(&chain, 41)));
    for changed in mutate_value(&AncestryProof::build(&chain, 41).unwrap().unwrap()) {
        assert!(changed.verify(chain.consensus(), &proof, stored.tip()).is_err());
    }
}

/// No leaf is opened at or above the root block, so such a path would show nothing.
#[test]
fn a_stored_tip_at_the_root_height_is_rejected() {
    let chain = create_adopted_chain();
    let ancestry = AncestryProof::build(&chain, 41).unwrap().unwrap();
    let stored = build_proof(&fork_chain(&chain, STABLE_HEIGHT));
    let result = ancestry.verify(chain.consensus(), &build_proof(&chain), stored.tip());
    assert_eq!(result, Err(ProofError::WrongInclusion { height: STABLE_HEIGHT }));
}

#[test]
fn a_stored_tip_copied_onto_another_history_is_rejected() {
    let [mut forgery, mut stored_tip_chain] = [1, 2].map(|seed| extend_chain(create_chain(2, 5), 40, seed));
    append_shared_block(&mut stored_tip_chain, &mut forgery);
    let forgery = extend_chain(forgery, 50, 1);
    let ancestry = AncestryProof::build(&forgery, 41).unwrap().unwrap();
    let stored = build_proof(&stored_tip_chain);
    let result = ancestry.verify(forgery.consensus(), &build_proof(&forgery), stored.tip());
    assert_eq!(result, Err(ProofError::WrongHistory { hash: stored.tip().hash }));
}

#[test]
fn a_node_below_the_clients_stable_height_proves_against_its_own_tip() {
    let chain = create_adopted_chain();
    let id = create_transaction(10, 1).compute_id();
    let inclusion = build_inclusion(&fork_chain(&chain, STABLE_HEIGHT - 1), &id, STABLE_HEIGHT);
    let expected_block = chain.read_record(10).unwrap().to_reference();
    assert_eq!(inclusion.verify(chain.consensus(), &build_proof(&chain), &id), Ok(expected_block));
}

/// At `u64::MAX` the range of leaves is empty.
#[test]
fn an_included_block_must_be_below_the_root_block() {
    let chain = create_adopted_chain();
    let id = create_transaction(10, 1).compute_id();
    for height in [STABLE_HEIGHT, STABLE_HEIGHT + 1, u64::MAX] {
        let mut inclusion = build_inclusion(&chain, &id, STABLE_HEIGHT);
        let BlockLocation::History { block, .. } = &mut inclusion.location else { panic!("{inclusion:?}") };
        block.header.height = height;
        let result = inclusion.verify(chain.consensus(), &build_proof(&chain), &id);
        assert_eq!(result, Err(ProofError::WrongInclusion { height }));
    }
}
