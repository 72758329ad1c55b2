# Load generator and scenario timeline

## Links in user space

Each client needs its own round trip, bandwidth and loss. Kernel queueing disciplines need root and shape an
interface, not a client. A proxy per client doubles the sockets and system calls. The generator instead wraps the
client's own TCP stream and delays what it reads, which took 0.5% of its CPU profile at 100 ms. The cost is that
congestion control is not modelled. Nodes are separate processes, so their links and partitions do use proxies.

## Where the generator's time goes

`perf record` of `superblock load --rate 1000 --round-trip 100ms`, 20 nodes, 4 million blocks: kernel 35%,
X25519 18%, allocator and copies 13%, SHA-256 8%, difficulty 3%, header pool 3%. No function of the scheduler or
the recorder reached 0.4%. That is the real client's cost, eight connections and handshakes per sync. Caching
verified headers between clients would remove about a fifth, but then the clients would no longer verify every
answer.

CPU seconds for 1,222 syncs at 300 a second, three alternating runs, start-up included, load average about 80 on
32 cores:

| runtime threads | CPU seconds | p99 |
|---|---|---|
| 1 | 3.29, 3.61, 3.13 | 2,828, 2,853, 2,084 ms |
| 4 | 4.18, 4.27, 4.05 | 337, 332, 376 ms |
| 32 | 4.02, 4.29, 4.35 | 332, 324, 335 ms |

One thread saves a fifth of the CPU time, and cannot keep up. A single-threaded runtime per core might keep that
saving, but was not built: a burst would lose work stealing, and one process per core gives the same effect.

## The timeline's clock stops during an event

With absolute times, a slow machine starts "phones return after the heal" before the heal has finished, and the
scenario tests something else. Rate changes and bursts are therefore events too, and the clock stops while an
event waits. One file then serves the full run and the small one in CI. Bounds that depend on speed are in a
separate table, `[targets]`.

## Deep partitions

Timestamps rise by at least a second a block and the difficulty follows them, so thousands of blocks cannot be
mined live in seconds: 3,000 blocks would raise the difficulty over a thousandfold. The partition scenario mines
the winning side's 3,000 blocks over the past 50 hours, offers them to that side, and lets both sides mine live
from there.

## Runs that failed

- All six scenarios at once, at a load average of 200: no violation, but the generator stalled for seconds and
  its clients refused with `suspended`, as a phone would. In `restarts`, retries then piled up to the descriptor
  limit and 8,272 of 13,259 syncs were recorded as not started. In `partition`, 16 phones whose stored tips were
  on the losing side ran out of header budget while their peers were up to 17 blocks apart.
- `restarts` missed its target of no retry in the rolling phase, with 8. All 8 had started less than 90 ms before
  the simultaneous kill of every node, and were counted in the phase of their start. The first correction began
  the next phase a second before that kill. An independent check found the original bound wrong, since a client must
  refuse when every peer dies under it, but the correction too loose: it exempted about 200 syncs to excuse about 10.
  That second is now the phase `recovered`, in which no attempt may *end* undecided, and `rolling` keeps its bound by
  start time. Three runs at 4 million blocks met both (load average 10 to 14). Their 10, 11 and 11 retries from
  `recovered` had started at most 80 ms before the kill, and failed at least 489 ms after it.
- A node that caught up 4 million blocks from an empty disk reached 174 MB of private memory in the first run of
  `disk-recovery`, and 36 MB after the node was changed.
