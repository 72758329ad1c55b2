//! The honest chain, its forks and peers that serve them.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use superblock_client_core::sync::{PeerOutcome, UndecidedReason, VerifiedChain};
use superblock_proof::Prover;
use superblock_simulator::{SimulatedPeer, SyncRecord, SyncSetup, is_round};
use superblock_testkit::{
    adversary::{Action, Adversary, AdversaryOptions, Fault, ForgedChain, Strategy},
    chains::{build_branch, build_history},
};
use superblock_wire::Request;

pub use crate::quorum::RunWithQuorum;

pub const HONEST_HEIGHT: u64 = 30_000;
pub const FORK_DEPTH: u64 = 5000;
/// The time for which each asked peer is awaited.
pub const WINDOW: Duration = Duration::from_secs(4);
/// The time for which a request must be pending before its claimant can be overruled.
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(5);

pub static HONEST: LazyLock<Arc<Prover>> = LazyLock::new(|| build_history(HONEST_HEIGHT, 1));
/// A valid fork with 30% of the honest work of the last 1,000 blocks.
pub static LIGHTER: LazyLock<Arc<Prover>> = LazyLock::new(|| build_fork(1000, 300));

/// Returns the sync of a new client with the `supporter_count` of this test executable.
pub fn create_setup(honest: &Prover, peers: Vec<SimulatedPeer>) -> SyncSetup {
    SyncSetup::new(honest, peers).with_supporter_count(crate::SUPPORTER_COUNT)
}

pub fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns a valid chain that has `block_count` other blocks in place of the last `depth` honest ones.
pub fn build_fork(depth: u64, block_count: u64) -> Arc<Prover> {
    build_branch(&HONEST, HONEST.tip().height - depth, block_count, depth + block_count)
}

fn build_options(strategy: Strategy, fault: Fault, seed: u64) -> AdversaryOptions {
    // A valid fork with forged ancestors refutes itself, so only odd seeds have them.
    let has_forged_ancestors = strategy.has_adoptable_fork().then_some(seed % 2 == 1);
    AdversaryOptions {
        fork_depth: FORK_DEPTH,
        fault: Some(fault),
        has_forged_ancestors,
        ..AdversaryOptions::new(strategy, seed)
    }
}

pub fn build_adversary(strategy: Strategy, fault: Fault, seed: u64) -> Arc<Adversary> {
    Adversary::build(build_options(strategy, fault, seed), HONEST.view().clone()).unwrap()
}

/// Returns a peer that answers every request for `chain`.
pub fn serve_forgery(chain: ForgedChain) -> SimulatedPeer {
    let options = build_options(Strategy::InflatedWork, Fault::None, 0);
    SimulatedPeer::from_adversary(&Adversary::from_chain(options, HONEST.view().clone(), chain).unwrap())
}

pub fn list_peers(prover: &Arc<Prover>, count: usize) -> Vec<SimulatedPeer> {
    vec![SimulatedPeer::from_prover(prover); count]
}

pub fn list_silent_peers(count: usize) -> Vec<SimulatedPeer> {
    vec![SimulatedPeer::new_silent(); count]
}

/// Returns seven copies of `peer`, then one honest peer.
pub fn outnumber_honest_peer(peer: SimulatedPeer) -> Vec<SimulatedPeer> {
    [vec![peer; 7], list_peers(&HONEST, 1)].concat()
}

/// Returns `peer`, then `count` peers of [`LIGHTER`].
pub fn oppose_peer(peer: SimulatedPeer, count: usize) -> Vec<SimulatedPeer> {
    [vec![peer], list_peers(&LIGHTER, count)].concat()
}

pub fn is_data_request(request: &Request) -> bool {
    !matches!(
        request,
        Request::Claim
            | Request::Details
            | Request::Update { .. }
            | Request::SignedClaim { .. }
            | Request::Attest(_)
    )
}

pub fn is_sample_request(request: &Request) -> bool {
    matches!(request, Request::Opening(opening) if !opening.work_points.is_empty())
}

/// Returns a peer that serves `prover` only over Noise, and runs `actions` for each request that `is_selected`.
pub fn replace_responses(
    prover: &Arc<Prover>,
    is_selected: fn(&Request) -> bool,
    actions: Vec<Action>,
) -> SimulatedPeer {
    let peer = SimulatedPeer::from_prover(prover).withhold_datagram_data();
    peer.alter_responses(
        move |_, request, proper| if is_selected(request) { actions.clone() } else { proper },
    )
}

/// Returns a peer that claims the tip of `prover` and sends no data.
pub fn stop_after_claim(prover: &Arc<Prover>) -> SimulatedPeer {
    SimulatedPeer::from_prover(prover).withhold_data_from(Duration::ZERO)
}

/// Returns a peer that serves `prover` only over Noise, and waits for `delay` before each round of data.
pub fn delay_rounds(prover: &Arc<Prover>, delay: Duration) -> SimulatedPeer {
    let peer = SimulatedPeer::from_prover(prover).withhold_datagram_data();
    peer.delay_messages(move |message, _| delay * u32::from(is_round(message)))
}

/// Returns a peer of `prover` whose process starts to run at `time`.
pub fn start_late(prover: &Arc<Prover>, time: Duration) -> SimulatedPeer {
    SimulatedPeer::from_prover(prover).add_pause(Duration::ZERO..time)
}

fn describe_record(record: &SyncRecord) -> String {
    let reports =
        record.outcome.peers.iter().map(|peer| format!("{} {:?} {:?}", peer.peer, peer.outcome, peer.cause));
    let (elapsed, header_count) = (record.elapsed, record.outcome.header_count);
    format!("after {elapsed:?} and {header_count} headers: {}", Vec::from_iter(reports).join(", "))
}

#[track_caller]
pub fn assert_adopts<'a>(record: &'a SyncRecord, expected: &Prover) -> &'a VerifiedChain {
    let result = record.outcome.result.as_ref();
    assert_eq!(result.map(VerifiedChain::tip), Ok(expected.tip()), "{}", describe_record(record));
    let adopted = result.unwrap();
    assert_eq!(adopted.proof(), expected.proof());
    adopted
}

#[track_caller]
pub fn assert_adopts_honest_tip(record: &SyncRecord) {
    assert_adopts(record, &HONEST);
}

/// Asserts a refusal with the reason `expected_code`, and returns that reason.
#[track_caller]
pub fn assert_refuses<'a>(record: &'a SyncRecord, expected_code: &str) -> &'a UndecidedReason {
    let result = record.outcome.result.as_ref().map(VerifiedChain::tip);
    assert_eq!(result.map_err(UndecidedReason::get_code), Err(expected_code), "{}", describe_record(record));
    result.unwrap_err()
}

/// Asserts a `silent_higher_claim` that names exactly the peers with `expected_indexes`.
#[track_caller]
pub fn assert_blocked_by(record: &SyncRecord, expected_indexes: impl IntoIterator<Item = usize>) {
    let UndecidedReason::SilentHigherClaim { peers, .. } = assert_refuses(record, "silent_higher_claim")
    else {
        unreachable!("the code is that of this variant")
    };
    let mut indexes = peers.clone();
    indexes.sort_unstable();
    assert_eq!(indexes, Vec::from_iter(expected_indexes));
}

/// Asserts the honest tip, or a refusal that names the peers with `expected_indexes`.
#[track_caller]
pub fn assert_honest_or_blocked_by(record: &SyncRecord, expected_indexes: impl IntoIterator<Item = usize>) {
    match record.outcome.result {
        Ok(_) => assert_adopts_honest_tip(record),
        Err(_) => assert_blocked_by(record, expected_indexes),
    }
}

#[track_caller]
pub fn assert_ends_within(record: &SyncRecord, limit_milliseconds: u64) {
    assert!(record.elapsed < to_duration(limit_milliseconds), "{}", describe_record(record));
}

/// Asserts the target for a sync with a hostile minority on fast links.
#[track_caller]
pub fn assert_meets_delay_target(elapsed: Duration) {
    assert!(
        elapsed < Duration::from_secs(20),
        "T13: hostile peers delayed a sync by 20 s or more: {elapsed:?}"
    );
}

/// Asserts a limit that release 0.4.0 has met for the same syncs.
#[track_caller]
pub fn assert_meets_released_limit(longest_time: Duration, limit_milliseconds: u64) {
    assert!(
        longest_time < to_duration(limit_milliseconds),
        "T67: a sync is slower than in release 0.4.0: {longest_time:?} against {limit_milliseconds} ms"
    );
}

/// Returns the outcomes of the asked peers, in the order of the list.
pub fn list_outcomes(record: &SyncRecord) -> Vec<PeerOutcome> {
    record.outcome.peers.iter().map(|peer| peer.outcome).collect()
}
