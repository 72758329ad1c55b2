# A test's table of limits lacked the fourth step of hellos

Found by a model that repeated the tests.

**Symptom.** `dead_replica_costs_one_hedge_and_a_key_counts_once` panicked with an index out of bounds in 5 of 600 runs.

**Cause.** Its limit depends on the number of hellos. If the first four all reach dead machines, the fourth step sends three more, and the table ended at five.

**Fix.** Seven hellos have the fourth step's limit, which is unchanged. 1,500 runs then passed.
