//! Faults at every operation of every kind of change.

use superblock_chain::ChainView;
use superblock_store::{
    Limits, Store, StoreError,
    simulation::{Fault, Operation, PowerLoss, SimulatedDirectory},
};

use crate::model::{Model, SMALL_LIMITS, build_consensus, populate_store};

const TEAR_COUNT: u64 = 24;

#[derive(Clone, Copy, Debug)]
enum Change {
    Commit { fork_height: u64, block_count: u64 },
    Repair,
    Merge,
}

/// The populated store has its tip at height 44 and its tail from height 41.
const CHANGES: [Change; 9] = [
    // An append, and a reorg inside the tail.
    Change::Commit { fork_height: 44, block_count: 1 },
    Change::Commit { fork_height: 42, block_count: 3 },
    // A reorg below sealed history that fits the log.
    Change::Commit { fork_height: 5, block_count: 2 },
    // A seal, and a seal during a reorg.
    Change::Commit { fork_height: 44, block_count: 7 },
    Change::Commit { fork_height: 20, block_count: 7 },
    // A bulk append, and a bulk reorg below sealed history.
    Change::Commit { fork_height: 44, block_count: 40 },
    Change::Commit { fork_height: 5, block_count: 50 },
    Change::Repair,
    Change::Merge,
];

/// One change with one fault, after it has returned.
struct Run {
    directory: SimulatedDirectory,
    store: Store,
    old_model: Model,
    new_model: Model,
    result: Result<(), StoreError>,
    operations: Vec<Operation>,
}

impl Run {
    fn new(change: Change, fault: Option<Fault>) -> Self {
        let directory = SimulatedDirectory::default();
        let limits = match change {
            Change::Merge => Limits { segment_block_count: 4, ..SMALL_LIMITS },
            _ => SMALL_LIMITS,
        };
        let old_model = populate_store(&directory.open_store(&build_consensus(), limits).unwrap());
        let merge_limits =
            Limits { segment_block_count: 32, segment_transaction_byte_count: 1 << 20, ..limits };
        let store = directory.open_store(&build_consensus(), merge_limits).unwrap();
        let mut new_model = old_model.clone();
        directory.set_fault(fault);
        let result = match change {
            Change::Commit { fork_height, block_count } => {
                new_model = old_model.mine_branch(fork_height, block_count, 100);
                new_model.commit_to(&store).map(drop)
            }
            Change::Repair => store.repair_segment(1, old_model.list_peer_blocks(1)).map(drop),
            Change::Merge => store.merge_segments().map(|is_merged| assert!(is_merged)),
        };
        let operations = directory.list_operations();
        directory.set_fault(None);
        Self { directory, store, old_model, new_model, result, operations }
    }

    /// Returns the chains that recovery may find: an acknowledged change must survive.
    fn list_permitted_models(&self) -> Vec<&Model> {
        [&self.new_model].into_iter().chain(self.result.is_err().then_some(&self.old_model)).collect()
    }

    fn check_power_losses(&self) -> Result<(), String> {
        check_power_losses(&self.directory, &self.list_permitted_models())
    }

    /// Restarts without a power loss. What the store then serves must survive one.
    fn check_restart(self) -> Result<(), String> {
        let (_, model) = recover_store(&self.directory, &self.list_permitted_models())?;
        check_power_losses(&self.directory, &[model])
    }
}

/// Opens `directory` and returns the one of `models` that it holds.
fn recover_store<'a>(
    directory: &SimulatedDirectory,
    models: &[&'a Model],
) -> Result<(Store, &'a Model), String> {
    let store = directory.open_store(&build_consensus(), SMALL_LIMITS).map_err(|error| error.to_string())?;
    let view = store.view();
    let model = models.iter().find(|model| model.chain.read_tip() == view.read_tip());
    let model = model.ok_or_else(|| format!("recovered the unexpected tip {:?}", view.read_tip()))?;
    model.compare_reads(&view).pop().map_or(Ok((store, model)), |error| Err(error.to_string()))
}

/// Checks that every power loss leaves one of `models`, and a store that commits durably again.
fn check_power_losses(directory: &SimulatedDirectory, models: &[&Model]) -> Result<(), String> {
    for power_loss in (0..TEAR_COUNT).map(PowerLoss::Tear).chain([PowerLoss::Discard]) {
        let directory = directory.copy_after_power_loss(power_loss);
        let (store, model) =
            recover_store(&directory, models).map_err(|error| format!("{power_loss:?}: {error}"))?;
        let next_model = model.mine_blocks(1, 200);
        next_model.commit_to(&store).map_err(|error| error.to_string())?;
        recover_store(&directory.copy_after_power_loss(PowerLoss::Discard), &[&next_model])?;
    }
    Ok(())
}

#[test]
fn crash_at_every_operation_leaves_the_old_or_the_new_chain() {
    for change in CHANGES {
        for index in 0..=Run::new(change, None).operations.len() {
            let run = Run::new(change, Some(Fault::CrashAt(index)));
            assert_eq!(run.check_power_losses(), Ok(()), "{change:?}, crash at {index}");
            assert_eq!(run.check_restart(), Ok(()), "{change:?}, crash at {index}");
        }
    }
}

#[test]
fn crash_at_every_operation_of_creation_and_recovery_loses_nothing() {
    let consensus = build_consensus();
    let run = Run::new(Change::Commit { fork_height: 44, block_count: 40 }, Some(Fault::CrashAt(8)));
    let cases =
        [(SimulatedDirectory::default(), Model::new(consensus.clone())), (run.directory, run.old_model)];
    for (original_directory, model) in cases {
        for index in 0.. {
            let directory = original_directory.copy_after_power_loss(PowerLoss::Tear(index as u64));
            directory.set_fault(Some(Fault::CrashAt(index)));
            let result = directory.open_store(&consensus, SMALL_LIMITS);
            assert_eq!(check_power_losses(&directory, &[&model]), Ok(()), "crash at {index}");
            if result.is_ok() {
                break;
            }
        }
    }
}

fn assert_failure_is_contained(change: Change, fault: Fault) {
    let run = Run::new(change, Some(fault));
    assert!(matches!(run.result, Err(StoreError::Io { .. })), "{change:?}, {fault:?}: {:?}", run.result);
    run.old_model.assert_matches(&run.store.view());
    let retry_result = run.old_model.mine_blocks(1, 300).commit_to(&run.store);
    assert!(
        matches!(retry_result, Err(StoreError::Failed { .. })),
        "{change:?}, {fault:?}: {retry_result:?}"
    );
    assert_eq!(run.check_power_losses(), Ok(()), "{change:?}, {fault:?}");
    assert_eq!(run.check_restart(), Ok(()), "{change:?}, {fault:?}");
}

#[test]
fn failed_write_flush_or_rename_publishes_nothing_and_stops_the_store_unless_only_a_replacement_segment_failed()
 {
    for change in CHANGES {
        let operations = Run::new(change, None).operations;
        let log_index = operations.iter().rposition(|operation| *operation == Operation::Create);
        for (index, operation) in operations.into_iter().enumerate() {
            let fault = Fault::FailAt(index);
            if matches!(change, Change::Repair | Change::Merge) && Some(index) < log_index {
                let run = Run::new(change, Some(fault));
                assert!(
                    matches!(run.result, Err(StoreError::MaintenanceWrite { .. })),
                    "{change:?}, {fault:?}"
                );
                assert_eq!(run.check_power_losses(), Ok(()), "{change:?}, {fault:?}");
                assert_store_continues(&run);
                assert_eq!(Run::new(change, Some(fault)).check_restart(), Ok(()), "{change:?}, {fault:?}");
            // Unused segments are removed after the change is durable; the next open retries.
            } else if operation != Operation::Remove {
                assert_failure_is_contained(change, fault);
            }
        }
    }
}

/// Returns whether the store continues, which it must exactly if no log names the failed file.
fn assert_full_disk_is_contained(change: Change, fault: Fault) -> bool {
    let run = Run::new(change, Some(fault));
    if !matches!((change, &run.result), (Change::Repair | Change::Merge, Err(StoreError::NoSpace { .. }))) {
        let message = run.result.unwrap_err().to_string();
        assert!(message.contains("no storage space"), "{message}");
        assert!(matches!(change, Change::Commit { .. }) || message.contains("chain.log"), "{message}");
        assert_failure_is_contained(change, fault);
        return false;
    }
    assert_store_continues(&run);
    true
}

fn assert_store_continues(run: &Run) {
    run.old_model.assert_matches(&run.store.view());
    let next_model = run.old_model.mine_blocks(1, 300);
    next_model.commit_to(&run.store).unwrap();
    assert_eq!(check_power_losses(&run.directory, &[&next_model]), Ok(()), "{:?}", run.result);
}

#[test]
fn full_disk_publishes_nothing_and_stops_the_store_unless_only_a_replacement_segment_failed() {
    for change in CHANGES {
        let faults = (0..).map(|step| Fault::FullAfter(step * step * 37));
        let continuations: Vec<_> = faults
            .take_while(|fault| Run::new(change, Some(*fault)).result.is_err())
            .map(|fault| assert_full_disk_is_contained(change, fault))
            .collect();
        assert_eq!(continuations[0], !matches!(change, Change::Commit { .. }), "{change:?}");
    }
}

#[test]
fn maintenance_writes_nothing_until_it_leaves_space_for_commits() {
    let directory = SimulatedDirectory::default();
    let limits = Limits { segment_block_count: 4, ..SMALL_LIMITS };
    let model = populate_store(&directory.open_store(&build_consensus(), limits).unwrap());
    let limits = Limits { segment_block_count: 32, segment_transaction_byte_count: 1 << 20, ..limits };
    let store = directory.open_store(&build_consensus(), limits).unwrap();
    let run_jobs = || {
        [
            store.repair_segment(1, model.list_peer_blocks(1)).map(drop),
            store.rewrite_segment(1).map(drop),
            store.index_segments().map(|is_indexed| assert!(is_indexed)),
            store.merge_segments().map(|is_merged| assert!(is_merged)),
        ]
    };
    directory.set_free_bytes(8 << 20);
    directory.set_fault(None);
    for result in (0..100).flat_map(|_| run_jobs()) {
        assert!(matches!(result, Err(StoreError::NoSpace { .. })), "{result:?}");
    }
    assert_eq!(directory.list_operations(), []);
    directory.set_free_bytes((8 << 20) + 100_000);
    run_jobs().into_iter().for_each(Result::unwrap);
    model.assert_matches(&store.view());
}

/// Shows both that the crash tests can fail and that no flush of a change is redundant.
#[test]
fn every_removed_flush_is_detected() {
    for change in CHANGES {
        let operations = Run::new(change, None).operations;
        for (index, operation) in operations.iter().enumerate() {
            if !matches!(operation, Operation::FlushFile | Operation::FlushDirectory) {
                continue;
            }
            let is_detected = (index + 1..=operations.len()).any(|crash_index| {
                let fault = Fault::SkipAndCrash { skipped_index: index, crash_index };
                Run::new(change, Some(fault)).check_power_losses().is_err()
            });
            assert!(is_detected, "{change:?}: no test fails without operation {index}, {operation:?}");
        }
    }
}

#[test]
fn copied_directory_survives_a_power_loss_once_opened_even_after_an_interrupted_open() {
    let (source, consensus) = (SimulatedDirectory::default(), build_consensus());
    let model = populate_store(&source.open_store(&consensus, SMALL_LIMITS).unwrap());
    for index in 0.. {
        let directory = source.copy_without_flush();
        directory.set_fault(Some(Fault::CrashAt(index)));
        let is_opened = directory.open_store(&consensus, SMALL_LIMITS).is_ok();
        directory.set_fault(None);
        if !is_opened {
            directory.open_store(&consensus, SMALL_LIMITS).unwrap();
        }
        assert_eq!(check_power_losses(&directory, &[&model]), Ok(()), "crash at {index}");
        if is_opened {
            break;
        }
    }
}

#[test]
fn copied_segment_whose_flush_fails_is_not_served_until_it_is_rewritten() {
    let (source, consensus) = (SimulatedDirectory::default(), build_consensus());
    let model = populate_store(&source.open_store(&consensus, SMALL_LIMITS).unwrap());
    let directory = source.copy_without_flush();
    directory.set_fault(Some(Fault::FailAt(1)));
    let store = directory.open_store(&consensus, SMALL_LIMITS).unwrap();
    let defects = store.view().list_damage();
    assert_eq!(Vec::from_iter(defects.iter().map(|defect| defect.first_height)), [1]);
    assert!(store.view().read_record(1).is_err());
    store.rewrite_segment(1).unwrap();
    assert_eq!(check_power_losses(&directory, &[&model]), Ok(()));
}
