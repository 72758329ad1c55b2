# T6: a lagging replica answered for its peer

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An orphaned branch won. Case: `lagging_replica_wins`.

**Cause.** One supporting machine ended the windows of the others.

**Fix.** By default each machine has its window. Open: a relayed claim still answers for a name that has not been resolved.

**Test.** `a_replica_on_the_lighter_fork_does_not_answer_for_a_slower_one`.

**Cost.** A dead replica costs 4 to 6 s in simulation.
