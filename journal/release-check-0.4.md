# The checks before release 0.4.0

They ran at commit 08aa8ec on one machine, whose other cores were busy.

**Recorded check.** A model that wrote none of the product recorded 4 million blocks on 20 nodes and 2 replicas, with 17 hostile nodes, 64 wallets, an overload, and faults of processes, links and disks.
Its checker is not part of this repository. It detects 36 of 36 planted violations, and 472 violations at a475eb0. It found none in 5,617 wallet calls and 39,751 syncs of the load.
But 238 wallet syncs were refused or took over 10 s, 135 of them for a hostile peer. So did 18,763 syncs of the load, 16,004 of them in the overload.
It exercises no names, proxies, bindings, wrong clocks, `supporter_count` or hostile members of the peer network.

**Scenarios.** One run of each had no violation. `hostile-third` missed its p99.9 with 22.9 s. In `reorg-burst`, 955 syncs overlapped the reorg instead of at least 1,000.
`restarts` met its targets. `measure-adversaries` and the full mutation tests were not run.

**Cases.** 92 of the 96 scripts without an overload passed. The 12 about tips passed three times, and the two intermittent ones about nodes ten more times.

| case | result |
|---|---|
| `full_disk_loses_pool_silently` | It expects the stop to fail, which now succeeds. |
| `staging_lock_blocks_honest_download`, `killed_sync_freezes_stable_send` | Each stops at a precondition. |
| `inbound_peers_exceed_memory` | It measured 87 MB against a limit of 300 MB. Then its own Python process aborted at exit. It passed on two earlier builds. |

**Overloads.** `overload_gives_lighter_fork` passed three times, and `collapse_at_packet_limit` and `collapse_under_fork` once each. `collapse_after_faults` failed with 47%: see [L1](bugs/l1-lasting-collapse.md).

**One unexplained failure.** Beside those overloads, a sync of `each_datagram_fault_reaches_the_client_through_the_socket` ended as `suspended`, so its task had not run for 5 s.
The test passed in the next 31 runs, which had no overload beside them.

**A wrong test.** Under emulation, `a_proxy_that_closes_is_a_local_failure_only_before_the_connect_request` once took the driver's wake-up after 150 ms for the connection's result.
It now skips wake-ups, and requires the same first result.
