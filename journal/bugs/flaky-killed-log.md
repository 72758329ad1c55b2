# A test expected a killed node's standard error to be complete

Found by a model that repeated the tests and wrote none of the code.

**Symptom.** `histories_logs_and_disks_merge_and_real_block_loss_is_caught` had an `unchecked_count` of 21 in 1 of 28 runs.

**Cause.** The node writes standard error through a queue, so SIGKILL can lose the lines of its last saved block. The checker then cannot link the later blocks.
In 1 of 104 runs with both logs, standard error gave 21 and the event log 0. The event log never gave more.

**Fix.** The test records with `--event-log`, as [testing.md](../../docs/testing.md#a-run-across-machines) prescribes. Its bounds are unchanged, and standard error must still show the restart and the lost blocks.
