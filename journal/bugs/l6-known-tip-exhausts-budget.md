# L6: the wait for a known tip uses up the traffic budget

Found by a model that tested the [budget](l1-traffic-budget.md) and wrote none of it. Case: `budget_hides_blocking_peer`.

**Symptom.** With 32 peers of 4 addresses each and one unready node, syncs gave `deadline` after 7 to 9 s, and named nobody.

**Cause.** The wait asked all 128 machines every 2 s. And the refusal kept only the peers that had timed out, which an unready peer has not.

**Fix.** The wait asks at most six of the winner's claimants again, and the refusal always names the peers of a known tip.

**Test.** `a_known_tip_is_awaited_and_named_despite_many_machines_or_overload_marks`.
