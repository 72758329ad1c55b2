# C6: no mutation test in CI

Found by a model that read the tests' history and wrote none of the product.

**Symptom.** Only `scripts/check-release` ran mutants. So the verifier and the table of requests gained rules that none of their own tests covered.

**Fix**, until [CI was shortened](../ci-time.md). `.ci/run` mutates the eight files that decide an adoption. Its 478 mutants took 2,850 s of CPU time in 10 shards on a busy machine, and the tool's installation 130 s.
The dependencies are built once and copied to each shard. A limit on CPU time ends an endless loop. The timeout on the wall clock rose from 2 to 30 minutes, so that load does not fail a run.
None of those mutants reaches either limit.

**Runs.** Most new tests were written before them, from reading the code that changed after a475eb0.

| mutants | run | caught | do not compile | missed at first | still missed |
|---|---|---|---|---|---|
| verifier, all | 1,007 | 909 | 98 | 5 | 0 |
| client's table and draw, all | 399 | 340 | 58 | 1 | 1 |
| chain, changed functions | 6 | 3 | 3 | 0 | 0 |
| removals in the verifier's changed lines | 256 | 239 | 17 | 3 | 0 |
| removals in the table's changed lines | 99 | 90 | 9 | 0 | 0 |

Not run: about 760 removals in unchanged lines of the verifier and the client, the rest of the chain crate, and the proof crate, which has not changed.

The verifier's survivors were gaps in its tests: the first request that can withdraw a known tip, a refusal's message, the SYNs of a refused connect,
a `supporter_count` above 12 in a stored close race, the limit of a lookup, and the restart after an unsent datagram.

**The client's survivor showed a bug.** Nothing assigned `RequestTable::last_connect_time`, so returning zero changed nothing. A sync without UDP that loses connects
thus held them back only for its first 10 s, instead of making one every 10 s. Assigning it [failed a test](l1-lasting-collapse.md), so the field and that promise were removed. The excess connects are part of L2.

**Tests.** The verifier's `uplink.rs`, `overloaded_machines.rs`, `local_failures.rs`, `known_tip_sources.rs`, `audited_work.rs` and `counted_peers.rs`,
and the table's `congestion_signals.rs` and `reported_traffic.rs`.
