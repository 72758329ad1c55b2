# N3: a stranger suspended readiness

Found by a model that tested the node and wrote none of it.

**Symptom.** One block made every node unready for 73 s. Cases: `one_block_stops_all_nodes`, `two_blocks_suspend_readiness`, `chained_claims_delay_readiness`.

**Cause.** A partial commit counted the blocks after a fork point that the peer chooses. Each of 16 keys then got its own grace.

**Fix.** A commit suspends readiness only if it adds more than k blocks of work. All keys that are not seeds share one grace.

**Tests.** `one_block_after_a_false_fork_point_does_not_suspend_readiness` failed before the fix. `claims_under_fresh_keys_delay_for_a_bounded_time` now requires 5 s instead of 16 s.

**Cost.** An honest discovered peer gets no grace once another has used it. Validated headers can extend the one grace to 35 s.
