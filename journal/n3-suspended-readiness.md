# N3: a stranger suspended readiness

Found by a model that tested the node and wrote none of it.

**Symptom.** One block made every node unready. Cases: `one_block_stops_all_nodes`, `two_blocks_suspend_readiness`, `chained_claims_delay_readiness`.

**Cause.** A false fork point made stored blocks count as new, and each new key had its own grace.

**Fix.** Suspending readiness takes more than k blocks of new work, and all strangers share one grace.

**Test.** `one_block_after_a_false_fork_point_does_not_suspend_readiness`.

**Cost.** Not measured.
