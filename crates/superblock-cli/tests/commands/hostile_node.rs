//! Hostile node processes against the real client.

use std::{path::Path, time::Duration};

use superblock_chain::BlockReference;
use superblock_client::{Environment, PeerOutcome, UndecidedReason, io::Session};
use superblock_client_core::sync::{SyncOptions, SyncOutcome};
use superblock_harness::devnet::{Devnet, DevnetOptions};
use superblock_testkit::{
    adversary::{AdversaryOptions, DatagramFault, Fault, Strategy},
    generator::HistoryOptions,
    interrupt::Interrupt,
};
use tokio::task::JoinSet;

use crate::support::{Workspace, wait_until};

/// One more than the supporters that overrule a silent claim.
const HONEST_COUNT: usize = 13;

fn start_devnet(
    workspace: &Workspace,
    honest_count: usize,
    adversaries: Vec<AdversaryOptions>,
    mining_interval: Option<Duration>,
) -> Devnet {
    let executable = Path::new(env!("CARGO_BIN_EXE_superblock"));
    let options = DevnetOptions::new(
        executable,
        &workspace.get_path("net"),
        HistoryOptions::new(4000, 1),
        honest_count,
    );
    Devnet::start(&DevnetOptions { adversaries, mining_interval, ..options }, &Interrupt::default()).unwrap()
}

/// Syncs once per adversary, concurrently. Its node is the first candidate, and the honest nodes
/// follow. Checks the results with default settings, and returns the honest tip and the outcomes with a quorum.
fn sync_against_each(adversaries: &[AdversaryOptions]) -> (BlockReference, Vec<SyncOutcome>) {
    let workspace = Workspace::new();
    let devnet = start_devnet(&workspace, HONEST_COUNT, adversaries.to_vec(), None);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let run_syncs = |supporter_count| {
        let mut tasks = JoinSet::new();
        for (index, hostile_peer) in devnet.network.peers[HONEST_COUNT..].iter().enumerate() {
            let candidates =
                [std::slice::from_ref(hostile_peer), &devnet.network.peers[..HONEST_COUNT]].concat();
            let consensus = devnet.network.consensus.clone();
            let timeout = Duration::from_secs(8);
            let options = SyncOptions {
                supporter_count,
                claim_timeout: timeout,
                request_timeout: timeout,
                deadline: Duration::from_secs(120),
                ..SyncOptions::default()
            };
            let sync = async move {
                let mut session = Session::new(&consensus, &candidates, Environment::default());
                (index, session.run_sync(options, None).await)
            };
            tasks.spawn_on(sync, runtime.handle());
        }
        let mut outcomes = runtime.block_on(tasks.join_all());
        outcomes.sort_by_key(|(index, _)| *index);
        Vec::from_iter(outcomes.into_iter().map(|(_, outcome)| outcome))
    };
    let honest_tip = devnet.nodes[0].fetch_status().unwrap().tip;
    for (adversary, outcome) in adversaries.iter().zip(run_syncs(SyncOptions::default().supporter_count)) {
        let is_expected = match &outcome.result {
            Ok(verified) => verified.tip() == honest_tip,
            Err(UndecidedReason::SilentHigherClaim { peers, .. }) => *peers == [0],
            Err(UndecidedReason::CloseRace { .. }) => adversary.strategy == Strategy::CloseRace,
            Err(_) => false,
        };
        assert!(
            is_expected,
            "{adversary:?} with default settings: {:?}",
            outcome.result.map(|chain| chain.tip())
        );
    }
    (honest_tip, run_syncs(SyncOptions::MINIMUM_SUPPORTER_COUNT))
}

fn build_options(strategy: Strategy, fault: Fault) -> AdversaryOptions {
    AdversaryOptions { fork_depth: 2000, fault: Some(fault), ..AdversaryOptions::new(strategy, 1) }
}

#[test]
fn client_adopts_the_honest_tip_under_every_strategy() {
    let adversaries: Vec<_> =
        Strategy::ALL.iter().map(|strategy| build_options(*strategy, Fault::None)).collect();
    let (honest_tip, outcomes) = sync_against_each(&adversaries);
    for (adversary, outcome) in adversaries.iter().zip(outcomes) {
        assert!(outcome.peers[0].tip.is_some(), "{adversary:?} made no claim");
        assert_eq!(outcome.peers[0].tip == Some(honest_tip), adversary.strategy == Strategy::Impostor);
        match outcome.result {
            Ok(verified) => assert_eq!(verified.tip(), honest_tip, "{adversary:?}"),
            Err(reason) => {
                assert_eq!((adversary.strategy, reason.get_code()), (Strategy::CloseRace, "close_race"))
            }
        }
    }
}

#[test]
fn each_valid_fork_wins_without_an_honest_peer_unless_its_ancestors_are_forged() {
    for strategy in Strategy::ALL.iter().filter(|strategy| strategy.has_adoptable_fork()) {
        for has_forged_ancestors in [None, Some(true)] {
            let (workspace, options) = (Workspace::new(), build_options(*strategy, Fault::None));
            let devnet =
                start_devnet(&workspace, 1, vec![AdversaryOptions { has_forged_ancestors, ..options }], None);
            let result = devnet.check_unopposed_fork();
            let result = result.map_err(|error| error.downcast::<UndecidedReason>().unwrap().get_code());
            let fork_tip = devnet.nodes[1].fetch_status().unwrap().tip;
            assert_eq!(
                result,
                has_forged_ancestors.map_or(Ok(fork_tip), |_| Err("no_verifiable_proof")),
                "{strategy}"
            );
        }
    }
}

#[test]
fn forged_ancestors_do_not_raise_the_reported_fork_point() {
    let options = build_options(Strategy::PrivateFork, Fault::None);
    let (honest_tip, outcomes) = sync_against_each(&[AdversaryOptions {
        fork_depth: 40,
        has_forged_ancestors: Some(true),
        ..options
    }]);
    let report = &outcomes[0].peers[0];
    assert_eq!(report.outcome, PeerOutcome::Lighter);
    assert!(report.fork.is_none_or(|fork| fork.fork_point.height <= honest_tip.height - 40), "{report:?}");
}

#[test]
fn each_kind_of_fault_reaches_the_client_through_the_socket() {
    let cases = [
        (Fault::Silence, PeerOutcome::Silent),
        (Fault::Reset, PeerOutcome::Silent),
        (Fault::ClaimOnly, PeerOutcome::Silent),
        (Fault::UnknownTip, PeerOutcome::Silent),
        (Fault::Drip, PeerOutcome::Silent),
        (Fault::RandomFrame, PeerOutcome::Silent),
        (Fault::Flood, PeerOutcome::Silent),
        (Fault::Trickle, PeerOutcome::WrongReply),
        (Fault::Delay, PeerOutcome::WrongReply),
        (Fault::RandomMessage, PeerOutcome::WrongReply),
        (Fault::HugeCount, PeerOutcome::WrongReply),
    ];
    let (honest_tip, outcomes) =
        sync_against_each(&cases.map(|(fault, _)| build_options(Strategy::InflatedWork, fault)));
    for ((fault, expected_outcome), outcome) in cases.into_iter().zip(outcomes) {
        assert_eq!(outcome.result.map(|verified| verified.tip()), Ok(honest_tip), "{fault}");
        assert_eq!(outcome.peers[0].outcome, expected_outcome, "{fault}");
    }
}

#[test]
fn each_datagram_fault_reaches_the_client_through_the_socket() {
    let cases = [
        (DatagramFault::Ignore, PeerOutcome::WrongReply),
        (DatagramFault::LateFallback, PeerOutcome::WrongReply),
        (DatagramFault::Garbage, PeerOutcome::WrongReply),
        (DatagramFault::Oversized, PeerOutcome::WrongReply),
        (DatagramFault::LateClaim, PeerOutcome::WrongReply),
        (DatagramFault::BadSignature, PeerOutcome::WrongReply),
        (DatagramFault::Replay, PeerOutcome::WrongReply),
        (DatagramFault::Repeat, PeerOutcome::WrongReply),
        (DatagramFault::RefuseStream, PeerOutcome::Silent),
        (DatagramFault::ResetStream, PeerOutcome::Silent),
        (DatagramFault::SilentStream, PeerOutcome::Silent),
        (DatagramFault::LateStream, PeerOutcome::WrongReply),
        (DatagramFault::OtherTip, PeerOutcome::WrongReply),
    ];
    let (honest_tip, outcomes) = sync_against_each(&cases.map(|(fault, _)| AdversaryOptions {
        datagram_fault: Some(fault),
        ..build_options(Strategy::InflatedWork, Fault::None)
    }));
    for ((fault, expected_outcome), outcome) in cases.into_iter().zip(outcomes) {
        assert_eq!(outcome.result.map(|verified| verified.tip()), Ok(honest_tip), "{fault}");
        assert!(outcome.peers[0].tip.is_some(), "{fault}");
        assert_eq!(outcome.peers[0].outcome, expected_outcome, "{fault}");
    }
}

#[test]
fn hostile_nodes_keep_up_with_a_growing_chain() {
    let workspace = Workspace::new();
    let adversaries =
        [Strategy::Impostor, Strategy::Stall].map(|strategy| build_options(strategy, Fault::None));
    let devnet = start_devnet(&workspace, 1, adversaries.to_vec(), Some(Duration::from_millis(200)));
    let fetch_tips =
        || [0, 1, 2].map(|index| devnet.nodes[index].fetch_status().ok().map(|status| status.tip));
    let first_claim = wait_until("the stalling node answers", || fetch_tips()[2]);
    wait_until("both claims follow the honest chain past the first one", || {
        let [honest, impostor, staller] = fetch_tips();
        (honest?.work > first_claim.work && impostor == honest && staller?.work > honest?.work).then_some(())
    });
}

#[test]
fn hostile_node_refuses_an_address_outside_loopback() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 10 --seed 1 --output-directory history", 0);
    workspace.assert_error(
        "hostile-node --network history/network.toml --history-directory missing --key-file key \
         --listen 0.0.0.0:0 --http 127.0.0.1:0 --strategy stall",
        &["only on loopback", "0.0.0.0:0"],
    );
}

#[test]
fn measure_forgeries_reports_each_technique_with_and_without_an_honest_peer() {
    let report = Workspace::new().run_json("measure-forgeries --plans 4 --repeats 2", 0);
    assert_eq!(report["rows"].as_array().unwrap().len(), 12);
    assert!(report["adopted_count"].as_u64().unwrap() > 0);
}
