# Where the time of the main job goes

**Questions for separate machines.** Two million phones in 20 s need about 140 cores of wallets, so one machine can run only a slowed model, in which ten nodes share a core.
Does admission hold at the real size, how near is it to the limit of twenty one-core provers, and what do the slowest phones wait for? How many entry cores carry 100,000 syncs a second?

## Method

Twenty provers of one core and 48 generators of four, each a virtual machine, with an MTU of 1,500 and 4 million blocks. Phones have an emulated round trip of 100 ms, and provers about 2 ms to each other.
A tenth of the phones are new, peers are uniform, and a 6-block reorg follows the first arrival by about 5 s. Each run starts with new node processes. A generator's phones share one address, like those of a carrier's NAT.
A user-space tunnel carries the packets on each machine's own cores, and processors differ by up to a factor of 2. `scripts/measure-breakdown` makes the tables. Each figure is one run.

The phases of a sync are the generator's *lag*, the *queue* with a ticket, the *claims* with all silence and hellos, and the *data* after the last claim.

## The limit

At 50,000 syncs a second, a prover handles 29,600 packets a second and is idle for 11% of the time. So it can handle about 33,000, or 30 µs each, of which the node's process takes 5.
A relayed sync has 12.1 packets, and a ticket adds 2.25. Twenty provers thus serve 46,000 waiting phones a second: **2 million need 43 s from the first arrival**.
In arrival order the last phone then waits for 23 s, which is the least p99.

## First table: 44449514

| offered for 15 s | 0.4.0: verified, p99 s | 44449514 |
|---|---|---|
| 19,000 or 20,000/s | 100%, 0.44 | 100%, 0.56; with monitors 0.92 |
| 25,000/s | 100%, 0.99 | |
| 30,000 or 31,000/s | 94% | 100%, 0.70 |
| 40,000/s | | 100%, 0.80 |
| 50,000/s | | 100%, 1.38 |

**Two million phones in 20 s, with a timeout of 90 s: 68.8% verified, the last after 109 s**, against the limit of 43 s. The others were refused as `overloaded`.

| phase | 50% by s | 90% by s | last by s | typical sync s | slowest 1% s |
|---|---|---|---|---|---|
| lag | 10.8 | 18.5 | 20.7 | 0.00 | 0.00 |
| queue | 58.2 | 81.7 | 106.7 | 46.1 | 65.0 |
| claims | 78.5 | 96.4 | 108.6 | 21.6 | 23.1 |
| data | 78.7 | 96.5 | 108.7 | 0.15 | 0.14 |

| until 90%, in % of the CPU time | computing | own system calls | tunnel | taken by the host | disk | idle | packets/s in, out |
|---|---|---|---|---|---|---|---|
| 20 provers | 5.5 | 5.0 | 53 | 23 | 0 | 13 | 21,600, 8,300 |
| 48 generators | 32 | 10 | 7 | 7 | 0 | 44 | 3,400, 8,900 |

All provers finished between 101 and 106 s, so no machine made a tail. They were busy with the wrong work, and then waited:

- **From 3 to 60 s the goodput was 1,000 to 7,000 a second.** A prover gets 5,000 hellos a second, which cost its process 35 ms. Their class had a seventh of the 140 ms that the tunnel leaves, so it answered 2,100.
  The silent phones repeated and connected: a sync sent 21 packets instead of 4, of which 8.6 were dropped datagrams and 7.1 dropped SYNs.
- **From 65 s the provers were 35 to 70% idle.** The calendar had been booked at the collapsed rate, with waits of 100 s. The last phones were last because of their tickets.

The model on one machine had shown neither cause, because there a node's own time is never the limit.

## The changes between the tables

Each row is another set of machines, and their speeds differ: the drain ranged from 43,000 to 52,000 a second without monitors. All runs offer 100,000 phones a second.

| build | monitors | result |
|---|---|---|
| hellos get 5/7 of the time; [load reports](scheduler.md); [booking at the peak rate](admission.md) | 0 | 100% verified, p99 49 s. Some of the 40 generators lagged, which smoothed the start. |
| the same, with 60 generators | 3 | 3%. It collapsed from the cold start, before a planned power loss. |
| for 8 s: further hellos postponed once a report shows a load; or new phones with one hello per hedge and a later connect; or both; or neither | 3 | 3.2%, 3.0%, 5.2%, 2.3% |
| for 8 s: further hellos always postponed, with those new phones | 0 | 100%, p99 32 s |
| nodes report a load from their first deferral | 3 | 99.5%, p99 73 s |
| the same, but the surge meets nodes that are just starting | 3 | 20% |

The first three changes were not measured apart. Commit 9dcb1aa2 has the postponed hellos. We had guessed that the reports only lagged. In fact a node sent none during its ramp, so a postponement that needed one did nothing.

## Second table: e581cce2 with f0aca080

This build also has [fewer packets](packets.md), and lacks the [window rule](window-rule.md) and the last backoff. There were 72 generators, whose lag was mostly 0.01 s.
These provers handled 19,800 packets a second while 11% idle. At 11.5 packets a sync, **their limit is about 52 s**. A small packet costs about twice as much as one in a batch of proof data.

**Two million phones in 20 s: 99.986% verified, with a median of 27 s and a p99 of 67 s.** The target is 45 s. We restarted the nodes at 85 s by mistake, which may have caused the 273 refusals and the times after it.

| phase | 50% by s | 90% by s | last by s | typical sync s | slowest 1% s |
|---|---|---|---|---|---|
| lag | 10.1 | 18.1 | 20.5 | 0.01 | 0.00 |
| queue | 37.7 | 57.9 | 92.4 | 26.0 | 70.8 |
| claims | 38.2 | 58.5 | 106.4 | 0.50 | 1.75 |
| data | 38.4 | 58.6 | 106.4 | 0.15 | 0.11 |

| until 90%, in % of the CPU time | computing | own system calls | tunnel | taken by the host | disk | idle | packets/s in, out |
|---|---|---|---|---|---|---|---|
| 20 provers | 9.2 | 7.1 | 48 | 22 | 0 | 14 | 6,100, 12,100 |
| 72 generators | 32 | 6 | 7 | 13 | 0 | 43 | 3,300, 1,600 |

**The tail is now the slow machines.** Half of the provers had finished at 62 s, 90% at 71 s, and the last at 84 s. The last two were the slowest, and a phone stays with its first ticket unless another wait is far shorter.
From 60 s the provers were over half idle. Moving phones by the load reports would gain up to 20 s. Waits are also too long at first: 18 s after 5 s, when the backlog was 11 s of the later rate.

`superblock check` found no wrong tip. It first reported 25,531 claims of an unsaved block, which was in the logs of the restarted nodes. With those logs, it reports only the disks that the restart had replaced.

| further runs of this build | result |
|---|---|
| 3 monitors, and two provers lose power 10 s into the surge | **12.7% verified**, no wrong tip, and 43,306 proofs unchecked. Hellos went unanswered within 5 s, and the collapse lasted until the phones' deadlines. |
| 60 one-core entries and 3 monitors, 100,000/s for 15 s | 100% verified at 72,000 to 81,000/s, **p99 8.5 s**. The generators were 91% busy and lagged, so this is no capacity. The peers got 4% of the syncs, and were 43% idle. |
| 7 peers serve the fork, on each generator's loopback; 10,000/s for 12 s | 99.0% verified at **4,500/s**. Release 0.4.0 verified 7,000/s, with a p99 of 2.6 s. Some generators started 9 s late. |

**What stands in the way.** The first hellos and their replies take about half of a prover, so any event that doubles them starts a collapse. A silent phone repeats its hello after 0.6 s, and a new one sends 2 and then 4, and connects.
Under a fork, a prover's own computing doubles to 19%, which we have not profiled.

## The silent phones

**Questions for separate machines.** The one-core model has a fifth of the real margin between the hellos and the limit, and no slow machines. Which schedule of unanswered hellos
survives a power loss at the real size? Does a later hello to a witness with a shorter queue remove the tail?
