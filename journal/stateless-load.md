# The stateless prover under load

**Problem.** Signed claims removed the handshake, but the first build still collapsed at 12,000 to 20,000 syncs a second on 20 provers
of one core, where a minimal server without a chain or any retry carries 30,000. `docs/performance.md` has the machines, the workload
and the final figures. Every figure here is one run of 4 to 10 s unless stated. Commit `9f08edf` has all variants, selected by
environment variables; the early download is `EARLY=0` there.

## The generator

0.2.0's opened a socket per datagram, and a backlog exhausted its ports. Clients now share one socket per worker thread, which is read
in batches, and a reply is routed by its session. Each client still runs the wallet's own session and verifies every signature. The
recorder verifies only one signature per peer and claim. A sync costs 2.6 to 4 ms of machine time, tunnel included, against 4.5 to 7.
Its TCP connections still need descriptors: in the collapses below, 12% to 16% of the syncs were not started for lack of them.

## Where the time goes

The tunnel that carries a machine's packets runs at nice -10, like interrupt work. Receiving costs it about 49 µs a packet and sending
19 (fitted to two saturated runs), and the host withholds a third of a busy core. Past saturation a node at nice 0 gets 4% to 14% of its
core: receive livelock. It then answers 3,000 of 18,000 requests a second. Three fifths of the node's own time are in the kernel.

| provers' priority | p99 near 300 ms | 24,000/s for 20 s | 30,000/s for 20 s | 40,000/s for 20 s |
|---|---|---|---|---|
| nice 0 | 11,000/s | collapse | | |
| the tunnel's | 20,000/s | | all verified, p99 443 ms | 34,000/s for 3 s, then collapse |

That is more than any change of the code gained, so the service unit now raises the priority.

**Wrong guesses.** We blamed the node's CPU time per request, and then the order of its queue. Four runs were spoiled by the first
scrub, which takes a quarter of a core for 6 s after a start: a node that restarts at 10,000 syncs/s can be overloaded by it. A test of
`nice -10` showed nothing, because Linux's autogroups confine it to the process's own session.

## Ways to carry the data

At 11,000 syncs/s, and with 2% loss at 4,000. Bytes are means for returning and new phones.

| carrier | p50 / p99 ms | KB | requests per sync | p99 with loss |
|---|---|---|---|---|
| TCP, at 4,000/s | 318 / 341 | 11.3, 19.9 | 8 and a connection | 965 |
| datagrams after a cookie | 237 / 281 | 10.7, 18.2 | 9.0 | 726 |
| datagrams paid for by padding | 224 / 438 | 13.1, 18.1 | 10.8 | 667 |
| stripes, then a cookie | 219 / 272 | 12.7, 20.3 | 8.7 | 647 |
| stripes, then padding | 218 / 291 | 13.1, 20.3 | 9.2 | not run |
| **stripes only if the update fits, else a cookie** | 218 / 264 | 11.6, 18.2 | 8.6 | 701 |

Unconditional stripes put a new phone above 20 KB, and make all 8 nodes build each update: at 15,000/s they collapsed where cookies held.

Starting the download at the third claim, not the eighth, took about 25 ms off the median, and held 13,000/s at p99 291 ms. It
costs a round trip or a second download when a heavier claim comes last, and failed the tests of shallow reorgs and of partitions.
Started a quarter of a round trip later, it gained nothing (281 against 275 ms) and still failed one. It is not shipped.

## The node

Each row changes one thing, at 11,000 syncs/s. Two runs of the base differed by up to 15 ms, so only the first three changes may matter.

| variant | p99 ms | node µs per sync | provers busy |
|---|---|---|---|
| **turns 2 ms apart, of 32 claims, with segmentation offload** | 264 | 317 | 77% |
| no interval | 292 | 326 | 84% |
| turns of 8 | 445 | 342 | 80% |
| no segmentation offload | 295 | 324 | 82% |
| `sendmmsg` | 270 | 312 | 76% |
| recent updates built by a read thread | 279 | 317 | 79% |
| no threads of their own for datagrams | 266 | 313 | 77% |

`sendmmsg` reschedules between packets, so the tunnel is woken as often. The datagram threads are for overload: on the shared
runtime, a node that accepted 700 connections a second ran about three datagram turns a second. One socket per core was not built:
with one socket, 4-core provers were 59% busy at 100,000 syncs/s.

## Overload

28,000 syncs/s for 5 to 8 s at nice 0, in the order of the runs. Each row adds to the one above unless it says otherwise.

| rule | verified/s during the burst | TCP connections/s |
|---|---|---|
| no widening while answers come late; backoffs up to 8 s; newest request first | 400 to 560 | 22,000 to 26,000 |
| the same with no TCP fallback at all, as a bound | 565 | 1,900 |
| all nodes rank sessions alike, no TCP fallback | 6,700 | 600 |
| ranks, with the fallback of a sync that has no answer at 4.5 s | 3,500 | 4,400, later 35,000 |
| **ranks, with that fallback at 0.9 s** | 1,800 | 24,000 |
| ranks, and `Unavailable` for dropped claims; fallback at 0.3, 0.9, 2.1 and 4.5 s | 680, 1,900, 3,500, 3,500 | 23,000 to 2,200 |

A sync needs 8 answers, so nodes that drop independently finish almost nothing, and a common rank is worth a factor of 12. 0.1.0
rejected that idea because a dropped phone returned with 20 connections; now it backs off. A quarter of each turn ignores the rank, since a
flood can choose its own. Explicit refusals gained nothing: they take the node's scarce CPU time and arrive after the fallback.

**Unsolved.** To a phone, a network that drops its session looks like one that blocks UDP. It must try TCP within about a second, and a
connection costs a prover as much as 5 claims. Those connections keep a collapsed network collapsed. At the tunnel's priority the
queue forms upstream instead, where ranks do not apply: claims then arrive, but downloads time out and move to TCP. Ideas not tried: a phone
that has used UDP on this network waits 10 s before TCP; downloads back off like claims; a node that drops datagrams defers handshakes.

**A wrong tip, from this work.** Pacing at first also withheld a second connection to a peer whose window was already running. With UDP
blocked, one reset then silenced the only honest peer. A review by a model found it, and a test now covers it.

**The checker in a collapse.** At 40,000/s it reported 160 violations of `no_lighter_tip` in 899,734 syncs. In the three that we traced, the
honest peer's timely claim was the adopted tip. Its second claim, seconds later and after a reorg, got no allowance and was overruled by 12
supporters. With later claims of overruled peers removed, that generator's 5 violations became 0. Such a claim now has a window of its own.

That did not end the reports: behind links of 10 Mbit/s, 392 remained in 40,906 syncs, and 1,656 in 143,691 came from a collapse with hostile
nodes before the fix, which we did not trace. The link's record ends a wait at the first byte of a response, so a response that stalls halfway
looks timely. An experimental generator also recorded how long each request stayed incomplete. With those waits, the burst's violations fell to 0
on all 43 generators that we read, of 44. The record is unchanged.

**What pacing costs.** After late answers, dead peers are given up only after a probe at 4 or 10 s. In one run each on a busy machine, the p99 of
`restarts.toml` rose from 3.6 to 11 s, with 5.7 s against a bound of 5 in `crashed_and_silent`. That of `hostile-third.toml` rose from 14.7 to 18.7 s,
with one refusal in 519. A returning phone on a network that newly blocks UDP needs 1.3 s once.

## Earlier probes

The stricter pacing did not prevent the collapse, and it slowed every sync that met several dead peers and one late answer. In the simulated
million, needless refusals rose from 88 to 446. `restarts.toml` missed its p99 of 5 s (5.7 s), and `hostile-third.toml` refused 1 of 519 syncs. The
first probe now comes after 1 s instead of 4 s, or after 2 s instead of 10 s when several answers were late. The overload rows were not measured again.
