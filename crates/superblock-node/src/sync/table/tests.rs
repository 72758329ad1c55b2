//! The table without a runtime. Its jobs run inline, or never.

use superblock_chain::{ChainView, MemoryChain, payload::MAXIMUM_PAYLOAD_BYTES};

use super::*;
use crate::{
    memory_network::{create_genesis, mine_blocks},
    peer::{protocol::SyncStatus, respond_from_chain},
};

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// A table whose store holds only the genesis block.
struct Fixture {
    table: Table,
    requests: Vec<(RequestTag, PeerRequest)>,
    writes: Vec<WriteJob>,
    closed_ids: Vec<PeerId>,
    poll_time: Option<Instant>,
}

impl Fixture {
    fn new(chain: &MemoryChain) -> Self {
        let limits =
            DiskLimits { minimum_work: 0, unproven_payload_limit: u64::MAX, inbound_staging_limit: 4 << 20 };
        let table = Table::new(limits, Arc::new(StoreView::from_genesis(chain.consensus())), Instant::now());
        Self { table, requests: Vec::new(), writes: Vec::new(), closed_ids: Vec::new(), poll_time: None }
    }

    fn connect_peer(&mut self, peer_id: PeerId, is_outbound: bool, chain: &MemoryChain) {
        self.table.record_connection(
            peer_id,
            is_outbound,
            ROUND_TRIP,
            Announcement::read(chain, SyncStatus::Ready).unwrap(),
        );
        self.table.record_bytes(peer_id, 0);
        self.poll_table(Duration::ZERO);
    }

    fn poll_table(&mut self, elapsed: Duration) {
        let Context { view, now, .. } = &self.table.context;
        self.table.set_environment(view.clone(), *now + elapsed, u64::MAX);
        let (actions, mut has_validated);
        ((actions, self.poll_time), has_validated) = (self.table.poll_actions(), false);
        for action in actions {
            match action {
                Action::Send { tag, request } => self.requests.push((tag, request)),
                Action::Validate { download_id, job, .. } => {
                    self.table.record_validation(download_id, job.validate_batches());
                    has_validated = true;
                }
                Action::Write { job, .. } => self.writes.push(job),
                Action::Close(peer_id, _) => self.closed_ids.push(peer_id),
                Action::End(_) | Action::ShareHeaders(_) | Action::Report(_) | Action::ReportError(_) => {}
            }
        }
        if has_validated {
            self.poll_table(Duration::ZERO);
        }
    }

    /// Lets a round trip pass, in which each request is answered from the chain that `get_chain` returns for its peer, if any.
    fn answer_requests<'a>(&mut self, get_chain: impl Fn(PeerId) -> Option<&'a MemoryChain>) {
        let Context { view, now, .. } = &self.table.context;
        self.table.set_environment(view.clone(), *now + ROUND_TRIP, u64::MAX);
        for (tag, request) in self.requests.extract_if(.., |(tag, _)| get_chain(tag.peer_id).is_some()) {
            let response = respond_from_chain(get_chain(tag.peer_id).unwrap(), &request).unwrap();
            let byte_count = self.table.context.peers[&tag.peer_id].byte_count;
            self.table
                .record_bytes(tag.peer_id, byte_count + superblock_wire::encode(&response).len() as u64);
            self.table.record_response(tag, response);
        }
        self.poll_table(Duration::ZERO);
    }

    fn list_asked_ids(&self) -> Vec<PeerId> {
        self.requests.iter().map(|(tag, _)| tag.peer_id).collect()
    }
}

#[test]
fn announced_block_is_requested_once_and_from_an_outbound_peer_after_a_stall() {
    let chain = mine_blocks(&create_genesis(1), 1, 8);
    let mut fixture = Fixture::new(&chain);
    (1..=4).for_each(|peer_id| fixture.connect_peer(peer_id, peer_id == 3, &chain));
    assert_eq!(fixture.list_asked_ids(), [1]);
    fixture.poll_table(fixture.poll_time.unwrap() - fixture.table.context.now);
    assert_eq!(fixture.list_asked_ids(), [1, 3]);
    fixture.answer_requests(|peer_id| (peer_id == 3).then_some(&chain));
    assert!(matches!(fixture.writes[..], [WriteJob { commit: Some(Commit::Final), .. }]));
}

#[test]
fn bytes_beyond_the_size_of_a_response_are_no_progress() {
    let chain = mine_blocks(&create_genesis(1), 1, 8);
    let mut fixture = Fixture::new(&chain);
    (1..=2).for_each(|peer_id| fixture.connect_peer(peer_id, true, &chain));
    let stall_index = (1..100).find(|index| {
        fixture.table.record_bytes(1, index * 50_000);
        fixture.poll_table(Duration::from_millis(500));
        fixture.requests.iter().filter(|(_, request)| matches!(request, PeerRequest::Bodies(_))).count() > 1
    });
    assert_eq!(stall_index, Some(9));
}

#[test]
fn new_headers_of_an_uncommitted_fork_precede_its_bodies() {
    let (genesis, directory) = (create_genesis(400), tempfile::tempdir().unwrap());
    let (old_chain, fork) =
        (mine_blocks(&genesis, 200, 0), mine_blocks(&genesis, 206, MAXIMUM_PAYLOAD_BYTES));
    let store = superblock_store::Store::open(&directory, genesis.consensus()).unwrap();
    let view = store.commit(0, superblock_testkit::branch::read_blocks(&old_chain, 0).unwrap()).unwrap();
    let mut fixture = Fixture::new(&genesis);
    fixture.table.set_environment(view, fixture.table.context.now, u64::MAX);
    fixture.connect_peer(1, true, &fork);
    let is_for_bodies = |(_, request): &(RequestTag, PeerRequest)| matches!(request, PeerRequest::Bodies(_));
    while !fixture.requests.iter().any(is_for_bodies) {
        assert!(!fixture.requests.is_empty(), "the download has ended before its first body");
        fixture.answer_requests(|_| Some(&fork));
    }
    let chain = mine_blocks(&fork, 100, 0);
    fixture.table.record_announcement(1, Announcement::read(&chain, SyncStatus::Ready).unwrap());
    fixture.answer_requests(|_| Some(&chain));
    let (_, request) = fixture.requests.iter().find(|(tag, _)| tag.download_id.is_some()).unwrap();
    assert!(matches!(request, PeerRequest::Headers(range) if range.last_height == 306), "{request:?}");
}

#[test]
fn slow_disk_bounds_the_memory_of_a_download() {
    let genesis = create_genesis(200_000);
    for chain in [mine_blocks(&genesis, 400, MAXIMUM_PAYLOAD_BYTES), mine_blocks(&genesis, 200_000, 0)] {
        let mut fixture = Fixture::new(&chain);
        (1..=8).for_each(|peer_id| fixture.connect_peer(peer_id, false, &chain));
        let mut highest_count = 0;
        while !fixture.requests.is_empty() {
            let ids = fixture.list_asked_ids();
            highest_count = highest_count.max(ids.iter().filter(|id| **id == 1).count());
            fixture.answer_requests(|_| Some(&chain));
        }
        let download = fixture.table.downloads.values().next().unwrap();
        let block_byte_count = (download.blocks.count_blocks() * size_of::<Block>()) as u64;
        let byte_count = block_byte_count.max(download.blocks.body_byte_count);
        assert!(byte_count.abs_diff(INBOUND_MEMORY_LIMIT) < 1 << 20, "byte_count is {byte_count}");
        assert!((2..=16).contains(&highest_count), "highest_count is {highest_count}");
    }
}

#[test]
fn false_claim_of_more_blocks_delays_no_commit() {
    let chain = mine_blocks(&create_genesis(5000), 20, 8);
    let mut fixture = Fixture::new(&chain);
    fixture.connect_peer(1, true, &chain);
    fixture.connect_peer(2, true, &mine_blocks(&chain, 3000, 0));
    fixture.answer_requests(|_| Some(&chain));
    fixture.answer_requests(|peer_id| (peer_id == 1).then_some(&chain));
    assert_eq!(fixture.table.downloads.len(), 1);
    assert!(matches!(fixture.writes[..], [WriteJob { commit: Some(Commit::Intermediate), .. }]));
}

#[test]
fn peer_is_disconnected_after_five_refusals() {
    let genesis = create_genesis(20);
    let (mut fixture, mut refusal_count) = (Fixture::new(&genesis), 0);
    fixture.connect_peer(1, true, &mine_blocks(&genesis, 20, 0));
    while fixture.closed_ids.is_empty() {
        refusal_count += fixture.requests.len();
        fixture.answer_requests(|_| Some(&genesis));
    }
    assert_eq!(refusal_count, 5);
}

#[test]
fn slowest_branch_on_disk_is_discarded_once_the_others_exceed_the_limit_or_the_free_space() {
    let genesis = create_genesis(1);
    for (is_outbound, free_byte_count, expected) in [
        (false, u64::MAX, [false, true, false, false]),
        (true, u64::MAX, [false; 4]),
        (true, 3 << 20, [false, true, false, false]),
        (true, (3 << 20) - 1, [false, true, true, false]),
    ] {
        let mut fixture = Fixture::new(&genesis);
        // A new block, a stalled fork, and two fast ones.
        for (peer_id, byte_count, seconds) in
            [(1, 300_000, 0), (2, 1 << 30, 1_000_000), (3, 3 << 20, 0), (4, 4 << 20, 1)]
        {
            fixture.connect_peer(peer_id, is_outbound, &mine_blocks(&genesis, 1, peer_id as usize));
            fixture.table.downloads.values_mut().last().unwrap().staged_byte_count = byte_count;
            fixture.poll_table(Duration::from_secs(seconds));
        }
        fixture.table.record_write(1, Ok(false), free_byte_count);
        assert_eq!(
            Vec::from_iter(fixture.table.downloads.values().map(|download| download.is_ending)),
            expected
        );
    }
}
