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

## Floods on a shared core

**Problem.** At the default priority, with a load average of 100 on 32 cores, 133 figures missed their limits. Even at a raised priority, one address that
flooded relay requests by UDP made other phones' syncs fail, though only in a whole run.

**Wrong guesses.** We blamed the kernel filter's threshold, and then state left by earlier floods. On an idle core the same sequence of floods passed. The
fault needs a backlog of relayed answers, which either a shared core or a slow listed peer causes. The benchmark now has both: a peer that pauses for 350 ms,
and `--busy-threads`. It also counts failed calls and wrong tips separately, which showed that **phones had adopted the fork**.

Each row is one run with 3 busy threads on the node's core, and includes the rows above it. A cell has the failed calls and wrong tips among 300, or else
the p99 of `confirm` in seconds. The number of addresses follows each kind.

| change | `udp-relay`, 1 | `udp-opening`, 100 | `handshake`, 100 | `argument`, 100, on 18,000 connections |
|---|---|---|---|---|
| none (`c176e69`) | 62, 19 | 105, 13 | 41, 0 | 175, 0 |
| Relayed answers are jobs of their source. The filter samples SYNs, and at most doubles a probability per interval. Accepts pause only for over 256 sources. | 1.29 | 2.59 | 2.17 | 4, 0 |
| The filter counts queued instead of expired datagrams, and adapts early when the socket fills. A turn drains the listen backlog. (`35aadff`) | 1.29 | 2.24 | 3.69 | 3.85 |
| Busy sources share 100 accepts a second through the filter. Accepts never pause, and the backlog is 1,024. (`e98f675`) | 1.38 | 2.54 | 1.32 | 1.32 |

The changes of one row were not measured separately. With only the slow peer, `udp-relay` put `confirm` at 2.33 s before them, and 1.17 s after.

- **A short backlog is not fair.** It is one queue, so one address fills it whenever accepts are limited. Without any limit, separate provers verified 68% of
  22,000 syncs/s instead of all, because most of a connection's cost is the kernel's. The limit therefore moved into the filter, where it has a source.
- **A flood grows by addresses.** A trace showed that each new address overflowed the socket for the 500 ms until its datagrams expired, for 4 s in all.
- **Claims need their own probability.** In `starved-request-flood`, all phones share one address, whose audits exceed its share. With one probability per
  source, the kernel dropped its claim requests too, and 844 of 1,463 phones adopted the fork. With two (`2593959`), none did, and 545 refused.
- Two more were found by reading: invalid datagrams were never sampled, and a flood of joins displaced another node's connection before its `Hello` arrived.

**Cost.** 500 phones a second overload a quarter of a core even without a flood. Of 5,000 behind one address, 599 failed before and 1,400 to 1,900 now, because the
accept limit holds more strictly. From 5,000 addresses, 433 failed before, and 340 to 1,800 now.

**Whole runs.** The manual has those of `db3aa7a`. Two earlier ones on one core passed too, with `confirm` at 1.17 and 1.23 s, and one on a quarter of a core reached 3.97 s. In those, a flood could
begin while the filter still sampled its address, so the benchmark now waits between floods. The miss on four cores, 2.25 s under `udp-relay`, was
neither repeated nor diagnosed. On a quarter of a core, `udp-claim` from one address gave 1.4 to 1.6 s in short runs before `2593959`, and about 3 s as the first
flood of both later whole runs. We did not establish whether the position or the later code causes that.
