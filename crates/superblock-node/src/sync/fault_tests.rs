//! Seeded sequences of reorgs, damage, disconnections and hostile peers, on the in-memory transport.

use std::{fs, path::Path, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedMutRandom, IndexedRandom},
};
use superblock_chain::{Hash, MemoryChain, payload::MAXIMUM_PAYLOAD_BYTES};
use superblock_wire::{decode, encode};
use tokio::{runtime::Builder, sync::mpsc, time::sleep};

use super::repair::repair_segments;
use crate::{
    memory_network::{MemoryLink, MemoryNode, MockPeer, UNLIMITED_RATE, create_genesis, mine_blocks},
    peer::{
        Peer, PeerError,
        protocol::{Announcement, PeerRequest, PeerResponse},
        respond_from_chain,
    },
};

/// Returns chains that extend or fork from each other, the lightest first.
fn mine_chains(rng: &mut StdRng) -> Vec<MemoryChain> {
    let mut chains = vec![create_genesis(90_000)];
    for label in 1..=12 {
        let base = mine_blocks(chains.choose(rng).unwrap(), 1, 8 + label);
        let &(block_count, byte_count) = [
            (0, 0),
            (1, 8),
            (7, 0),
            (9, 8),
            (40, 300),
            (4, MAXIMUM_PAYLOAD_BYTES),
            (1023, 0),
            (1100, 8),
            (7000, 0),
        ]
        .choose(rng)
        .unwrap();
        let mut chain = mine_blocks(&base, block_count, byte_count);
        // Fast blocks raise the difficulty, so a heavier chain can be shorter.
        for _ in 0..*[0, 0, 300].choose(rng).unwrap() {
            chain.mine_block(chain.state().tip().header.timestamp + 20, Vec::new());
        }
        chains.push(chain);
    }
    chains.sort_by_key(|chain| chain.state().tip().header.work);
    chains.dedup_by_key(|chain| chain.state().tip().header.work);
    chains
}

fn create_peer(rng: &mut StdRng, chain: &MemoryChain) -> MockPeer {
    MockPeer {
        is_outbound: rng.random(),
        has_marker: rng.random_bool(0.75),
        round_trip: Duration::from_millis(*[2, 100, 600].choose(rng).unwrap()),
        uplink: MemoryLink::new(*[100_000, 2_000_000, UNLIMITED_RATE].choose(rng).unwrap()),
        ..MockPeer::new(chain)
    }
}

fn falsify_announcement(rng: &mut StdRng, Announcement { tip, recent, .. }: &mut Announcement) {
    let height = *[0, tip.height.saturating_sub(1), tip.height.saturating_add(1), 1 << 40, u64::MAX]
        .choose(rng)
        .unwrap();
    match rng.random_range(0..8) {
        0 => tip.height = height,
        1 => (tip.height, tip.work) = (height, u128::MAX),
        2 => (tip.height, tip.work, tip.hash) = (height, u128::MAX, Hash(rng.random())),
        3 => (recent.parent_height, tip.height) = (height, height.wrapping_add(recent.headers.len() as u64)),
        4 => drop(recent.headers.pop()),
        5 => tip.work = tip.work.saturating_sub(1),
        _ => {}
    }
}

fn falsify_response(
    rng: &mut StdRng,
    other_chain: &MemoryChain,
    request: &PeerRequest,
    mut response: PeerResponse,
) -> Option<PeerResponse> {
    match (rng.random_range(0..16), &mut response) {
        (0, _) => return None,
        (1, _) => return Some(PeerResponse::Unavailable),
        (2 | 3, _) => return respond_from_chain(other_chain, request).ok(),
        (4, PeerResponse::Hashes(hashes)) => hashes.reverse(),
        (4, PeerResponse::Headers(batch)) => batch.parent_hash = Hash::ZERO,
        (5, PeerResponse::Headers(batch)) => (batch.parent_hash, batch.headers[0].nonce) = (Hash::ZERO, 0),
        (6, PeerResponse::Headers(batch)) => batch.headers[0].timestamp = u64::MAX,
        (4..12, PeerResponse::SummarizedHeaders(_, summary)) => {
            let mut bytes = encode(summary);
            *bytes.choose_mut(rng).unwrap() = rng.random();
            decode(&bytes).into_iter().for_each(|changed| *summary = changed);
        }
        (4, PeerResponse::Bodies(bodies)) => bodies.truncate(1),
        (5, PeerResponse::Bodies(bodies)) => bodies[0].clear(),
        (7, _) if let PeerRequest::Hashes(heights) = request => {
            return Some(PeerResponse::Hashes(heights.iter().map(|_| Hash(rng.random())).collect()));
        }
        _ => {}
    }
    Some(response)
}

fn create_hostile_peer(rng: &mut StdRng, chains: &[MemoryChain]) -> MockPeer {
    let (chain, other_chain) = (chains.choose(rng).unwrap(), chains.choose(rng).unwrap().clone());
    let (peer, filter_rng) = (create_peer(rng, chain), Mutex::new(StdRng::seed_from_u64(rng.random())));
    peer.state.send_modify(|(_, announcement)| falsify_announcement(rng, announcement));
    let filter = move |request: &_, response| {
        falsify_response(&mut filter_rng.lock(), &other_chain, request, response)
    };
    MockPeer { filter: Arc::new(filter), ..peer }
}

/// Flips one bit of the last segment, or removes that.
fn damage_segment(rng: &mut StdRng, directory: &Path) {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.filter(|path| path.extension().is_some_and(|it| it == "segment")).max().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    if rng.random() {
        *bytes.choose_mut(rng).unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

async fn run_faults(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (chains, rate) = (mine_chains(rng), *[500_000, UNLIMITED_RATE].choose(rng).unwrap());
    let node = MemoryNode::start(&chains[rng.random_range(0..chains.len() - 1)], rate, |config| {
        if rng.random() {
            damage_segment(rng, &config.data_directory);
        }
    });
    let context = node.context.clone();
    tokio::spawn(async move { repair_segments(&context, mpsc::channel(1).1).await });
    let mut honest_peers = Vec::<(MockPeer, usize, Arc<Peer>)>::new();
    for _ in 0..40 {
        let peer_index = rng.random_range(0..honest_peers.len() + 1);
        match (rng.random_range(0..6), honest_peers.get_mut(peer_index)) {
            (0 | 1, _) => drop(node.connect(&create_hostile_peer(rng, &chains)).await),
            (2, Some(_)) => honest_peers.swap_remove(peer_index).2.close(PeerError::Evicted),
            (3 | 4, Some((mock, chain_index, _))) => {
                *chain_index = (*chain_index + rng.random_range(1..3)).min(chains.len() - 2);
                mock.replace_chain(&chains[*chain_index]);
            }
            _ => {
                let chain_index = rng.random_range(0..chains.len() - 1);
                let mock = create_peer(rng, &chains[chain_index]);
                honest_peers.push((mock.clone(), chain_index, node.connect(&mock).await));
            }
        }
        sleep(Duration::from_millis(*[0, 0, 30, 300].choose(rng).unwrap())).await;
    }
    let heaviest = chains.last().unwrap();
    if let Some((mock, ..)) = honest_peers.choose(rng).filter(|_| rng.random()) {
        mock.replace_chain(heaviest);
    } else {
        let mock = create_peer(rng, heaviest);
        honest_peers.push((mock.clone(), 0, node.connect(&mock).await));
    }
    let connect_hostile_peers = async {
        for _ in 0..600 {
            node.connect(&create_hostile_peer(rng, &chains)).await;
            sleep(Duration::from_millis(200)).await;
        }
        std::future::pending().await
    };
    let duration = tokio::select! {
        duration = node.wait_for_chain(heaviest) => duration,
        duration = connect_hostile_peers => duration,
    };
    assert!(duration < Duration::from_secs(60), "seed {seed} took {duration:?}");
    let connections = node.context.chain.handle.list_connections();
    for (_, _, peer) in &honest_peers {
        assert!(
            connections.iter().any(|other| other.id == peer.id),
            "seed {seed} closed honest peer {}",
            peer.id
        );
    }
    // `MemoryNode` runs no scrub, so this call records the damage.
    node.context.chain.store.view().verify_chain(|_| {});
    sleep(Duration::from_secs(60)).await;
    assert_eq!(node.context.chain.store.view().verify_chain(|_| {}).defects, [], "seed {seed}");
}

#[test]
fn node_reaches_the_heaviest_chain_and_keeps_its_honest_peers() {
    for seed in 0..24 {
        let runtime = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        runtime.block_on(run_faults(seed));
    }
}

/// Returns how long each of four blocks takes, if a new peer announces it first, answers nothing, and repeats its announcement.
async fn measure_padded_blocks(is_outbound: bool, padding_interval: Duration) -> Vec<Duration> {
    let (mut chain, mut durations) = (create_genesis(4), Vec::new());
    let (node, honest) = (MemoryNode::start(&chain, UNLIMITED_RATE, |_| {}), MockPeer::new(&chain));
    node.connect(&honest).await;
    for _ in 0..4 {
        chain = mine_blocks(&chain, 1, 100);
        let hostile = MockPeer { is_outbound, filter: Arc::new(|_, _| None), ..MockPeer::new(&chain) };
        node.connect(&hostile).await;
        honest.replace_chain(&chain);
        let repeat_announcement = async {
            loop {
                hostile.state.send_modify(|_| {});
                sleep(padding_interval).await;
            }
        };
        durations.push(tokio::select! {
            duration = node.wait_for_chain(&chain) => duration,
            duration = repeat_announcement => duration,
        });
    }
    durations
}

/// A node whose seeds have had more work for 5 s is unready.
#[tokio::test(start_paused = true)]
async fn first_announcer_that_sends_other_messages_delays_a_block_by_under_4_s() {
    for padding_interval in [1, 2, 5, 8].map(Duration::from_millis) {
        for is_outbound in [false, true] {
            let durations = measure_padded_blocks(is_outbound, padding_interval).await;
            assert!(
                durations.iter().all(|duration| *duration < Duration::from_secs(4)),
                "is_outbound {is_outbound}, padding_interval {padding_interval:?}: {durations:?}"
            );
        }
    }
}
