# The end of a scenario made its last node unready

Found by a model that repeated the tests and wrote none of the code.

**Symptom.** `damage_under_running_nodes_is_reported_and_repaired` had a `max_unready_ms` of 1.7 in 1 of about 110 runs. That run's history was not kept.

**Probable cause.** The scenario killed its nodes one after another. In 3 of 10 small runs, the last one lost its peers and logged that it was unready. The time until its next event counts for the run.

**Fix.** All nodes have stopped before the first is killed. Sending SIGSTOP without a wait still failed the test in 1 of 16 runs under load.

**Test.** `no_node_becomes_unready_because_the_run_ends`. Without the fix it fails only if the node wins that race in one of five runs.

**Limit.** On a saturated machine, a node can miss its readiness lease of 3 s. It is then rightly unready, and the test fails: 2 of 103 runs with 14 or more at a time on 5 cores.
