use std::ops::Range;

use superblock_chain::BlockReference;
use superblock_wire::PeerAddress;

use super::*;
use crate::{
    claim_audit::AuditedChain,
    readiness::{
        ChainEvent, MINING_DELAY, ProvenChain,
        heavier_chains::{CLOSE_RACE_INTERVAL, PROOF_TIMEOUT},
    },
};

const TIP_WORK: Work = 1000;
const SUFFIX_WORK: Work = 32;
const CLAIMED_WORK: Work = 2000;
const RULES: ReadinessRules = ReadinessRules {
    minimum_work: 50,
    seed_count: 4,
    outbound_limit: 8,
    minority_timeout: Duration::from_secs(60),
    is_miner: false,
};
const CLAIM_SECONDS: u64 = CLAIM_TIMEOUT.as_secs();
const PROOF_SECONDS: u64 = PROOF_TIMEOUT.as_secs();

fn create_peer(kind: PeerKind, index: u8, claimed_work: Work, status: SyncStatus) -> PeerObservation {
    let listed_key = (kind >= PeerKind::Listed).then_some(PublicKey([index; 32]));
    PeerObservation { kind, listed_key, claimed_work, status, is_deferred: false, pending_work: 0 }
}

fn create_seed(index: u8, claimed_work: Work, status: SyncStatus) -> PeerObservation {
    create_peer(PeerKind::Seed, index, claimed_work, status)
}

fn create_quorum(status: SyncStatus) -> Vec<PeerObservation> {
    vec![create_seed(1, TIP_WORK, status), create_seed(2, TIP_WORK, status)]
}

/// Each block of the tests has work 1.
fn create_block(work: Work) -> BlockReference {
    BlockReference { hash: Hash::ZERO, height: work as u64, work }
}

fn create_chain(work: Work, is_deep_fork: bool) -> ProvenChain {
    ProvenChain { tip: create_block(work), replacing_block: is_deep_fork.then(|| create_block(501)) }
}

/// Returns the audit of a fork after work 500.
fn create_audit(claimed_work: Work, proven_work: Work) -> ChainEvent {
    let ProvenChain { tip, replacing_block } = create_chain(claimed_work, true);
    ChainEvent::Audited(AuditedChain {
        tip,
        timestamp: 0,
        common_block: create_block(500),
        replacing_block,
        proven_work,
    })
}

fn create_headers(work: Work, is_deep_fork: bool) -> ChainEvent {
    ChainEvent::HeadersValidated { chain: create_chain(work, is_deep_fork), is_outbound: true }
}

fn create_blocks(work: Work, chain: ProvenChain) -> ChainEvent {
    ChainEvent::BlocksReceived { chain, work }
}

/// A node that decides once a second, as the monitor does.
struct Simulation {
    rules: ReadinessRules,
    state: Observation,
    decision: ReadinessDecision,
    has_adopted_fork: bool,
    /// The known peers that answer polls, by the first byte of their keys.
    polled_peers: HashMap<u8, PeerObservation>,
    poll_count: usize,
    now: Instant,
    next_deadline: Option<Instant>,
}

impl Simulation {
    /// Returns a starting node with an old tip.
    fn new(peers: &[PeerObservation]) -> Self {
        let state = Observation {
            is_ready: false,
            has_fault: false,
            is_tip_trusted: false,
            tip: LocalTip { block: create_block(TIP_WORK), suffix_work: SUFFIX_WORK },
            is_tip_recent: false,
            is_dialing: false,
            is_awaiting_survey: false,
            kept_work: None,
            has_heavier_majority: false,
            peers: peers.to_vec(),
        };
        Self {
            rules: RULES,
            state,
            decision: ReadinessDecision::default(),
            has_adopted_fork: false,
            polled_peers: HashMap::new(),
            poll_count: 0,
            now: Instant::now(),
            next_deadline: None,
        }
    }

    /// A ready quorum confirms the tip, and a third peer of `kind` claims more work.
    fn with_claimant(kind: PeerKind, is_ready: bool) -> Self {
        let mut node = Self::new(&create_quorum(SyncStatus::Ready));
        node.state.peers.push(create_peer(kind, 3, CLAIMED_WORK, SyncStatus::Ready));
        node.state.is_ready = is_ready;
        node
    }

    /// A ready miner has a peer of `kind` that downloads `pending_work`, and a seed with `other_status`.
    fn with_downloading_peer(kind: PeerKind, pending_work: Work, other_status: SyncStatus) -> Self {
        let peer = PeerObservation { pending_work, ..create_peer(kind, 1, TIP_WORK, SyncStatus::Behind) };
        let mut node = Self::new(&[peer, create_seed(2, TIP_WORK, other_status)]);
        (node.rules.is_miner, node.state.is_ready, node.state.is_tip_recent) = (true, true, true);
        node
    }

    /// Advances the time by a second, in which `event` happens.
    fn step(&mut self, event: Option<ChainEvent>) -> Option<Stage> {
        self.now += Duration::from_secs(1);
        let chains = &mut self.decision.heavier_chains;
        event.inspect(|event| chains.record_event(*event, self.state.tip, self.now));
        chains.record_tip(self.state.tip, |_| self.has_adopted_fork);
        let mut timer = Timer::new(self.now);
        let stage = self.decision.find_stage(&self.rules, &self.state, &mut timer);
        let known_peers = &mut self.decision.known_peers;
        let addresses = known_peers.begin_round(self.state.is_tip_recent, &mut timer);
        for address in &addresses {
            let answer = self.polled_peers.get(&address.key.0[0]);
            answer.inspect(|peer| known_peers.record_answer(address, **peer, self.state.tip.block.work));
            known_peers.finish_round(self.now);
            timer.next_deadline = Some(self.now);
        }
        self.poll_count += addresses.len();
        self.next_deadline = timer.next_deadline;
        self.state.is_ready = stage.is_none();
        stage
    }

    /// Returns the seconds of the next hour in which the node is unready. `update` may change the node in each second, and
    /// returns that second's event.
    fn list_unready_seconds(
        &mut self,
        mut update: impl FnMut(u64, &mut Self) -> Option<ChainEvent>,
    ) -> Vec<u64> {
        Vec::from_iter((0..3600).filter(|seconds| {
            let event = update(*seconds, self);
            self.step(event).is_some()
        }))
    }

    /// Returns the first second in which the node is ready, without any event. The previous decision must have scheduled it.
    fn find_ready_second(&mut self) -> Option<u64> {
        (0..3600).find(|seconds| {
            let (deadline, is_ready) = (self.next_deadline, self.step(None).is_none());
            assert!(!is_ready || *seconds == 0 || deadline.is_some_and(|deadline| deadline <= self.now));
            is_ready
        })
    }

    fn permits_mining(&mut self) -> bool {
        self.decision.permits_mining(&self.rules, &self.state, &mut Timer::new(self.now))
    }
}

#[track_caller]
fn assert_seconds(seconds: Vec<u64>, expected: impl IntoIterator<Item = u64>) {
    assert_eq!(seconds, Vec::from_iter(expected));
}

#[test]
fn quorum_confirms_the_tip() {
    for (status, expected) in
        [(SyncStatus::Ready, Some(0)), (SyncStatus::Settled, Some(1)), (SyncStatus::Behind, None)]
    {
        assert_eq!(Simulation::new(&create_quorum(status)).find_ready_second(), expected, "{status:?}");
    }
}

#[test]
fn minority_confirms_only_a_recent_tip_at_once() {
    for (is_tip_recent, expected) in [(true, 0), (false, 60)] {
        let mut node = Simulation::new(&[create_seed(1, TIP_WORK, SyncStatus::Ready)]);
        node.state.is_tip_recent = is_tip_recent;
        assert_eq!(node.find_ready_second(), Some(expected));
    }
}

#[test]
fn three_ready_seeds_confirm_an_old_tip_while_most_seeds_are_silent() {
    let unconfirmed = Stage::UnconfirmedTip { supporter_count: 2, heard_count: 2, seed_count: 12 };
    for (ready_count, expected) in [(2, Some(unconfirmed)), (3, None)] {
        let peers =
            Vec::from_iter((0..ready_count).map(|index| create_seed(index, TIP_WORK, SyncStatus::Ready)));
        let mut node = Simulation::new(&peers);
        node.rules.seed_count = 12;
        assert_eq!(node.step(None), expected);
    }
}

#[test]
fn inbound_peers_neither_confirm_nor_delay() {
    let mut node = Simulation::new(&[create_peer(PeerKind::Inbound, 0, TIP_WORK, SyncStatus::Ready); 8]);
    node.state.is_ready = true;
    assert_eq!(node.find_ready_second(), None);
    assert_eq!(Simulation::with_claimant(PeerKind::Inbound, false).find_ready_second(), Some(0));
}

#[test]
fn node_is_never_ready_below_the_minimum_work_or_below_every_peer() {
    for (peer_work, tip_work) in [(0, 49), (TIP_WORK, TIP_WORK - 1)] {
        let mut node = Simulation::new(&[1, 2].map(|index| create_seed(index, peer_work, SyncStatus::Ready)));
        node.state.tip.block.work = tip_work;
        assert_eq!(node.find_ready_second(), None);
    }
}

#[test]
fn unfinished_dial_delays_for_a_bounded_time() {
    let mut node = Simulation::new(&create_quorum(SyncStatus::Ready));
    node.state.is_dialing = true;
    assert_eq!(node.find_ready_second(), Some(DIAL_TIMEOUT.as_secs()));
}

#[test]
fn one_settled_seed_confirms_a_tip_against_two_ready_ones_only_after_the_minority_timeout() {
    let peers =
        [(1, TIP_WORK, SyncStatus::Settled), (2, 2000, SyncStatus::Ready), (3, 2000, SyncStatus::Ready)];
    let mut node = Simulation::new(&peers.map(|(index, work, status)| create_seed(index, work, status)));
    assert_eq!(node.find_ready_second(), Some(CLAIM_SECONDS + 60));
}

#[test]
fn settled_quorum_confirms_an_outvoted_tip_only_after_the_minority_timeout() {
    let mut node = Simulation::new(&create_quorum(SyncStatus::Settled));
    node.state.peers.push(create_seed(3, CLAIMED_WORK, SyncStatus::Behind));
    node.state.has_heavier_majority = true;
    assert_eq!(node.find_ready_second(), Some(CLAIM_SECONDS + 60));
}

#[test]
fn unproved_claim_costs_one_wait_although_it_rises_reconnects_or_new_blocks_arrive() {
    for (kind, is_ready) in [(PeerKind::Seed, false), (PeerKind::Discovered, false), (PeerKind::Seed, true)] {
        let unready_seconds =
            Simulation::with_claimant(kind, is_ready).list_unready_seconds(|seconds, node| {
                let tip_work = TIP_WORK + Work::from(seconds);
                node.state.tip.block = create_block(tip_work);
                node.state.peers[2] = create_peer(kind, 3, 2 * tip_work, SyncStatus::Ready);
                Some(create_blocks(tip_work, create_chain(tip_work, false)))
            });
        assert_seconds(unready_seconds, 0..if is_ready { 0 } else { CLAIM_SECONDS });
    }
}

/// The claim is true, but its proof has not arrived yet.
#[test]
#[should_panic(expected = "K4: ")]
fn unproved_heavier_fork_ends_readiness() {
    let stage = Simulation::with_claimant(PeerKind::Seed, true).step(None);
    assert!(
        stage.is_some(),
        "K4: the node is ready with work {TIP_WORK}, and an honest seed has {CLAIMED_WORK}"
    );
}

/// Both peers download a heavier fork, which they cannot announce before they have stored it.
#[test]
fn miner_stops_while_all_its_peers_catch_up_with_another_chain() {
    for (kind, pending_work, expected_seconds) in [
        (PeerKind::Seed, CLAIMED_WORK, 3600),
        (PeerKind::Seed, TIP_WORK, 0),
        (PeerKind::Discovered, CLAIMED_WORK, 0),
    ] {
        let mut node = Simulation::with_downloading_peer(kind, pending_work, SyncStatus::Behind);
        assert_seconds(node.list_unready_seconds(|_, _| None), 0..expected_seconds);
    }
}

/// Returns the second in which a miner continues, after its peer has stopped reporting a download and claims `claimed_work`.
fn find_second_after_download(is_ready: bool, claimed_work: Work) -> Option<u64> {
    let mut node = Simulation::with_downloading_peer(PeerKind::Seed, CLAIMED_WORK, SyncStatus::Behind);
    node.state.is_ready = is_ready;
    assert!((0..300).all(|_| node.step(None).is_some() && !node.permits_mining()));
    node.state.peers[0] = create_seed(1, claimed_work, SyncStatus::Behind);
    (0..3600).find(|_| node.step(None).is_none() || node.permits_mining())
}

#[test]
fn miner_continues_once_the_download_of_its_peers_has_stalled_but_awaits_a_finished_one() {
    assert_eq!(find_second_after_download(true, TIP_WORK), Some(0));
    assert_eq!(find_second_after_download(true, CLAIMED_WORK), Some(CLAIM_SECONDS));
}

/// Returns the first second in which a miner mines. A peer of `kind` reports the download of 10 blocks whose headers the miner has
/// validated, which advances until `stall_second`. Another peer has `other_status`.
fn find_second_after_proved_download(
    kind: PeerKind,
    is_ready: bool,
    other_status: SyncStatus,
    stall_second: u64,
) -> Option<u64> {
    let mut node = Simulation::with_downloading_peer(kind, 0, other_status);
    node.state.is_ready = is_ready;
    let key = node.state.peers[0].listed_key;
    let (chain, start_time) = (create_chain(CLAIMED_WORK, true), node.now + Duration::from_secs(1));
    (0..3600).find(|seconds| {
        let advance_time = Some(start_time + Duration::from_secs(stall_second.min(*seconds)));
        node.step(Some(ChainEvent::PeerDownloading { chain, block_count: 10, advance_time, key })).is_none()
            || node.permits_mining()
    })
}

#[test]
fn starting_miner_mines_once_the_download_of_its_peers_has_stalled() {
    assert_eq!(
        find_second_after_proved_download(PeerKind::Listed, false, SyncStatus::Behind, 0),
        Some(MINING_DELAY.as_secs())
    );
}

#[test]
fn miner_stops_while_one_peer_catches_up_with_another_chain_and_one_supports_its_tip() {
    let expected_second = 1000 + MINING_DELAY.as_secs();
    assert_eq!(
        find_second_after_proved_download(PeerKind::Listed, true, SyncStatus::Ready, 1000),
        Some(expected_second)
    );
}

#[test]
fn false_progress_of_a_peer_stops_a_miner_for_one_delay_per_block() {
    let expected_second = 11 * MINING_DELAY.as_secs() - 1;
    assert_eq!(
        find_second_after_proved_download(PeerKind::Listed, true, SyncStatus::Ready, u64::MAX),
        Some(expected_second)
    );
}

#[test]
fn false_progress_of_an_unlisted_peer_stops_a_miner_for_one_proof_timeout() {
    let second = find_second_after_proved_download(PeerKind::Inbound, true, SyncStatus::Ready, u64::MAX);
    assert_eq!(second, Some(PROOF_SECONDS));
}

/// An honest peer sends the same reports as the one above.
#[test]
#[should_panic(expected = "N50: ")]
fn miner_stops_for_the_whole_download_of_an_unlisted_peer() {
    let second = find_second_after_proved_download(PeerKind::Inbound, true, SyncStatus::Ready, 1000);
    assert_eq!(second, Some(1000 + MINING_DELAY.as_secs()), "N50: the miner continues during the download");
}

/// A report without headers is unproved, so it must not replace the supporter that a starting miner needs.
#[test]
#[should_panic(expected = "N71: ")]
fn starting_miner_mines_once_a_download_without_headers_has_stalled() {
    assert!(find_second_after_download(false, TIP_WORK).is_some(), "N71: no peer ever supports the tip");
}

/// The first peer may lie, and must not stop the miner. Here it is honest, and has only an audit, which it cannot forward.
#[test]
#[should_panic(expected = "N50: ")]
fn miner_with_a_supporter_stops_before_its_peer_has_the_headers_of_a_heavier_chain() {
    let mut node = Simulation::with_downloading_peer(PeerKind::Seed, CLAIMED_WORK, SyncStatus::Ready);
    assert!(
        node.step(None).is_some(),
        "N50: the miner is ready, and can overtake the chain that its peer downloads"
    );
}

/// The peer first claims a part of the chain, without a proof in time, and then continues its download.
#[test]
fn claim_after_the_download_of_a_peer_gets_its_whole_wait() {
    let mut node = Simulation::with_downloading_peer(PeerKind::Seed, CLAIMED_WORK, SyncStatus::Behind);
    node.state.peers[0].claimed_work = TIP_WORK + 1;
    assert!((0..100).all(|_| node.step(None).is_some() && !node.permits_mining()));
    node.state.peers[0] = create_seed(1, CLAIMED_WORK, SyncStatus::Ready);
    let second = (0..3600).find(|_| node.step(None).is_none() || node.permits_mining());
    assert_eq!(second, Some(CLAIM_SECONDS));
}

#[test]
fn trusted_tip_needs_no_supporter() {
    let mut node = Simulation::new(&create_quorum(SyncStatus::Behind));
    (node.rules.is_miner, node.state.is_tip_trusted) = (true, true);
    assert_eq!(node.find_ready_second(), Some(LISTENING_SECONDS));
}

#[test]
fn miner_without_known_peers_needs_every_peer_that_its_witness_knows() {
    for (heard_count, expected) in [(3, None), (4, Some(LISTENING_SECONDS))] {
        let mut node = Simulation::with_known_peers(0, true, true);
        node.decision.known_peers.record_hello(
            TIP_WORK,
            SyncStatus::Ready,
            create_addresses(0..4),
            TIP_WORK - 1,
        );
        node.start_peers(0..heard_count, TIP_WORK, SyncStatus::Ready);
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn cheap_deep_fork_delays_a_start_for_a_bounded_time_and_ends_no_readiness() {
    for (kind, is_ready, expected_seconds) in [
        (PeerKind::Seed, false, SLOW_CLAIM_TIMEOUT.as_secs()),
        (PeerKind::Discovered, false, CLAIM_SECONDS),
        (PeerKind::Seed, true, 0),
    ] {
        let mut node = Simulation::with_claimant(kind, is_ready);
        assert_seconds(
            node.list_unready_seconds(|_, _| Some(create_headers(600, true))),
            0..expected_seconds,
        );
    }
}

#[test]
fn answers_of_an_audit_extend_the_wait_for_its_result() {
    let unready_seconds =
        Simulation::with_claimant(PeerKind::Seed, false).list_unready_seconds(|seconds, _| match seconds {
            7 | 26 => Some(create_audit(CLAIMED_WORK, 500)),
            45 => Some(create_audit(CLAIMED_WORK, 1500)),
            _ => None,
        });
    assert_seconds(unready_seconds, 0..45 + PROOF_SECONDS);
}

#[test]
fn near_chain_delays_a_start_only_while_new_blocks_arrive_and_ends_no_readiness() {
    let chain = create_chain(TIP_WORK + SUFFIX_WORK, false);
    // A block arrives every 5 s, and the download starts again after `block_count` blocks.
    for (is_ready, block_count, expected_seconds) in
        [(false, 1, CLAIM_SECONDS), (false, 20, 95 + CLAIM_SECONDS), (true, 20, 0)]
    {
        let unready_seconds =
            Simulation::with_claimant(PeerKind::Seed, is_ready).list_unready_seconds(|seconds, _| {
                Some(match seconds % 5 {
                    0 => create_blocks(TIP_WORK + 1 + Work::from(seconds / 5 % block_count), chain),
                    _ => create_headers(chain.tip.work, false),
                })
            });
        assert_seconds(unready_seconds, 0..expected_seconds);
    }
}

#[test]
fn repeated_proof_of_a_distant_chain_lapses_without_a_block() {
    let proofs = [
        create_audit(CLAIMED_WORK, 1500),
        create_headers(TIP_WORK + 1, true),
        create_headers(TIP_WORK + SUFFIX_WORK + 1, false),
    ];
    for (proof, is_ready) in proofs.into_iter().flat_map(|proof| [(proof, false), (proof, true)]) {
        let mut node = Simulation::with_claimant(PeerKind::Seed, is_ready);
        assert_seconds(node.list_unready_seconds(|_, _| Some(proof)), 0..PROOF_SECONDS);
    }
}

#[test]
fn proof_outlasts_its_peer_and_a_fault() {
    let mut node = Simulation::with_claimant(PeerKind::Seed, true);
    node.step(Some(create_audit(CLAIMED_WORK, 1500)));
    node.state.peers.pop();
    node.decision.reset_conditions(&RULES);
    assert_eq!(node.find_ready_second(), Some(PROOF_SECONDS - 1));
}

#[test]
fn proof_of_an_inbound_peer_delays_a_start_and_ends_readiness() {
    for is_ready in [false, true] {
        let mut node = Simulation::with_claimant(PeerKind::Inbound, is_ready);
        node.state.peers[0].claimed_work += 1;
        let unready_seconds = node.list_unready_seconds(|_, _| Some(create_headers(CLAIMED_WORK, false)));
        assert_seconds(unready_seconds, 0..PROOF_SECONDS);
    }
}

#[test]
fn audited_fork_of_one_seed_keeps_the_node_unready_for_the_whole_download_of_its_headers() {
    for is_ready in [false, true] {
        // The headers stall for a minute, and take 400 s. Then the node adopts the fork.
        let unready_seconds =
            Simulation::with_claimant(PeerKind::Seed, is_ready).list_unready_seconds(|seconds, node| {
                if seconds == 460 {
                    (node.state.tip.block, node.has_adopted_fork) = (create_block(CLAIMED_WORK), true);
                }
                match seconds {
                    0 => Some(create_audit(CLAIMED_WORK, 1500)),
                    60..460 => Some(create_headers(500 + Work::from(seconds), true)),
                    _ => None,
                }
            });
        assert_seconds(unready_seconds, 0..460);
    }
}

#[test]
fn slow_or_repeated_blocks_of_a_distant_chain_keep_the_node_unready() {
    let chain = create_chain(TIP_WORK + 1, true);
    // A block arrives every `block_seconds` for 1,000 s, and the download starts again after `block_count` blocks.
    for (block_seconds, block_count) in [(1, 40), (20, 1000), (125, 2)] {
        let unready_seconds = Simulation::with_claimant(PeerKind::Seed, true).list_unready_seconds(
            |seconds, _| match seconds {
                0 => Some(create_headers(chain.tip.work, true)),
                1..=1000 if seconds % block_seconds == 0 => {
                    Some(create_blocks(501 + Work::from(seconds / block_seconds % block_count), chain))
                }
                _ => None,
            },
        );
        assert_seconds(unready_seconds, 0..1000 + PROOF_SECONDS);
    }
}

#[test]
fn proof_ends_once_the_tip_is_near_and_does_not_return_after_a_removal_of_blocks() {
    let mut node = Simulation::new(&create_quorum(SyncStatus::Ready));
    node.step(Some(create_headers(CLAIMED_WORK, false)));
    let tip_works = [CLAIMED_WORK - SUFFIX_WORK - 1, CLAIMED_WORK - SUFFIX_WORK, TIP_WORK];
    let readiness = tip_works.map(|work| {
        (node.state.tip.block, node.state.is_ready) = (create_block(work), false);
        node.step(None).is_none()
    });
    assert_eq!(readiness, [false, true, true]);
}

#[test]
fn blocks_of_a_deep_fork_renew_its_claim_after_the_tip_has_passed_the_proven_work() {
    let chain = create_chain(TIP_WORK + 10, true);
    let unready_seconds =
        Simulation::with_claimant(PeerKind::Seed, true).list_unready_seconds(|seconds, node| {
            node.state.tip.block = create_block(TIP_WORK + Work::from(seconds.min(100)));
            match seconds {
                0 => Some(create_headers(chain.tip.work, true)),
                1..=100 => Some(create_blocks(501 + Work::from(seconds % 50), chain)),
                _ => None,
            }
        });
    assert_seconds(unready_seconds, 0..100 + CLAIM_SECONDS);
}

#[test]
fn close_race_counts_once_a_day_and_only_with_most_of_the_work() {
    for (proven_work, expected_seconds) in [(899, 0), (900, PROOF_SECONDS)] {
        let mut node = Simulation::with_claimant(PeerKind::Seed, true);
        for _ in 0..2 {
            // The claim stays 2 blocks ahead of a tip that grows for a minute.
            let unready_seconds = node.list_unready_seconds(|seconds, node| {
                let growth = Work::from(seconds.min(60));
                node.state.tip.block = create_block(TIP_WORK + growth);
                Some(create_audit(
                    TIP_WORK + growth + 2,
                    proven_work + growth * Work::from(proven_work == 900),
                ))
            });
            assert_seconds(unready_seconds, 0..expected_seconds);
            node.now += CLOSE_RACE_INTERVAL;
        }
    }
}

#[test]
fn distant_chain_stops_any_miner_until_its_download_has_stalled() {
    let chain = create_chain(1500, true);
    for (was_ready, is_outvoted) in [(true, false), (true, true), (false, false)] {
        let mut node = Simulation::with_claimant(PeerKind::Seed, was_ready);
        node.state.has_heavier_majority = is_outvoted;
        node.step(Some(create_headers(1500, true)));
        for seconds in 0..400 {
            assert!(node.step(Some(create_blocks(501, chain))).is_some());
            assert_eq!(node.permits_mining(), seconds >= MINING_DELAY.as_secs(), "after {seconds} s");
        }
        node.step(Some(create_blocks(TIP_WORK + 1, chain)));
        assert!(!node.permits_mining(), "the miner continues on a tip that is being replaced");
    }
}

#[test]
fn fork_that_does_not_fit_on_the_disk_stops_a_miner_although_its_blocks_are_repeated() {
    let (mut node, chain) = (Simulation::with_claimant(PeerKind::Seed, true), create_chain(1500, true));
    for seconds in 0..3600 {
        let event = match seconds % 450 {
            449 => ChainEvent::DiskFull,
            index => create_blocks(501 + index, chain),
        };
        assert!(node.step(Some(event)).is_some() && !node.permits_mining(), "after {seconds} s");
    }
}

#[test]
fn miner_waits_for_the_new_blocks_of_a_fork_after_it_has_downloaded_a_lighter_chain() {
    for is_lighter_chain_deep in [false, true] {
        let mut node = Simulation::with_claimant(PeerKind::Seed, false);
        node.has_adopted_fork = true;
        node.step(Some(create_blocks(TIP_WORK - 1, create_chain(TIP_WORK, is_lighter_chain_deep))));
        node.has_adopted_fork = false;
        for work in 501..900 {
            assert!(node.step(Some(create_blocks(work, create_chain(1500, true)))).is_some());
            assert!(!node.permits_mining(), "at work {work}");
        }
    }
}

#[test]
fn miner_waits_while_new_headers_of_an_audited_fork_arrive() {
    let mut node = Simulation::with_claimant(PeerKind::Seed, true);
    node.step(Some(create_audit(CLAIMED_WORK, 1500)));
    for seconds in 0..800 {
        assert!(node.step(Some(create_headers(501 + Work::from(seconds.min(400)), true))).is_some());
        assert_eq!(node.permits_mining(), seconds >= 400 + MINING_DELAY.as_secs(), "after {seconds} s");
    }
}

#[test]
fn fork_that_becomes_deep_during_its_download_ends_readiness() {
    let mut node = Simulation::with_claimant(PeerKind::Seed, true);
    assert_eq!(node.step(Some(create_headers(TIP_WORK + 5, false))), None);
    assert!(node.step(Some(create_blocks(990, create_chain(TIP_WORK + 5, true)))).is_some());
}

#[test]
fn miner_with_an_old_tip_awaits_inbound_peers_and_their_claims() {
    let claimant = create_peer(PeerKind::Inbound, 0, CLAIMED_WORK, SyncStatus::Behind);
    for (is_miner, is_tip_recent, peers, expected) in [
        (true, false, vec![], LISTENING_DURATION.as_secs()),
        (true, false, vec![claimant], CLAIM_SECONDS),
        (true, true, vec![claimant], 0),
        (false, false, vec![claimant], 0),
    ] {
        let mut node = Simulation::new(&peers);
        (node.rules.seed_count, node.rules.is_miner) = (0, is_miner);
        (node.state.is_tip_recent, node.state.is_tip_trusted) = (is_tip_recent, is_miner && !is_tip_recent);
        assert_eq!(node.find_ready_second(), Some(expected));
    }
}

#[test]
fn miner_with_an_old_tip_and_no_known_peer_needs_the_blocks_of_a_peer_that_was_ready_without_it() {
    for (claimed_work, status, is_restored, expected) in [
        (TIP_WORK + 36, SyncStatus::Ready, false, Some(LISTENING_SECONDS)),
        (TIP_WORK + 36, SyncStatus::Ready, true, Some(LISTENING_SECONDS)),
        (TIP_WORK + 36, SyncStatus::Settled, false, None),
        (TIP_WORK + 37, SyncStatus::Ready, false, None),
        (TIP_WORK, SyncStatus::Ready, false, None),
    ] {
        let mut node = Simulation::with_known_peers(0, true, true);
        node.decision.known_peers.is_restored = is_restored;
        node.decision.known_peers.record_hello(claimed_work, status, Vec::new(), TIP_WORK);
        node.state.tip.block = create_block(TIP_WORK + 36);
        assert_eq!(node.find_ready_second(), expected, "{claimed_work}, {status:?}, {is_restored}");
    }
}

#[test]
fn seeds_that_drip_cheap_forks_in_turn_share_one_limit() {
    let unready_seconds =
        Simulation::with_claimant(PeerKind::Seed, false).list_unready_seconds(|seconds, node| {
            node.state.peers[2] = create_seed(3 + (seconds / 50) as u8, CLAIMED_WORK, SyncStatus::Ready);
            Some(create_headers(600, true))
        });
    // The seventh seed's turn starts at the limit.
    assert_seconds(unready_seconds, 0..TOTAL_SLOW_CLAIM_TIMEOUT.as_secs() + CLAIM_SECONDS);
}

impl Simulation {
    /// Returns a node without seeds that knows `key_count` listed peers, or else remembered ones.
    fn with_known_peers(key_count: u8, is_listed: bool, is_miner: bool) -> Self {
        let mut node = Self::new(&[]);
        (node.rules.seed_count, node.rules.is_miner) = (0, is_miner);
        let mut groups = [Vec::new(), Vec::new(), Vec::new()];
        groups[if is_listed { 0 } else { 2 }] = create_addresses(0..key_count);
        node.decision.known_peers.replace_peers(groups, OWN_KEY, is_miner);
        node
    }

    fn start_peers(&mut self, indexes: Range<u8>, work: Work, status: SyncStatus) {
        self.polled_peers
            .extend(indexes.map(|index| (index, create_peer(PeerKind::Listed, index, work, status))));
    }
}

fn create_addresses(indexes: Range<u8>) -> Vec<PeerAddress> {
    indexes.map(|index| PeerAddress::new(PublicKey([index; 32]), ([127, 0, 0, 1], 1).into())).collect()
}

const OWN_KEY: PublicKey = PublicKey([255; 32]);
const LISTENING_SECONDS: u64 = LISTENING_DURATION.as_secs();

#[test]
fn old_tip_needs_most_known_peers_at_any_time_and_a_miner_awaits_the_others() {
    for (is_miner, heard_count, expected) in [
        (true, 0, None),
        (true, 2, None),
        (true, 3, Some(LISTENING_SECONDS + 60)),
        (true, 4, Some(LISTENING_SECONDS)),
        (false, 0, None),
        (false, 2, None),
        (false, 3, Some(1)),
    ] {
        for is_listed in [true, false] {
            let mut node = Simulation::with_known_peers(4, is_listed, is_miner);
            node.start_peers(0..4, TIP_WORK, SyncStatus::Behind);
            node.start_peers(0..heard_count, TIP_WORK, SyncStatus::Settled);
            assert_eq!(node.find_ready_second(), expected, "{is_miner}, {heard_count}, {is_listed}");
        }
    }
}

/// A miner and its monitors may have been restored together.
#[test]
fn ready_peers_replace_the_majority_unless_the_node_is_a_miner() {
    for (is_miner, is_listed, kind, expected) in [
        (true, true, PeerKind::Seed, None),
        (true, true, PeerKind::Discovered, None),
        (false, true, PeerKind::Discovered, None),
        (false, true, PeerKind::Listed, Some(1)),
        (true, false, PeerKind::Inbound, None),
        (false, false, PeerKind::Discovered, Some(60)),
    ] {
        for status in [SyncStatus::Ready, SyncStatus::Settled] {
            let mut node = Simulation::with_known_peers(4, is_listed, is_miner);
            node.state.peers = vec![create_peer(kind, 0, TIP_WORK, status); if is_listed { 1 } else { 2 }];
            node.start_peers(0..1, TIP_WORK, status);
            let expected = expected.filter(|_| status == SyncStatus::Ready);
            assert_eq!(node.find_ready_second(), expected, "{is_miner}, {is_listed}, {kind:?}");
        }
    }
}

#[test]
fn one_equally_old_peer_of_two_suffices_for_a_listed_node_unless_it_is_a_restored_miner() {
    for (group_index, is_miner, is_restored, expected) in [
        (0, false, false, Some(1)),
        (0, true, false, Some(LISTENING_SECONDS + 60)),
        (0, true, true, None),
        (2, true, false, None),
    ] {
        let (mut node, mut groups) =
            (Simulation::with_known_peers(0, true, is_miner), <[Vec<_>; 3]>::default());
        groups[group_index] = create_addresses(0..3);
        node.decision.known_peers.replace_peers(groups, PublicKey([2; 32]), is_miner);
        node.decision.known_peers.is_restored = is_restored;
        node.start_peers(0..1, TIP_WORK, SyncStatus::Settled);
        node.state.peers = [PeerKind::Inbound, PeerKind::Discovered]
            .map(|kind| create_peer(kind, 0, TIP_WORK, SyncStatus::Ready))
            .into();
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn remembered_peers_and_other_seeds_neither_vote_nor_block_beside_a_list() {
    for (indexes, is_restored, expected) in [
        (0..2, false, Some(LISTENING_SECONDS)),
        (0..2, true, Some(LISTENING_SECONDS + 60)),
        (1..40, false, None),
    ] {
        let mut node = Simulation::with_known_peers(0, true, true);
        node.decision.known_peers.is_restored = is_restored;
        node.decision.known_peers.replace_peers([0..2, 2..8, 8..40].map(create_addresses), OWN_KEY, true);
        node.start_peers(indexes, TIP_WORK, SyncStatus::Ready);
        assert_eq!(node.find_ready_second(), expected);
    }
}

/// New nodes have their tip from the miner, and can be most of a list.
#[test]
fn restored_miner_needs_every_voter() {
    for (heard_count, expected) in [(6, None), (7, Some(LISTENING_SECONDS))] {
        let mut node = Simulation::with_known_peers(7, true, true);
        node.decision.known_peers.is_restored = true;
        node.start_peers(0..heard_count, TIP_WORK, SyncStatus::Ready);
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn restored_miner_awaits_a_replica_that_is_catching_up() {
    for (status, expected) in [(SyncStatus::Behind, None), (SyncStatus::Settled, Some(LISTENING_SECONDS))] {
        let (mut node, mut peers) = (Simulation::with_known_peers(0, true, true), create_addresses(0..2));
        peers.extend([1, 2].map(|port| PeerAddress::new(OWN_KEY, ([127, 0, 0, 1], port).into())));
        node.decision.known_peers.replace_peers([peers, Vec::new(), Vec::new()], OWN_KEY, true);
        node.decision.known_peers.is_restored = true;
        node.start_peers(0..2, TIP_WORK, SyncStatus::Settled);
        node.polled_peers.insert(OWN_KEY.0[0], create_peer(PeerKind::Listed, OWN_KEY.0[0], TIP_WORK, status));
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn only_a_restored_miner_awaits_a_dead_monitor() {
    for (is_restored, expected) in [(true, None), (false, Some(LISTENING_SECONDS))] {
        let mut node = Simulation::with_known_peers(2, true, true);
        node.decision.known_peers.add_restore_machines(create_addresses(2..3));
        node.decision.known_peers.is_restored = is_restored;
        node.start_peers(0..2, TIP_WORK, SyncStatus::Settled);
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn polled_claim_of_more_work_gets_its_wait_and_is_no_vote() {
    for (claimant_count, expected) in [(1, Some(1 + CLAIM_SECONDS)), (2, None)] {
        let mut node = Simulation::with_known_peers(4, true, false);
        node.start_peers(0..4, TIP_WORK, SyncStatus::Settled);
        node.start_peers(0..claimant_count, CLAIMED_WORK, SyncStatus::Ready);
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn only_a_miner_polls_a_whole_large_list_and_no_ready_node_polls() {
    for (is_miner, expected_count) in [(true, 250), (false, 32)] {
        let mut node = Simulation::with_known_peers(250, true, is_miner);
        node.start_peers(0..250, TIP_WORK, SyncStatus::Settled);
        assert!(node.list_unready_seconds(|_, _| None).len() <= 5);
        assert_eq!(node.poll_count, expected_count);
    }
}

/// The clock of a restored machine can show the time of its backup.
#[test]
fn miner_that_started_with_a_recent_tip_stops_when_that_is_old_unless_it_has_heard_its_peers() {
    for (is_miner, heard_count, unready_seconds) in [(true, 0, 600..3600), (true, 3, 0..0), (false, 0, 0..0)]
    {
        let mut node = Simulation::with_known_peers(4, true, is_miner);
        node.start_peers(0..heard_count, TIP_WORK, SyncStatus::Ready);
        let update = |seconds, node: &mut Simulation| {
            node.state.is_tip_recent = seconds < 600;
            node.polled_peers.retain(|_, _| seconds < 100);
            None
        };
        assert_seconds(node.list_unready_seconds(update), unready_seconds);
    }
}

#[test]
fn only_a_miner_hears_its_peers_again_after_a_fault() {
    for (is_miner, expected) in [(true, None), (false, Some(0))] {
        let mut node = Simulation::with_known_peers(4, true, is_miner);
        node.start_peers(0..4, TIP_WORK, SyncStatus::Settled);
        assert!(node.find_ready_second().is_some());
        node.polled_peers.clear();
        node.decision.reset_conditions(&node.rules);
        node.state.is_ready = false;
        assert_eq!(node.find_ready_second(), expected);
    }
}

#[test]
fn stalled_distant_chain_lets_a_miner_continue_an_old_tip_only_once_it_has_heard_its_peers() {
    let mut node = Simulation::with_known_peers(4, true, true);
    node.state.peers.push(create_peer(PeerKind::Listed, 0, TIP_WORK, SyncStatus::Ready));
    node.step(Some(create_headers(1500, true)));
    for seconds in 0..3600 {
        node.state.is_tip_trusted = seconds == 3599;
        node.step(Some(create_blocks(501, create_chain(1500, true))));
        assert_eq!(node.permits_mining(), node.state.is_tip_trusted, "after {seconds} s");
    }
}
