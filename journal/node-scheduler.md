# One scheduler for all client work

This supersedes the queue orders of [overload.md](overload.md), the read threads of [stateless-server.md](stateless-server.md)
and the rotating ranks of [stateless-load.md](stateless-load.md).

**Problem.** 0.3.0 had a datagram queue, a handshake queue and two read pools. Only the handshake queue knew a request's source,
and `Argument` ran on the runtime of block relay. One address with 1.7 MB of valid requests stalled audits until phones adopted a
lighter fork, and 10,000 connections delayed blocks by 44 s.

All figures are from a 32-core virtual AMD EPYC whose load average was 50 to 190, so single runs vary by a third or more.
[performance.md](../docs/performance.md#floods) has the result.

## The unit of work

Only the last of these was built.

| option | why not |
|---|---|
| A semaphore with a fair order | Reads, decryption, writes and closes stay on the runtime, uncharged. |
| Closures for a pool of threads | Two thread switches per request. A read pool cost 12% in [prover-speed.md](prover-speed.md). |
| **The scheduler polls each connection's future** | Chosen: every system call is charged, and the connection's code has no queue in it. |

A job on the server's own thread can wait for the disk, but most nodes have the whole chain in the page cache. A long turn with a
major page fault therefore moves admitted jobs to further threads for 30 s. The first such job still delays the claims behind it. With an
evicted history and a flood of openings, a claim and its update took 8 to 46 ms (10 phones). We did not measure a slow disk.

## The order

| change | effect by itself |
|---|---|
| A source in debt waits for a virtual time | Sources whose requests cost 10, 100 and 1,000 µs got 22%, 32% and 46% of the time. A credit of 1 ms brought all within a tenth. |
| Least finish time first, with a head start of 5 ms for a new source | With 100 addresses on TCP, `confirm` took 1.3 to 1.5 s against 1.25 s with one address. Afterwards both took 1.13 s. The client changed in between, so only the difference counts. |
| A kernel filter that samples a flooding source | Before: a UDP flood of openings overflowed the socket, and a sync's p99 was 1.8 to 3.3 s. After: 0.76 s, and twice the openings a second. The later run also had a higher priority on the busy machine. |
| The filter estimates from queued instead of dropped requests | Drops arrive 250 ms late, so the first rule oscillated. The node read 8.5 times what it served, and now 2 times. |
| One job after each 32 relay answers, instead of all answers first | Under a UDP flood of relay requests, a sync's p99 fell from 5.7 s to 0.72 s. |
| Jobs wait while the UDP send buffer of 128 KiB is full | On a 10 Mbit/s interface flooded with updates by one address, 10 of 10 phones got a claim and an update in 0.44 s. With 0.3.0 none did. |

Wrong guess: we expected that reading a datagram costs too little to matter. At 250,000 a second, reading, decoding and dropping took
half of a core.

The weight of admitted work grows with its sources. A fixed 6 to 1 would let one address take six sevenths from thousands of new
phones, and a fixed 1 to 1 would admit more syncs than their audits can finish. An IPv6 source is a /48, because one subscriber can have
65,536 prefixes of /64. Neither choice was measured against its alternative.

## Cheaper requests

| request | before | after | change |
|---|---|---|---|
| Inclusion in a full block | 550 µs | 14 µs; 220 µs over 500 blocks, half of which are cached | The lookup and the path share one cached tree. |
| Opening of 32 recent blocks | 95 to 150 µs without the send | 76 to 92 µs with it | A contiguous copy of the last 65,536 blocks' hashes and work |
| The same, only by decoding records inline | 133 µs | 123 µs | |

The two opening figures come from different tools, so the gain is not exact. We expected a factor of 3 and did not get it.
`Argument` takes 13 µs to build, and was left alone: its harm came from the shared runtime.

The scheduler's accounts cost the claim path 3 to 4% in a profile. Reusing one reply buffer did not measurably win that back.

## The lease

A paused node used to answer the requests in its socket as ready. A lease alone leaves a race: the watchdog renews it before the
node has read its peers' announcements. An expired lease is therefore a fault for one second. A node that runs, but does not get the
blocks that its seeds announce, is still ended by `behind_peers` after 5 s, and a silent partition by the peer timeout of 10 s.

## Paced accepts undo the fairness

The floods were measured before a starved node began to [pace its accepts](relay-load.md) at 100 a second. Repeated afterwards, at the default priority with a load average of 100 on 32 cores,
133 figures missed their limits, and `confirm` or `send` failed under dozens of floods. Most of those rows held few connections, so the likely cause is the pacing: the kernel's backlog is one queue, and a flood fills it.
Floods of relay requests by UDP made syncs fail too. Pacing has to be per source. Before that pacing and the longer turns, 20 one-core provers collapsed at 18,000 syncs a second, so a change needs both measurements.

## An open fault: floods of relay requests

In a whole run, one address that floods relay requests by UDP makes other phones' syncs fail, even at a raised priority. With `--kinds udp-relay` alone, their p99 is 0.74 s, so the state that earlier
floods leave probably matters. The first guess was the kernel filter's threshold, which was removed after a run of that one kind without a control. Both results are the same with and without it, so it was restored.
