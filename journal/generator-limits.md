# The load generator's descriptors and CPU time

## Problem

A process here may have 20,000 descriptors. While nodes are down each client holds several connections for seconds, and the
generator skipped new clients once it had used half. It thus shed load in exactly the runs that test overload.

## Options

| option | verdict |
|---|---|
| Let a connect wait for a descriptor | The generator stays the limit, and its queue looks like a slow node. Not built. |
| Split the clients over processes | A client opens no connection for a second and then up to 32, so only the worst case is safe: 625 clients a process, each with its own stored chains. Not built. |
| Move only the connections to worker processes, multiplexed over one Unix socket each | Chosen. The count is exact, a worker has no state, and none starts while half of the descriptors are free. |

`tokio-yamux` stops all streams of a session while one is unread, so each connection is drained into a buffer of up to 1 MiB.

## Result

20 nodes of which 8 are paused, 20,000 blocks, 100 ms links, 1,200 syncs/s for 6 s with the 0.3.0 client. One run each of a development build
on a shared machine.

| | not started | p50 | p99 | p99 of the start's lag |
|---|---|---|---|---|
| before | 3,078 of 7,216 | 6.4 s | a miss | 15 ms |
| with workers, of which 3 started | 0 of 7,214 | 6.2 s | 7.8 s | 6 ms |

Two limits remain: 500,000 running clients, and the machine's ephemeral ports for each node, 28,000 by default on Linux.

## CPU time

A relay can forge or replay an honest peer's claim, so the recorder must verify every claim, and no longer one per peer and tip. A
process-wide cache of valid signatures makes the client's own verification of the same claim a lookup.

20 nodes, 1 million blocks, 100 ms links, 300 syncs/s for 10 s, four threads, one run each at a load average of 140. The times include
the start and the final check.

| generator | CPU time per sync |
|---|---|
| no cache; the recorder verifies one claim per peer and tip | 2.05 ms |
| the cache; the recorder verifies every claim | 2.21 ms |
| the same with `--direct-peers 1` | 2.22 ms |

We had hoped that clients would share signatures, but at this rate a batch has about one nonce. The machine was too busy for a
higher rate, so that gain is unmeasured. The profile is flat: the kernel has 25%, Ed25519 18%, the C library 14% and SHA-256 6%. With a
backlog of thousands of clients the C library, mostly `malloc`, grew to 30%. Another allocator was not tried, because the node shares the executable.
