use superblock_chain::{
    Hash, Transaction, ValidationError,
    payload::{
        MAXIMUM_TRANSACTION_BYTES, MAXIMUM_TRANSACTION_COUNT, build_path, check_payload, compute_path_root,
        compute_root,
    },
};

fn create_transactions(count: usize) -> Vec<Transaction> {
    (0..count).map(|index| Transaction(index.to_be_bytes().to_vec())).collect()
}

#[test]
fn each_path_leads_to_the_root_only_from_its_transaction() {
    for count in 1..20 {
        let transactions = create_transactions(count);
        let root = compute_root(&transactions);
        for id in transactions.iter().map(Transaction::compute_id) {
            let path = build_path(&transactions, &id).unwrap();
            assert_eq!(compute_path_root(&id, &path), root);
            assert_ne!(compute_path_root(&Hash::ZERO, &path), root);
        }
        assert_eq!(build_path(&transactions, &Hash::ZERO), None);
    }
}

#[test]
fn a_changed_transaction_list_is_rejected() {
    let transactions = create_transactions(3);
    let root = compute_root(&transactions);
    assert_eq!(check_payload(&transactions, root), Ok(()));
    for indexes in [&[][..], &[0, 1], &[1, 0, 2], &[0, 1, 2, 2]] {
        let changed: Vec<_> = indexes.iter().map(|index| transactions[*index].clone()).collect();
        assert!(matches!(check_payload(&changed, root), Err(ValidationError::WrongPayload { .. })));
    }
}

#[test]
fn size_limits_are_exact() {
    let check_sizes = |sizes: &[usize]| {
        let transactions: Vec<_> = sizes.iter().map(|size| Transaction(vec![1; *size])).collect();
        check_payload(&transactions, compute_root(&transactions))
    };
    let full_payload = [MAXIMUM_TRANSACTION_BYTES; 16];
    assert_eq!(check_sizes(&full_payload), Ok(()));
    assert_eq!(check_sizes(&[1; MAXIMUM_TRANSACTION_COUNT]), Ok(()));
    for size in [0, MAXIMUM_TRANSACTION_BYTES + 1] {
        assert!(matches!(check_sizes(&[size]), Err(ValidationError::TransactionSize { .. })));
    }
    for sizes in [[&full_payload[..], &[1]].concat(), vec![1; MAXIMUM_TRANSACTION_COUNT + 1]] {
        assert!(matches!(check_sizes(&sizes), Err(ValidationError::PayloadSize { .. })));
    }
}

#[test]
fn a_tree_node_does_not_pass_as_a_transaction_id() {
    for count in 0..3 {
        let root = compute_root(&create_transactions(count));
        assert_ne!(compute_path_root(&root, &[]), root);
    }
}

#[test]
fn a_tree_counts_the_memory_of_each_row() {
    let tree = superblock_chain::payload::PayloadTree::new(&create_transactions(5));
    assert_eq!(tree.count_bytes(), 4 * size_of::<Vec<Hash>>() + (5 + 3 + 2 + 1) * size_of::<Hash>());
}

#[test]
fn a_view_gives_the_link_and_the_payload_tree_of_each_block() {
    use superblock_chain::{ChainView, Consensus, MemoryChain, Parameters};
    let mut chain = MemoryChain::new(Consensus::new(Parameters::default()).unwrap());
    for height in 1..20 {
        let transactions = create_transactions(height as usize);
        let id = transactions[transactions.len() - 1].compute_id();
        chain.mine_block(Parameters::default().genesis_timestamp + 60 * height, transactions);
        let (record, tree) = (chain.read_record(height).unwrap(), chain.read_payload_tree(height).unwrap());
        assert_eq!(chain.read_link(height), Ok((record.hash, record.higher_level_height)));
        assert_eq!(compute_path_root(&id, &tree.build_path(&id).unwrap()), record.payload_root);
    }
}
