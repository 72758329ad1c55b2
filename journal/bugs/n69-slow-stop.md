# N69: SIGTERM had no deadline

Found by a model that read the code of the stop.

**Symptom.** A node that waited for a read, a merge or a reorg ignored SIGTERM for as long as that took. A service manager then killed it, before it had saved its pool.

**Cause.** The stop ran on the threads that were blocked, and the pool was saved last.

**Fix.** The signal's handler sets an alarm, whose handler exits with status 1 after 8 s. An entry's drain extends that by its duration. After 5 s the node saves its pool without waiting for its jobs,
and keeps the journal for a reorg among them. The store needs no clean stop.

**Tests.** `sigterm_ends_a_node_that_is_blocked_in_a_read`, `pool_is_saved_while_a_job_delays_the_stop`.

`sigterm_during_a_start_a_repair_a_download_or_a_reorg_loses_no_transaction` stops a process with full blocks in each of those phases. In one run, the six stops took 20 to 226 ms.

**Limit.** If the disk has stalled, the pool is not saved, and the kernel may delay the exit. The journal has the transactions that nobody resends.
