# K36, T79: a name without a complete answer blocks the syncs that draw it (open)

K36 was found by a model that compared the documents with the code, and T79 by one that tested the wallet.

**Symptom.** Without monitors, a sync refuses with `unresolved_name` if a drawn name is removed, or if the resolver fails its AAAA queries. With them it takes 4 s.

**Cause.** A machine without an address never times out ([names.md](../names.md), [T71](t71-partial-lookup.md)).

**Why it stays.** Each has a twin with the same lookups and replies, in which adopting gives a lighter fork:

| refusal | twin |
|---|---|
| The name is removed, and 7 peers agree. | The resolver fails for the only honest name: `each_failure_of_a_lookup_causes_an_early_refusal_that_names_the_peer`. |
| The AAAA query fails, and the IPv4 machine agrees. | That machine lags, and the hidden one is current: `a_partial_lookup_lets_no_fork_win_whether_the_known_machine_is_dead_or_lags`. |

With monitors, the 4 s let a repeated lookup reach that machine, which protects more than the floor does.

**Expected failures.** `a_removed_name_blocks_no_sync_without_monitors`, and `cases/open/t79_failing_aaaa_blocks_healthy_sync.py`.
