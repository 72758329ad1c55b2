use std::{
    collections::{BTreeMap, HashSet},
    net::IpAddr,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use superblock_chain::{
    BlockRecord, Consensus, MemoryChain, Parameters, history::NodePosition,
    payload::MAXIMUM_TRANSACTION_BYTES,
};
use superblock_store::DirectoryLock;
use superblock_wire::PublicKey;

use super::{source::SHARED_BYTE_LIMIT, *};

const FLOOD: Origin = create_wallet([20, 0, 0, 1]);
const HONEST: Origin = create_wallet([21, 0, 0, 1]);

const fn create_wallet(octets: [u8; 4]) -> Origin {
    Origin::Wallet(IpAddr::V4(std::net::Ipv4Addr::from_octets(octets)))
}

fn create_transaction(index: u64, byte_count: usize) -> Transaction {
    Transaction(index.to_le_bytes().repeat(byte_count / size_of::<u64>()))
}

/// A locked data directory.
struct TestDirectory {
    directory: tempfile::TempDir,
    lock: DirectoryLock,
    genesis_hash: Hash,
}

impl TestDirectory {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { lock: DirectoryLock::acquire(directory.path()).unwrap(), directory, genesis_hash: Hash::ZERO }
    }

    fn path(&self) -> &std::path::Path {
        self.directory.path()
    }

    fn to_pool_directory(&self) -> format::PoolDirectory {
        format::PoolDirectory { directory: self.lock.to_directory(), genesis_hash: self.genesis_hash }
    }

    fn create_pool_file(&self) -> PoolFile {
        PoolFile::new(self.lock.to_directory(), self.genesis_hash)
    }
}

struct Fixture {
    pool: TransactionPool,
    chain: Arc<MemoryChain>,
    next_index: u64,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let chain = Arc::new(MemoryChain::new(Consensus::new(Parameters::default()).unwrap()));
        Self {
            pool: TransactionPool::new(&NodeMetrics::default(), seed << 32),
            chain,
            next_index: seed << 32,
        }
    }

    fn insert(
        &self,
        transaction: Transaction,
        origin: Origin,
        class: RankClass,
    ) -> Result<Hash, SubmitError> {
        self.pool.insert(transaction, origin, class, || self.chain.clone())
    }

    fn send(&mut self, origin: Origin, byte_count: usize) -> Result<Hash, SubmitError> {
        self.next_index += 1;
        self.insert(create_transaction(self.next_index, byte_count), origin, RankClass::default())
    }

    /// Returns the accepted ids and the first refusal.
    fn send_until_refused(&mut self, origin: Origin, byte_count: usize) -> (Vec<Hash>, SubmitError) {
        let mut ids = Vec::new();
        let error = (0..200_000).find_map(|_| self.send(origin, byte_count).map(|id| ids.push(id)).err());
        (ids, error.expect("the pool is bounded"))
    }

    fn mine_block(&mut self) -> HashSet<Hash> {
        let transactions = self.pool.select_payload(&*self.chain).unwrap();
        let ids = transactions.iter().map(Transaction::compute_id).collect();
        Arc::make_mut(&mut self.chain).mine_block(0, transactions);
        self.pool.remove_mined(&*self.chain, self.chain.tip_height() - 1).unwrap();
        ids
    }

    fn list_announced(&self) -> Vec<(u64, Hash)> {
        self.pool.update_announced_ids();
        self.pool.list_ids(0, usize::MAX)
    }

    fn copy_from(&self, peer: &Self, peer_index: u8) {
        let origin = Origin::OutboundPeer([30, 0, 0, peer_index].into(), PublicKey([peer_index; 32]));
        for (sequence, id) in peer.list_announced() {
            let transaction = peer.pool.read_transactions(&[id]).1.remove(0);
            self.insert(transaction, origin, RankClass::from_sequence(sequence)).ok();
        }
    }
}

#[test]
fn a_flood_displaces_only_its_own_transactions() {
    for origin in [FLOOD, Origin::InboundPeer([20, 0, 0, 1].into())] {
        for byte_count in [8, MAXIMUM_TRANSACTION_BYTES] {
            let mut fixture = Fixture::new(1);
            let mut honest_ids = vec![fixture.send(HONEST, 2048).unwrap()];
            let (flood_ids, error) = fixture.send_until_refused(origin, byte_count);
            assert_eq!(error, SubmitError::PoolFull { byte_limit: SHARED_BYTE_LIMIT });
            honest_ids.extend((0..50).map(|_| fixture.send(HONEST, 2048).unwrap()));
            fixture.send_until_refused(origin, byte_count);
            assert!(fixture.pool.byte_gauge.get() <= SHARED_BYTE_LIMIT as i64);
            assert!(!fixture.pool.contains(flood_ids.last().unwrap()));
            let block = fixture.mine_block();
            assert!(honest_ids.iter().chain(&flood_ids[..8]).all(|id| block.contains(id)));
        }
    }
}

#[test]
fn one_address_can_use_the_whole_pool_and_whole_blocks_without_contention() {
    let mut fixture = Fixture::new(1);
    let (ids, _) = fixture.send_until_refused(HONEST, 256);
    assert!(ids.len() > 13_000, "{}", ids.len());
    for expected in ids.chunks(MAXIMUM_TRANSACTION_COUNT) {
        assert_eq!(fixture.mine_block(), HashSet::from_iter(expected.iter().copied()));
    }
    assert_eq!((fixture.pool.transaction_gauge.get(), fixture.pool.byte_gauge.get()), (0, 0));
}

#[test]
fn the_addresses_of_one_prefix_get_four_shares() {
    let create_addresses: [fn(u16) -> IpAddr; 2] = [
        |index| [20, 0, (index >> 8) as u8, index as u8].into(),
        |index| [0x2001, 0xdb8, index, index, 0, 0, 0, 1].into(),
    ];
    for create_address in create_addresses {
        let mut fixture = Fixture::new(1);
        let send_flood = |fixture: &mut Fixture, indexes: Range<u16>| {
            indexes.filter(|index| fixture.send(Origin::Wallet(create_address(*index)), 8).is_err()).count()
        };
        assert!(send_flood(&mut fixture, 0..10_000) > 0);
        let ids = Vec::from_iter((0..300).map(|_| fixture.send(HONEST, 256).unwrap()));
        assert!(send_flood(&mut fixture, 10_000..20_000) >= 9_999);
        assert!(ids.iter().all(|id| fixture.pool.contains(id)));
        let block = fixture.mine_block();
        let mined_count = ids.iter().filter(|id| block.contains(id)).count();
        assert!(mined_count.abs_diff(MAXIMUM_TRANSACTION_COUNT / 5) <= 2, "{mined_count}");
    }
}

#[test]
fn an_address_is_not_starved_by_a_flood_from_its_own_prefix() {
    let mut fixture = Fixture::new(1);
    fixture.send_until_refused(FLOOD, 256);
    let id = fixture.send(create_wallet([20, 0, 0, 2]), 256).unwrap();
    assert!(fixture.mine_block().contains(&id));
}

#[test]
fn a_transaction_above_its_share_of_a_block_is_still_mined() {
    let mut fixture = Fixture::new(1);
    let id = fixture.send(HONEST, MAXIMUM_TRANSACTION_BYTES).unwrap();
    // 32 other sources leave a share of half of the transaction in each block.
    let is_mined = (0..8).any(|_| {
        (0..32 * 64).for_each(|index| drop(fixture.send(create_wallet([40, index as u8 % 32, 0, 1]), 256)));
        fixture.mine_block().contains(&id)
    });
    assert!(is_mined);
}

#[test]
fn reserved_spaces_neither_shrink_nor_evict() {
    let mut fixture = Fixture::new(1);
    let mut ids = Vec::new();
    for (origin, mebibyte_count) in [(FLOOD, 8), (Origin::Local, 8), (Origin::Recovered, 16)] {
        let (new_ids, error) = fixture.send_until_refused(origin, MAXIMUM_TRANSACTION_BYTES);
        assert_eq!(error, SubmitError::PoolFull { byte_limit: mebibyte_count << 20 });
        assert!(new_ids.len() >= mebibyte_count * 62, "{}", new_ids.len());
        ids.extend(new_ids);
    }
    assert!(ids.iter().all(|id| fixture.pool.contains(id)));

    let directory = TestDirectory::new();
    let (file, restored) = (directory.create_pool_file(), Fixture::new(2));
    file.save_pool(&fixture.pool).unwrap();
    file.restore_pool(&restored.pool).unwrap();
    assert!(ids.iter().all(|id| restored.pool.contains(id)));
}

#[test]
fn a_restored_flood_delays_neither_saved_nor_new_transactions() {
    let (mut fixture, mut restored, directory) = (Fixture::new(1), Fixture::new(2), TestDirectory::new());
    fixture.send_until_refused(FLOOD, 256);
    let saved_id = fixture.send(HONEST, 256).unwrap();
    let file = directory.create_pool_file();
    file.save_pool(&fixture.pool).unwrap();
    file.restore_pool(&restored.pool).unwrap();
    assert_eq!(restored.pool.transaction_gauge.get(), fixture.pool.transaction_gauge.get());
    let new_id = restored.send(HONEST, 256).unwrap();
    assert!(restored.mine_block().is_superset(&[saved_id, new_id].into()));
}

/// The release queued `payment 0` to `payment 99` through its HTTP API, and received SIGTERM.
#[test]
fn the_pool_file_of_release_0_3_0_opens_whole_and_in_order() {
    let (fixture, directory) = (Fixture::new(1), TestDirectory::new());
    let bytes = include_bytes!("../../tests/fixtures/release-0.3.0.transactions");
    std::fs::write(directory.path().join("pool.transactions"), bytes).unwrap();
    directory.create_pool_file().restore_pool(&fixture.pool).unwrap();
    let expected = Vec::from_iter((0..100).map(|index| Transaction(format!("payment {index}").into())));
    assert_eq!(fixture.pool.select_payload(&*fixture.chain), Ok(expected));
}

#[test]
fn resending_a_pooled_or_mined_transaction_is_free_in_a_full_pool() {
    let mut fixture = Fixture::new(1);
    let [mined, pooled] = [0, 1].map(|index| create_transaction(index, 4096));
    fixture.insert(mined.clone(), FLOOD, RankClass::default()).unwrap();
    fixture.mine_block();
    fixture.insert(pooled.clone(), FLOOD, RankClass::default()).unwrap();
    fixture.send_until_refused(FLOOD, 4096);
    let byte_count = fixture.pool.byte_gauge.get();
    for transaction in [mined, pooled] {
        let id = transaction.compute_id();
        assert_eq!(fixture.insert(transaction, FLOOD, RankClass::default()), Ok(id));
        assert_eq!(fixture.pool.byte_gauge.get(), byte_count);
    }
}

#[test]
fn a_flood_that_also_offers_a_transaction_cannot_evict_or_delay_it() {
    for origins in [[FLOOD, HONEST], [HONEST, FLOOD]] {
        let (mut fixture, transaction) = (Fixture::new(1), create_transaction(0, 256));
        for origin in origins {
            let is_flood = source::Source::from(origin) == FLOOD.into();
            let class = RankClass::from_rank(if is_flood { usize::MAX } else { 0 });
            fixture.insert(transaction.clone(), origin, class).unwrap();
        }
        fixture.send_until_refused(FLOOD, 4096);
        assert!(fixture.mine_block().contains(&transaction.compute_id()));
    }
}

#[test]
fn a_block_during_the_search_of_the_chain_keeps_its_transaction_out_of_the_pool() {
    let (fixture, transaction) = (Fixture::new(1), create_transaction(0, 8));
    let mut new_chain = (*fixture.chain).clone();
    new_chain.mine_block(0, vec![transaction.clone()]);
    let old_chain = std::cell::Cell::new(Some(fixture.chain.clone()));
    let load_view = || {
        let old_chain = old_chain.take().inspect(|_| fixture.pool.remove_mined(&new_chain, 0).unwrap());
        old_chain.unwrap_or_else(|| Arc::new(new_chain.clone())) as _
    };
    let id = fixture.pool.insert(transaction, HONEST, RankClass::default(), load_view).unwrap();
    assert!(!fixture.pool.contains(&id));
}

/// Each of `prefix_count` prefixes sends `flood_count` transactions to each node of a tree, whose root mines.
fn assert_payment_overtakes_flood(prefix_count: u8, flood_count: usize) {
    let mut nodes = Vec::from_iter((0..13).map(Fixture::new));
    let copy_toward_miner = |nodes: &[Fixture]| {
        (1..13).rev().for_each(|index| nodes[(index - 1) / 3].copy_from(&nodes[index], index as u8));
    };
    for node in &mut nodes {
        for origin in (0..prefix_count).map(|prefix| create_wallet([20, prefix, 0, 1])) {
            (0..flood_count).for_each(|_| assert!(node.send(origin, 256).is_ok()));
        }
    }
    copy_toward_miner(&nodes);
    let id = nodes[12].send(HONEST, 2048).unwrap();
    copy_toward_miner(&nodes);
    assert!(nodes[0].mine_block().contains(&id));
}

#[test]
fn a_payment_overtakes_a_flood_that_entered_at_every_node_over_two_hops() {
    assert_payment_overtakes_flood(1, 3000);
}

#[test]
fn a_payment_overtakes_a_flood_from_100_prefixes_over_two_hops() {
    assert_payment_overtakes_flood(100, 30);
}

#[test]
fn two_blocks_are_announced_once_per_tip() {
    let mut fixture = Fixture::new(1);
    let (ids, _) = fixture.send_until_refused(FLOOD, MAXIMUM_TRANSACTION_BYTES);
    let (old_sequences, announced_ids): (Vec<_>, Vec<_>) = fixture.list_announced().into_iter().unzip();
    assert_eq!(announced_ids, ids[..32]);
    assert_eq!(fixture.list_announced()[31].0, old_sequences[31]);
    fixture.mine_block();
    let (sequences, announced_ids): (Vec<_>, Vec<_>) = fixture.list_announced().into_iter().unzip();
    assert_eq!(announced_ids, ids[16..48]);
    assert!(sequences[0] > old_sequences[31]);
    assert_eq!(fixture.pool.get_last_sequence(), sequences[31]);
}

#[test]
fn transactions_that_arrive_one_at_a_time_get_the_classes_of_a_whole_ranking() {
    let create_origins: [fn(u8) -> Origin; 3] = [
        |_| Origin::OutboundPeer([30, 0, 0, 1].into(), PublicKey([1; 32])),
        |index| create_wallet([20, index, 0, 1]),
        |_| Origin::Local,
    ];
    for create_origin in create_origins {
        let [incremental, whole] = [true, false].map(|is_incremental| {
            let mut fixture = Fixture::new(1);
            for index in 0..200 {
                fixture.send(create_origin(index), 1024).unwrap();
                if is_incremental {
                    fixture.pool.update_announced_ids();
                }
            }
            let announced = fixture.list_announced().into_iter();
            BTreeMap::from_iter(announced.map(|(sequence, id)| (id, RankClass::from_sequence(sequence))))
        });
        assert_eq!((incremental.len(), incremental), (200, whole));
    }
}

#[test]
fn a_flood_in_small_batches_is_announced_for_two_blocks_and_hides_no_payment() {
    for origin in [FLOOD, Origin::OutboundPeer([30, 0, 0, 1].into(), PublicKey([1; 32]))] {
        let mut fixture = Fixture::new(1);
        for _ in 0..100 {
            (0..50).for_each(|_| assert!(fixture.send(origin, 256).is_ok()));
            fixture.pool.update_announced_ids();
        }
        assert_eq!(fixture.list_announced().len(), 2 * MAXIMUM_TRANSACTION_COUNT);
        for index in 0..1000_u16 {
            let id = fixture.send(create_wallet([40 + (index >> 8) as u8, index as u8, 0, 1]), 256).unwrap();
            let announced = fixture.list_announced();
            let (sequence, last_id) = announced[announced.len() - 1];
            assert_eq!((RankClass::from_sequence(sequence), last_id), (RankClass::default(), id));
            assert!(announced.len() <= 2304, "{} ids", announced.len());
        }
    }
}

#[test]
fn a_flood_is_pushed_up_to_two_blocks_per_tip_and_leaves_payments_pushed() {
    let mut fixture = Fixture::new(1);
    let list_pushed_ids = |fixture: &Fixture, after_sequence| {
        let mut ids = Vec::new();
        fixture.pool.update_announced_ids();
        fixture.pool.visit_announced(after_sequence, |_, announced, transaction| {
            ids.extend(transaction.map(|_| announced.id));
            true
        });
        ids
    };
    let mut pushed_count = 0;
    for prefix in 0..8 {
        let sequence = fixture.pool.get_last_sequence();
        (0..256).for_each(|_| assert!(fixture.send(create_wallet([20, prefix, 0, 1]), 2048).is_ok()));
        pushed_count += list_pushed_ids(&fixture, sequence).len();
    }
    assert_eq!(pushed_count * 2048, 2 * MAXIMUM_PAYLOAD_BYTES);
    let (sequence, id) = (fixture.pool.get_last_sequence(), fixture.send(HONEST, 256).unwrap());
    assert_eq!(list_pushed_ids(&fixture, sequence), [id]);
    fixture.mine_block();
    assert_eq!(list_pushed_ids(&fixture, 0), []);
}

#[test]
fn a_sequence_number_states_its_class_and_that_of_an_older_release_the_first() {
    let mut previous = 0;
    for class in [usize::MAX, 0, 0, 256, 1 << 19, 255].map(RankClass::from_rank) {
        let sequence = class.to_sequence(previous);
        assert!(sequence > std::mem::replace(&mut previous, sequence));
        assert_eq!(RankClass::from_sequence(sequence), class);
    }
    assert!((1..100).all(|sequence| RankClass::from_sequence(sequence) == RankClass::default()));
}

#[test]
fn evictions_are_counted_and_refusals_are_not() {
    let mut fixture = Fixture::new(1);
    let (ids, _) = fixture.send_until_refused(FLOOD, MAXIMUM_TRANSACTION_BYTES);
    assert_eq!(fixture.pool.eviction_counter.get(), 0);
    fixture.send_until_refused(HONEST, MAXIMUM_TRANSACTION_BYTES);
    let evicted_count = ids.iter().filter(|id| !fixture.pool.contains(id)).count();
    assert!(evicted_count > 200, "{evicted_count}");
    assert_eq!(fixture.pool.eviction_counter.get(), evicted_count as u64);
}

#[test]
fn transaction_remains_pending_when_a_block_removes_it() {
    let mut fixture = Fixture::new(0);
    let id = fixture.send(HONEST, 256).unwrap();
    assert!(fixture.mine_block().contains(&id));
    assert!(!fixture.pool.contains(&id));
    assert!(fixture.pool.is_pending(&id));
    assert!(!fixture.pool.is_pending(&Hash::ZERO));
}

#[test]
fn file_is_kept_if_its_read_fails() {
    use rustix::io::Errno;
    let directory = TestDirectory::new();
    let path = directory.path().join("pool.transactions");
    std::fs::write(&path, "").unwrap();
    for (errno, is_kept) in
        [(Errno::ACCESS, true), (Errno::MFILE, true), (Errno::IO, true), (Errno::FBIG, false)]
    {
        let error = superblock_wire::FileError::Read { path: path.clone(), cause: errno.into() };
        assert_eq!(
            directory.to_pool_directory().decode_or_rename_file("pool.transactions", Err(error)).is_err(),
            is_kept,
            "{errno}"
        );
        assert_eq!(path.exists(), is_kept, "{errno}");
    }
}

#[test]
fn reorg_needs_free_space_for_its_overflow_files() {
    let pool = TransactionPool::new(&NodeMetrics::default(), 0);
    for (mebibyte_count, free_mebibyte_count, is_allowed) in [(15, 0, true), (25, 8, false), (25, 10, true)] {
        let transactions = std::iter::repeat_n(Transaction(vec![0; 16 << 10]), 64 * mebibyte_count);
        let result =
            pool.reserve_recovery_space(transactions, |byte_count| byte_count <= free_mebibyte_count << 20);
        assert_eq!(result.is_ok(), is_allowed, "{mebibyte_count} MiB with {free_mebibyte_count} MiB free");
    }
}

#[test]
fn unusable_reservation_of_an_earlier_run_is_replaced() {
    let directory = TestDirectory::new();
    // Not even root can open this.
    std::os::unix::fs::symlink("pool.reserved", directory.path().join("pool.reserved")).unwrap();
    let (pool, file) = (TransactionPool::new(&NodeMetrics::default(), 0), directory.create_pool_file());
    file.restore_pool(&pool).unwrap();
    pool.change_state(|state| state.queues.restore_transaction(Transaction(vec![0])));
    file.save_pool(&pool).unwrap();
}

#[test]
fn restored_pool_reserves_space_only_for_new_transactions() {
    let (directory, mut fixture) = (TestDirectory::new(), Fixture::new(1));
    let transactions = Vec::from_iter((0..100).map(|index| create_transaction(index, 16 << 10)));
    let bytes = directory.to_pool_directory().encode_file(&transactions);
    std::fs::write(directory.path().join("pool.transactions"), &bytes).unwrap();
    directory.create_pool_file().restore_pool(&fixture.pool).unwrap();
    let get_length = || std::fs::metadata(directory.path().join("pool.reserved")).unwrap().len();
    assert_eq!(get_length(), 0);
    (0..40).for_each(|_| assert!(fixture.send(HONEST, 16 << 10).is_ok()));
    assert!((40 << 14..bytes.len() as u64).contains(&get_length()), "{}", get_length());
}

/// Returns the pool that a start finds in `directory`.
fn restart_pool(directory: &TestDirectory) -> Fixture {
    let fixture = Fixture::new(0);
    directory.create_pool_file().restore_pool(&fixture.pool).unwrap();
    fixture
}

#[test]
fn journal_keeps_each_pending_local_transaction_and_stays_short() {
    let directory = TestDirectory::new();
    let (mut fixture, mut pending_ids) = (restart_pool(&directory), HashSet::new());
    for index in 0..400 {
        let transaction = create_transaction(index, 16 << 10);
        pending_ids.insert(fixture.pool.insert_durably(transaction, || fixture.chain.clone()).unwrap());
        if index % 20 == 19 {
            pending_ids = &pending_ids - &fixture.mine_block();
            assert!(std::fs::metadata(directory.path().join("pool.journal")).unwrap().len() < 4 << 20);
            let restarted = restart_pool(&directory);
            assert!(pending_ids.iter().all(|id| restarted.pool.contains(id)), "{index}");
        }
    }
    assert_eq!(pending_ids.len(), 80);
}

#[test]
fn transaction_whose_flush_fails_is_neither_queued_nor_restored() {
    let directory = TestDirectory::new();
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    let transactions = [0, 1, 2].map(|index| create_transaction(index, 256));
    let list_pooled =
        |pool: &TransactionPool| transactions.each_ref().map(|item| pool.contains(&item.compute_id()));
    pool.insert_durably(transactions[0].clone(), || chain.clone()).unwrap();
    let fail_flush = |_: &_| Err(std::io::Error::other("EIO"));
    let result = pool.insert_after_flush(transactions[1].clone(), || chain.clone(), fail_flush);
    assert_eq!(result, Err(SubmitError::Save("EIO".to_owned())));
    assert_eq!(list_pooled(&restart_pool(&directory).pool), [true, false, false]);
    pool.insert_durably(transactions[2].clone(), || chain.clone()).unwrap();
    assert_eq!([&pool, &restart_pool(&directory).pool].map(list_pooled), [[true, false, true]; 2]);
}

#[test]
fn reorg_does_not_wait_behind_queued_local_transactions() {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    const THREAD_COUNT: usize = 30;
    let directory = TestDirectory::new();
    let (Fixture { pool, chain, .. }, flush_count) = (restart_pool(&directory), AtomicUsize::new(0));
    let flush_slowly = |_: &_| {
        flush_count.fetch_add(1, SeqCst);
        std::thread::sleep(std::time::Duration::from_millis(50));
        Ok(())
    };
    std::thread::scope(|scope| {
        for transaction in (0..THREAD_COUNT).map(|index| create_transaction(index as _, 256)) {
            scope.spawn(|| pool.insert_after_flush(transaction, || chain.clone(), flush_slowly).unwrap());
        }
        while flush_count.load(SeqCst) < 2 {
            std::thread::yield_now();
        }
        let first_count = flush_count.load(SeqCst);
        pool.end_recovery();
        let awaited_count = flush_count.load(SeqCst) - first_count;
        assert!(awaited_count < THREAD_COUNT / 2, "the journal was locked for {awaited_count} flushes");
    });
}

#[test]
fn damaged_transaction_in_the_journal_loses_no_later_one() {
    let directory = TestDirectory::new();
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    for index in 0..5 {
        pool.insert_durably(create_transaction(index, 256), || chain.clone()).unwrap();
    }
    let path = directory.path().join("pool.journal");
    let mut bytes = std::fs::read(&path).unwrap();
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(restart_pool(&directory).pool.transaction_gauge.get(), 4);
}

#[test]
fn journal_has_no_refused_transaction_and_survives_an_incomplete_write() {
    let directory = TestDirectory::new();
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    let submit = |pool: &TransactionPool, index| {
        pool.insert_durably(create_transaction(index, 16 << 10), || chain.clone())
    };
    let accepted_count = (0..).find(|index| submit(&pool, *index).is_err()).unwrap() as i64;
    assert_eq!(restart_pool(&directory).pool.transaction_gauge.get(), accepted_count);
    let file = std::fs::File::options().write(true).open(directory.path().join("pool.journal")).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    submit(&restart_pool(&directory).pool, 1000).unwrap();
    assert_eq!(restart_pool(&directory).pool.transaction_gauge.get(), accepted_count);
}

#[test]
fn recovered_transactions_survive_a_crash_from_before_their_reorg_and_after_their_overflow_file() {
    let directory = TestDirectory::new();
    let transactions = [0, 1].map(|index| create_transaction(index, 256));
    directory.to_pool_directory().write_file("0-1.overflow", &transactions[..1]).unwrap();
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    assert!(pool.load_overflow_file(|| chain.clone()));
    pool.reserve_recovery_space(transactions[1..].iter().cloned(), |_| true).unwrap();
    let restarted = restart_pool(&directory);
    assert!(transactions.iter().all(|transaction| restarted.pool.contains(&transaction.compute_id())));
}

#[test]
fn replaced_transactions_beyond_the_pool_space_survive_a_crash_during_their_reorg() {
    let directory = TestDirectory::new();
    let transactions = (0..1100).map(|index| create_transaction(index, 16 << 10));
    restart_pool(&directory).pool.reserve_recovery_space(transactions, |_| true).unwrap();
    let transaction_count = restart_pool(&directory).pool.transaction_gauge.get();
    assert_eq!(transaction_count, 1100);
}

#[test]
fn replaced_transactions_that_the_new_chain_lacks_survive_a_crash_after_their_reorg() {
    let transactions = Vec::from_iter((0..2400).map(|index| create_transaction(index, 16 << 10)));
    for mined_count in [0, 1200] {
        let directory = TestDirectory::new();
        let Fixture { pool, chain, .. } = restart_pool(&directory);
        let mut chain = MemoryChain::clone(&chain);
        for payload in transactions[..mined_count].chunks(16) {
            chain.mine_block(chain.state().tip().header.timestamp + 60, payload.to_vec());
        }
        let chain = Arc::new(chain);
        let recovery = pool.reserve_recovery_space(transactions.iter().cloned(), |_| true).unwrap();
        pool.finish_recovery(recovery, transactions.iter().cloned(), || chain.clone());
        let restarted = restart_pool(&directory).pool;
        restarted.remove_confirmed(&*chain).unwrap();
        assert_eq!(
            [pool, restarted].map(|pool| pool.transaction_gauge.get()),
            [2400 - mined_count as i64; 2]
        );
    }
}

#[test]
fn replaced_transactions_survive_a_crash_without_space_for_the_journal() {
    let directory = TestDirectory::new();
    let (Fixture { pool, chain, .. }, transactions) =
        (restart_pool(&directory), [0, 1].map(|index| create_transaction(index, 256)));
    for batch in transactions.chunks(1) {
        pool.reserve_disk_space(256).unwrap();
        pool.begin_recovery(batch.to_vec(), u64::MAX / 2).unwrap();
        pool.recover_transactions(batch.to_vec(), || chain.clone());
    }
    assert!(!directory.path().join("pool.journal").exists());
    let restarted = restart_pool(&directory).pool;
    assert!(restarted.load_overflow_file(|| chain.clone()));
    assert!(transactions.iter().all(|transaction| restarted.contains(&transaction.compute_id())));
}

#[test]
fn replaced_transactions_survive_a_crash_after_a_failure_of_the_journal() {
    let (directory, transactions) = (TestDirectory::new(), [create_transaction(0, 256)]);
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    // The journal cannot replace a directory.
    let journal_path = directory.path().join("pool.journal");
    std::fs::create_dir(&journal_path).unwrap();
    let recovery = pool.reserve_recovery_space(transactions.iter().cloned(), |_| true).unwrap();
    pool.finish_recovery(recovery, transactions.iter().cloned(), || chain.clone());
    std::fs::remove_dir(&journal_path).unwrap();
    assert_eq!(list_restored(&directory, &transactions), [true]);
}

#[test]
fn reorg_is_refused_if_an_overflow_file_cannot_be_written() {
    let directory = TestDirectory::new();
    let pool = restart_pool(&directory).pool;
    let transactions = (0..1100).map(|index| create_transaction(index, 16 << 10));
    (0..=64)
        .for_each(|count| std::fs::create_dir(directory.path().join(format!("1-{count}.overflow"))).unwrap());
    assert!(pool.reserve_recovery_space(transactions, |_| true).is_err());
    assert!(!directory.path().join("0-64.overflow").exists());
}

#[tokio::test]
async fn cancelled_submissions_leave_no_job() {
    use futures_util::FutureExt;
    let (pool, job_count) = (Fixture::new(0).pool, Arc::new(AtomicUsize::new(0)));
    let (flush_sender, flush_receiver) = std::sync::mpsc::channel::<()>();
    assert!(pool.run_submission(move || flush_receiver.recv()).now_or_never().is_none());
    for job_count in vec![job_count.clone(); 100] {
        pool.run_submission(move || job_count.fetch_add(1, Relaxed)).now_or_never();
    }
    drop(flush_sender);
    assert_eq!(pool.run_submission(move || job_count.load(Relaxed)).await, 0);
}

/// Returns for each of `transactions` whether a start in `directory` queues it.
fn list_restored(directory: &TestDirectory, transactions: &[Transaction]) -> Vec<bool> {
    let Fixture { pool, chain, .. } = restart_pool(directory);
    while pool.load_overflow_file(|| chain.clone()) {}
    transactions.iter().map(|transaction| pool.contains(&transaction.compute_id())).collect()
}

#[test]
fn stop_during_a_reorg_without_space_for_the_journal_loses_no_transaction() {
    for (is_reorg_first, is_reorg_finished) in [(true, false), (true, true), (false, false), (false, true)] {
        let directory = TestDirectory::new();
        let (Fixture { pool, chain, .. }, file) = (restart_pool(&directory), directory.create_pool_file());
        let transactions = [0, 1].map(|index| create_transaction(index, 256));
        pool.insert(transactions[0].clone(), HONEST, RankClass::default(), || chain.clone()).unwrap();
        let begin_reorg = || pool.begin_recovery(transactions[1..].to_vec(), u64::MAX / 2).unwrap();
        is_reorg_first.then(begin_reorg);
        file.save_pool_early(&pool);
        (!is_reorg_first).then(begin_reorg);
        if is_reorg_finished {
            // A full disk has no space for an overflow file.
            pool.overflow_files.lock().take();
            pool.recover_transactions(transactions[1..].to_vec(), || chain.clone());
            file.save_pool(&pool).unwrap();
        }
        assert_eq!(
            list_restored(&directory, &transactions),
            [true; 2],
            "{is_reorg_first} {is_reorg_finished}"
        );
    }
}

#[test]
fn stop_saves_the_pool_before_it_waits_for_the_flush_of_a_local_transaction() {
    let (directory, transaction) = (TestDirectory::new(), create_transaction(0, 256));
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    pool.insert(transaction.clone(), HONEST, RankClass::default(), || chain.clone()).unwrap();
    let is_saved = || {
        std::thread::sleep(std::time::Duration::from_millis(10));
        directory
            .to_pool_directory()
            .load_reserved_file("pool.reserved")
            .unwrap()
            .transactions
            .contains(&transaction)
    };
    std::thread::scope(|scope| {
        let flush_file = |_: &std::fs::File| {
            scope.spawn(|| directory.create_pool_file().save_pool(&pool).unwrap());
            assert!((0..6000).any(|_| is_saved()), "the stop waits for the flush");
            Ok(())
        };
        pool.insert_after_flush(create_transaction(1, 256), || chain.clone(), flush_file).unwrap_err();
    });
    assert_eq!(list_restored(&directory, &[transaction]), [true]);
}

#[test]
fn overflow_file_remains_until_its_transactions_are_saved_elsewhere() {
    let (directory, transactions) = (TestDirectory::new(), [create_transaction(0, 256)]);
    directory.to_pool_directory().write_file("0-1.overflow", &transactions).unwrap();
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    // The journal cannot replace a directory.
    let journal_path = directory.path().join("pool.journal");
    std::fs::create_dir(&journal_path).unwrap();
    pool.load_overflow_file(|| chain.clone());
    assert!(pool.contains(&transactions[0].compute_id()) && directory.path().join("0-1.overflow").exists());
    std::fs::remove_dir(&journal_path).unwrap();
    assert!(pool.load_overflow_file(|| chain.clone()) && !directory.path().join("0-1.overflow").exists());
    assert_eq!(list_restored(&directory, &transactions), [true]);
}

#[test]
fn overflow_file_that_exceeds_the_pool_space_is_loaded_in_parts() {
    let directory = TestDirectory::new();
    let transactions = Vec::from_iter((0..1100).map(|index| create_transaction(index, 16 << 10)));
    directory.to_pool_directory().write_file("0-1100.overflow", &transactions).unwrap();
    let (mut fixture, mut mined_ids) = (restart_pool(&directory), HashSet::new());
    for _ in 0..100 {
        fixture.pool.load_overflow_file(|| fixture.chain.clone());
        mined_ids.extend(fixture.mine_block());
    }
    assert_eq!((mined_ids.len(), fixture.pool.has_overflow_file()), (1100, false));
}

#[test]
fn start_splits_the_reserved_file_into_batches_although_it_has_a_damaged_record() {
    let directory = TestDirectory::new();
    let transactions = Vec::from_iter((0..200).map(|index| create_transaction(index, 16 << 10)));
    let mut bytes = directory.to_pool_directory().encode_records(&transactions);
    bytes[1000] ^= 1;
    bytes.resize(4 << 20, 0);
    std::fs::write(directory.path().join("pool.reserved"), bytes).unwrap();
    assert_eq!(restart_pool(&directory).pool.transaction_gauge.get(), 199);
    let entries = std::fs::read_dir(directory.path()).unwrap();
    let largest_length = entries.map(|entry| entry.unwrap().metadata().unwrap().len()).max().unwrap();
    assert!(largest_length < 1100 << 10, "{largest_length}");
    assert_eq!(list_restored(&directory, &transactions[1..]), [true; 199]);
}

#[test]
fn damaged_first_record_of_the_reserved_file_loses_no_other() {
    let (directory, transactions) =
        (TestDirectory::new(), [0, 1, 2].map(|index| create_transaction(index, 256)));
    let mut bytes = directory.to_pool_directory().encode_records(&transactions);
    bytes[0] ^= 1;
    std::fs::write(directory.path().join("pool.reserved"), bytes).unwrap();
    assert_eq!(list_restored(&directory, &transactions), [false, true, true]);
}

#[test]
fn later_write_of_the_reserved_file_keeps_the_offsets_of_its_records() {
    let directory = TestDirectory::new();
    let Fixture { pool, chain, .. } = restart_pool(&directory);
    let [first_bytes, second_bytes] = [0..20, 20..40].map(|indexes| {
        let transactions = Vec::from_iter(indexes.map(|index| create_transaction(index, 256)));
        pool.reserve_disk_space(20 * 256).unwrap();
        pool.begin_recovery(transactions.clone(), u64::MAX / 2).unwrap();
        pool.recover_transactions(transactions, || chain.clone());
        std::fs::read(directory.path().join("pool.reserved")).unwrap()
    });
    assert!(first_bytes[..20 * 256] == second_bytes[..20 * 256]);
}

#[test]
fn torn_write_of_the_reserved_file_loses_no_transaction_of_an_earlier_one() {
    const SECTOR_BYTES: usize = 512;
    for is_stop in [false, true] {
        let directory = TestDirectory::new();
        let Fixture { pool, chain, .. } = restart_pool(&directory);
        let transactions =
            Vec::from_iter((0..40).map(|index| create_transaction(index, 200 + 8 * index as usize)));
        let replace_blocks = |transactions: &[Transaction]| {
            pool.reserve_disk_space(20 * 1024).unwrap();
            pool.begin_recovery(transactions.to_vec(), u64::MAX / 2).unwrap();
            pool.recover_transactions(transactions.to_vec(), || chain.clone());
        };
        replace_blocks(&transactions[..20]);
        // The link still leads to the file after a stop has renamed it.
        let path = directory.path().join("link");
        std::fs::hard_link(directory.path().join("pool.reserved"), &path).unwrap();
        let old_bytes = std::fs::read(&path).unwrap();
        pool.remove_ids(vec![transactions[0].compute_id()]);
        match is_stop {
            true => directory.create_pool_file().save_pool(&pool).unwrap(),
            false => replace_blocks(&transactions[20..]),
        }
        let new_bytes = std::fs::read(&path).unwrap();
        for (index, sector) in new_bytes.chunks(SECTOR_BYTES).enumerate().take(64) {
            let mut bytes = old_bytes.clone();
            bytes[index * SECTOR_BYTES..][..sector.len()].copy_from_slice(sector);
            let saved = directory.to_pool_directory().decode_or_rename_file("link", Ok(bytes)).unwrap();
            let is_saved = |transaction| saved.transactions.contains(transaction);
            assert!(transactions[1..20].iter().all(is_saved), "sector {index}, is_stop {is_stop}");
        }
        let expected_count = if is_stop { 19 } else { 39 };
        assert_eq!(list_restored(&directory, &transactions[1..=expected_count]), vec![true; expected_count]);
    }
}

#[test]
fn any_flipped_bit_of_the_journal_loses_at_most_one_transaction() {
    let directory = TestDirectory::new();
    // The second run writes the first one's transactions again.
    for indexes in [0..3, 3..5] {
        let Fixture { pool, chain, .. } = restart_pool(&directory);
        for index in indexes {
            pool.insert_durably(create_transaction(index, 130), || chain.clone()).unwrap();
        }
    }
    let (pool_directory, bytes) =
        (directory.to_pool_directory(), std::fs::read(directory.path().join("pool.journal")).unwrap());
    for bit_index in 0..8 * bytes.len() {
        let mut bytes = bytes.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let saved = pool_directory.decode_or_rename_file("pool.journal", Ok(bytes)).unwrap();
        assert!(
            saved.transactions.len() >= 4 && saved.genesis_hash == Some(directory.genesis_hash),
            "bit {bit_index}"
        );
    }
}

#[test]
fn unreadable_overflow_file_is_retried_and_delays_no_other() {
    let (directory, Fixture { pool, chain, .. }) = (TestDirectory::new(), Fixture::new(0));
    let transactions = [0, 1].map(|index| create_transaction(index, 256));
    let paths = [0, 1].map(|index| directory.path().join(format!("{index}-1.overflow")));
    let write_file = |index: usize| {
        std::fs::write(&paths[index], directory.to_pool_directory().encode_file(&transactions[index..=index]))
            .unwrap()
    };
    let load_files = || {
        while pool.load_overflow_file(|| chain.clone()) {}
        transactions.each_ref().map(|transaction| pool.contains(&transaction.compute_id()))
    };
    // Not even root can read a directory as a file.
    std::fs::create_dir(&paths[0]).unwrap();
    write_file(1);
    directory.create_pool_file().restore_pool(&pool).unwrap();
    assert_eq!(load_files(), [false, true]);
    std::fs::remove_dir(&paths[0]).expect("the unreadable file keeps its name");
    write_file(0);
    assert_eq!(load_files(), [true, true]);
}

#[test]
fn insertion_after_the_save_does_not_change_the_reserved_file() {
    let (directory, mut fixture) = (TestDirectory::new(), Fixture::new(0));
    let file = directory.create_pool_file();
    file.restore_pool(&fixture.pool).unwrap();
    fixture.pool.change_state(|state| state.queues.restore_transaction(Transaction(vec![0])));
    file.save_pool(&fixture.pool).unwrap();
    assert!(fixture.send(HONEST, 256).is_err());
    assert!(
        !directory.path().join("pool.reserved").exists(),
        "the insertion has opened the file of the save"
    );
}

#[test]
fn files_of_an_earlier_release_belong_to_the_network_that_first_opens_them() {
    let mut directory = TestDirectory::new();
    for name in ["pool.transactions", "0-100.overflow"] {
        let bytes = include_bytes!("../../tests/fixtures/release-0.3.0.transactions");
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    for (genesis_byte, expected_count) in [(1, 200), (2, 0), (1, 200)] {
        directory.genesis_hash = Hash([genesis_byte; 32]);
        let fixture = Fixture::new(0);
        directory.create_pool_file().restore_pool(&fixture.pool).unwrap();
        assert_eq!(fixture.pool.transaction_gauge.get(), expected_count, "network {genesis_byte}");
    }
}

#[test]
fn pool_is_saved_although_its_reserved_file_was_removed() {
    let (directory, mut fixture, restored) = (TestDirectory::new(), Fixture::new(0), Fixture::new(1));
    let file = directory.create_pool_file();
    file.restore_pool(&fixture.pool).unwrap();
    let id = fixture.send(HONEST, 256).unwrap();
    std::fs::remove_file(directory.path().join("pool.reserved")).unwrap();
    file.save_pool(&fixture.pool).unwrap();
    file.restore_pool(&restored.pool).unwrap();
    assert!(restored.pool.contains(&id));
}

/// Counts the operations that read a whole block from a store.
struct CountingView {
    chain: MemoryChain,
    read_count: AtomicUsize,
}

impl ChainView for CountingView {
    fn consensus(&self) -> &Consensus {
        self.chain.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.chain.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        self.chain.read_record(height)
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.chain.read_history_node(position)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.read_count.fetch_add(1, Relaxed);
        self.chain.read_transactions(height)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        let height = self.chain.find_transaction(id)?;
        self.read_count.fetch_add(height.is_some().into(), Relaxed);
        Ok(height)
    }
}

#[test]
fn search_for_many_confirmed_transactions_reads_each_block_at_most_twice() {
    const BLOCK_COUNT: usize = 8;
    let transactions = Vec::from_iter((0..2100).map(|index| create_transaction(index, 248)));
    let mut chain = MemoryChain::new(Consensus::new(Parameters::default()).unwrap());
    // Consecutive transactions are in different blocks, and the last 100 are in none.
    for index in 0..BLOCK_COUNT {
        let payload = transactions[index..2000].iter().step_by(BLOCK_COUNT).cloned().collect();
        chain.mine_block(chain.state().tip().header.timestamp + 60, payload);
    }
    let view = Arc::new(CountingView { chain, read_count: AtomicUsize::new(0) });
    let check_pool = |pool: &TransactionPool| {
        for (index, transaction) in transactions.iter().enumerate() {
            assert_eq!(pool.contains(&transaction.compute_id()), index >= 2000, "transaction {index}");
        }
        let read_count = view.read_count.swap(0, Relaxed);
        assert!(read_count <= 2 * BLOCK_COUNT, "{read_count} reads of {BLOCK_COUNT} blocks");
    };
    let Fixture { pool, .. } = Fixture::new(0);
    pool.recover_transactions(transactions.clone(), || view.clone());
    check_pool(&pool);
    let Fixture { pool, chain: empty_chain, .. } = Fixture::new(0);
    pool.recover_transactions(transactions.clone(), || empty_chain.clone());
    pool.remove_confirmed(&*view).unwrap();
    check_pool(&pool);
}
