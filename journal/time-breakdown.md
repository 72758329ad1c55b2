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

**Questions for separate machines.** The one-core model has no slow machines, and another margin between the hellos and the limit. Which schedule of unanswered hellos survives the loss of two provers at the real size?
Does a later hello to a witness with a shorter queue remove the tail?

From here on, provers are 100 ms apart, and there are 64 generators. These provers handled 17,000 to 19,000 packets a second, of which the hellos and their replies took 11,000.
Each group of rows is another set of machines. A run has 2 million phones in 20 s, and "killed" ends two provers for good at 10 s.

| build | network | timeout s | verified | p99 s |
|---|---|---|---|---|
| 18183dd0 | monitors, killed | 75 | 9% | |
| with at most 3 hellos and one SYN in 10 s | the same | 75 | 8% | |
| with 4 hellos and one SYN | the same | 75 | 43% | |
| 18183dd0 with [postponed hellos](scheduler.md#moving-to-a-shorter-queue) | no monitors | 75 | 49% | |
| **b289dda1:** [2 tokens after a wait](scheduler.md#due-tickets), postponed hellos, [idle time for hellos](admission.md) | monitors, killed | 110 | 99.93% | 97 |
| the same | no monitors | 110 | 99.93% | 103 |
| **b49214ef:** also a calendar that does not shrink falsely, and the one window rule | no monitors | 110 | 100% | 69 |
| the same | monitors, killed | 110 | 99.4% | 107 |
| the same without postponed hellos | monitors, killed | 110 | 99.4% | 102 |

The last three rows cover half of the generators. The first three changes of b289dda1 were not measured apart here.

- **The hellos' schedule did not decide.** The collapse began when the first tickets came due during the surge, and due phones sustained it for 40 s.
- With b289dda1, 1,100 to 1,700 due tickets a second were deferred again at each prover, to the end of its queue. We blamed the booking rate. The cause was a calendar that shrank and was booked twice.
- Without monitors, one prover then fell behind at 36 s, and the full attempts of every sync that had drawn it kept it down with up to 88,000 packets a second. Only the monitors' marks can end that.
- In the last two runs, phones with a late or lost ticket [drew without the marks](scheduler.md#the-draw-after-a-wait).

## Third table: ec52111d, the code of 0.5.0

Two later fixes concern wallets that reach nothing but a WebSocket, and [wallets whose entry dies during their wait](scheduler.md#the-draw-after-a-wait). All runs of this section are on one set of machines, once each.

**The limit.** At 48,000 syncs a second these provers handled 22,900 packets a second while 10% idle: 44 µs each, of which the node's process takes 6.5. A sync with its ticket has 10.9 packets, and 13.3 with monitors.
So 2 million phones need 47 s from the first arrival, 58 s with monitors, and 63 s if two provers stop at 10 s. The least p99 is 20 s less. Fewer packets would need a smaller update, which is about 5 of them.

| 2 million phones in 20 s, timeout 120 s | verified | median s | p99 s | least p99 s | target s |
|---|---|---|---|---|---|
| no monitors | 100% | 30 | **54** | 27 | 45 |
| 3 monitors | 100% | 38 | **64** | 38 | 45 |
| 3 monitors, and two provers lose power at 10 s | 99.997% | 40 | **74** | 43 | 60 |

`superblock check` read all 2,000,261 syncs of the last run with the nodes' event logs, and found no violation. It did not get the disks. The other runs had only the generator's own checks.

With monitors:

| phase | 50% by s | 90% by s | last by s | typical sync s | slowest 1% s |
|---|---|---|---|---|---|
| lag | 10.0 | 18.0 | 20.1 | 0.00 | 0.00 |
| queue | 47.6 | 71.1 | 92.6 | 37.2 | 69.8 |
| claims | 48.3 | 71.8 | 93.4 | 0.77 | 1.00 |
| data | 48.4 | 71.9 | 94.3 | 0.13 | 0.12 |

| until 90%, in % of the CPU time | computing | own system calls | tunnel | taken by the host | disk | idle | packets/s in, out |
|---|---|---|---|---|---|---|---|
| 20 provers | 7.5 | 6.5 | 47 | 12.5 | 0 | 26 | 6,000, 11,000 |
| 3 monitors | 3.5 | 1.3 | 9 | 1 | 0 | 86 | 300, 300 |
| 8 of 64 generators | 22 | 5 | 7 | 3 | 0 | 64 | 3,300, 1,800 |

**The last phones were last because of their tickets.** Provers finished between 67 and 90 s, and without monitors between 42 and 76 s. After the power loss, the slowest 1% also spent 32 s on claims: probably their entry had died, and they had few tokens to find another.

### Capacity

Each run lasts 10 s, with a timeout of 10 s. A cell has the p99 in seconds, and the verified share if that is below 100%.

| offered/s | 0.5.0 | with monitors | Zipf | 0.4.0 | 0.4.0, Zipf |
|---|---|---|---|---|---|
| 10,000 | | | | | 1.50 |
| 15,000 | | | | | 97.2% |
| 17,000 | | | | 0.90 | |
| 20,000 | | 0.95 | 0.94 | 1.20 | 4.8, 99.99% |
| 25,000 | | | | 5.9, 99.98% | |
| 30,000 | 0.81 | | 5.2 | 84% | |
| 32,000 | | 2.25 | | | |
| 35,000 | 1.42 | | | | |
| 40,000 | 1.35 | | | | |
| 48,000 | 5.1, 99.98% | | | | |

### Two collapses

| run | 0.5.0 | 0.4.0 |
|---|---|---|
| 7 peers serve the fork from each generator's loopback, no monitors, timeout 20 s: 5,000/s | **88%** | 100%, p99 1.2 s |
| the same, 9,000/s | **57%** | 100%, p99 5.0 s |
| 90 one-core entries, 80 generators, 100,000/s for 15 s, timeout 30 s | **30%** | |
| the same with monitors; some generators started 10 s late | **1%** | |

- **Under the fork, one prover failed in both runs: the miner.** It received up to 35,000 packets a second at 5,000 syncs a second, and the others 2,000 to 5,000. Most refusals were `silent_higher_claim`.
  We infer that it claimed a new block, that the syncs which had drawn it all audited that tip there, and that it then lacked the CPU time to pass the block on. We did not trace that.
- **The entries served 100,000 syncs a second for 4 s,** at 0.4 s each and 45% idle. Then connects reached the peers, the relays omitted the starved ones, and each peer got 50,000 packets a second.
  We do not know the trigger: the reorg came at that time, the generators lagged by seconds, and some links to one peer were reported as silent. An earlier build had survived with 60 entries and monitors.

## What stands in the way

1. **Direct attempts have no admission.** A window needs them, so their load is the whole network's rate of syncs times about 4 packets for each silent peer. That exceeds what one peer can receive, so a peer that lags once stays down, and entries make it worse.
   Marks end it only if they come before the other peers fail. Trusting the monitors' floor in place of the window under load would end it, but changes promise 2.
2. **Provers are 26 to 31% idle.** The gate books low, because overbooking collapsed the network. That slack is about half of the gap to the limit.
3. **Phones do not move to a shorter queue,** which is the other half. Later hellos cost more than they gained.

## Release 0.5.0 with the default timeout

One run, with 48 generators. [holds](holds.md) has the pause of one prover on the same machines.

Two million phones arrive in 20 s at 20 provers with monitors. Apps retry after `retry_after_ms`, up to three times.

**All verified in the end, with no wrong tip, but there were 1.06 million `overloaded` refusals. The median was 45 s and the p99 94 s. The last phone finished after 123 s.**

**The limit.** These provers handled 14,800 packets a second while 65% busy, so 22,800 at most. A sync has 14.2 packets. Two million need 62 s, which makes 42 s the least p99.

| phase | 50% by s | 90% by s | last by s | typical sync s | slowest 1% s |
|---|---|---|---|---|---|
| refused attempts, and the wait for a retry | 53.0 | 88.2 | 122.2 | 36.5 | 96.5 |
| queue | 55.0 | 88.2 | 122.2 | 7.9 | 0.0 |
| claims | 55.8 | 88.9 | 122.8 | 0.77 | 0.56 |
| data | 55.8 | 89.0 | 122.8 | 0.04 | 0.01 |

| until 90%, in % of the CPU time | computing | own system calls | tunnel and others | taken by the host | disk | idle |
|---|---|---|---|---|---|---|
| 20 provers | 7 | 6 | 40 | 12 | 0 | **35** |
| 3 monitors | 4 | 2 | 11 | 6 | 0 | 77 |
| 48 generators | 23 | 5 | 7 | 7 | 0 | 58 |

Thousands verified a second, in steps of 5 s: 2, 8, 6, 10, **6, 13**, 21, 29, 32, 34, 34, 32, 29, 27, 25, 22, 19, 14, 12, 7, 7, 5, 4, 2.

The provers mostly waited, so coordination comes first:

1. **The calendar is empty when the arrivals end.** From 20 to 30 s a prover received 1,300 to 2,500 packets a second, with 1.8 million phones waiting. The full rate came only after 40 s.
2. **The last phones were last because of their tickets.** Half of the provers had finished after 92 s, 90% after 109 s, and the first after 64 s; their samples end at 110 s. They were idle while others still had queues.
3. **A sync has 14.2 packets:** 4.8 in and 9.4 out. It makes 1.9 relay requests, because the attestations are a step of their own.

## The calendar and the tail

**Questions for separate machines.** One machine has no provers of different speeds, and in its model a hello costs as much as any packet. At the real size:
how much of the provers' idle time does a fuller calendar remove, does a choice at the first hello end the tail, and does a pause, a restart or a new list behind 32 entries overload another machine?
The smallest cluster for that has 20 provers, 3 monitors, and the 56 generators of four cores that 50,000 syncs a second need.

[referrals](referrals.md) has the experiments. The runs below are on a second set of machines, with release builds. That cluster also had to answer how many entries carry 100,000 syncs a second, for which 90 entries and 74 more generators were added.

### Fourth table: b9f7a404

**The limit.** From 28 to 56 s these provers handled 21,000 packets a second while 30% idle, and with 0.5.0 up to 24,300 while 7% idle. I take 25,000. At 11.3 packets a sync, 2 million phones need 45 s, so the least p99 is 25 s.
That is too low if, as on the first machines, a hello's packets cost 1.4 times the others.

| build, in this order | median s | p99 s | 90% by s | last by s | `overloaded` | packets in + out | idle until 90% | provers finished, s |
|---|---|---|---|---|---|---|---|---|
| b9f7a404 | 31.4 | **42.7** | 56.7 | 64.0 | 8,165 | 3.45 + 7.83 | 26% | 57 to 63 |
| 0.5.0 | 33.3 | 68.2 | 68.2 | 93.1 | 469,065 | 5.26 + 9.53 | 19% | 70 to 87 |
| b9f7a404 | 31.2 | **47.9** | 57.1 | 64.8 | 33,916 | 3.50 + 7.82 | 28% | 58 to 64 |
| 0.5.0 | 36.3 | 73.1 | 70.7 | 101.4 | 554,356 | 4.91 + 9.15 | 25% | 68 to 100 |
| 55900c20, two provers killed at 10 s | 34.7 | **62.8** | | | 216,464 | | 17% | 65 to over 75 |

All phones verified in every run. The last one also had 4,421 attempts that ended at their deadline. `superblock check` read each generator's history of the three new runs with the nodes' event logs, and found no violation and nothing unchecked. It did not get the disks.

The first run:

| phase | 50% by s | 90% by s | last by s | typical sync s | slowest 1% s |
|---|---|---|---|---|---|
| refused attempts, and the wait for a retry | 10.1 | 18.1 | 63.3 | 0.00 | 20.6 |
| queue | 39.8 | 55.8 | 63.3 | 30.5 | 25.3 |
| claims | 40.7 | 56.7 | 64.0 | 0.91 | 0.74 |
| data | 40.7 | 56.7 | 64.0 | 0.00 | 0.00 |

| until 90%, in % of the CPU time | computing | own system calls | tunnel and others | taken by the host | disk | idle | packets/s in, out |
|---|---|---|---|---|---|---|---|
| 20 provers | 9 | 7 | 44 | 14 | 0 | **26** | 5,800, 12,700 |
| 3 monitors | 4 | 2 | 10 | 19 | 0 | 65 | 400, 400 |
| 56 generators | 25 | 7 | 7 | 8 | 0 | 53 | 4,500, 2,000 |

Thousands verified a second, in steps of 5 s: 4, 10, 15, 13, 21, 38, 44, 47, 49, 51, 50, 44, 12.

**The last phones were last because they arrived last.** The slowest 1% of the second run were retries that waited 53 s. I did not trace them; on the first machines they had been deferred at a slow prover, or in the surge's first second.

**What stands in the way.**

1. **Provers are a third idle in the drain:** 50% from 20 to 24 s, and 18 to 42% until 56 s. Tickets are booked up to 40 s ahead, and a fuller calendar [did not lower the p99](referrals.md#how-full-the-calendar-may-be). Only calling phones when there is room would remove that.
2. **The surge itself serves a tenth of the phones,** because the hellos and their replies take 11,000 packets a second. On the first machines they took nearly all of the slowest provers. One run there whose nodes started 4 s after the phones got 49,000 packets a second at each, and verified almost nothing for 55 s.
3. **A sync has 11.3 packets.** Further hellos and waits are 0.5 of them, and the relays' requests 0.3.

### Events behind entries: 55900c20

No attempt was refused. The 32,000/s runs have a timeout of 20 s, and all have the reorg after 6 s. Only the generators' own checks ran. Their lag had a p99 of 4 to 8 ms at the median generator, and up to 1.2 s at the worst in the last row.

| run | median; p99 s | p99 by 5 s of arrival | peak packets/s at that prover; at another | entries idle |
|---|---|---|---|---|
| 32,000/s, 32 entries, a pause of 3 s | 0.54; 4.94 | 1.1, 1.9, 5.5, 1.7, 0.9, 0.9, 0.8 | 3,900; 1,400 | 44% |
| a restart | 0.52; 0.98 | 1.0, 1.1, 1.5, 0.7, 0.8, 0.7, 0.8 | 10,700; 1,500 | 47% |
| a new list, with old lists in all phones | 0.89; 1.94 | 1.1, 1.2, 6.8, 1.7, 1.9, 2.3, 2.1 | 7,000; **6,900** | 32% |
| 100,000/s, 90 entries, a restart | 0.53; 2.11 | 1.1, 1.5, 2.8, 1.2, 1.1 | 20,000; 3,700 | 41% |

A prover normally has 1,300 packets a second with 32 entries, and 3,400 with 90. Before the list [came by datagram](bugs/l55-list-connections-collapse-entries.md), its run collapsed to a fifth of the goodput.
After a pause, the slowest syncs end 3 to 4 s after the peer's return: a relay waits 1 s for it, and a sync asks again up to 1.2 s later.

### On one machine

`scripts/measure-overload --quick`, 0.5.0 and 4a3c517d alternately, as release builds on 32 idle cores, with eight cases at once. Capacities have steps of 10%. No run had a violation. The floods were not run.

| case | 0.5.0 | 4a3c517d |
|---|---|---|
| capacity, calls/s | 458, 416, 378 | 416, 344, 503 |
| Zipf | 396, 527, 360 | 436, 436, 396 |
| 12% payments | 304, 304, 304 | 334, 276, 368 |
| the fork | 138, 138, 138 | **114, 138, 126** |
| monitors | 308, 339, 339 | **231, 308, 308** |
| 1,200/s for 10 s, all verified: p99 s | 31.9, 35.1, 34.9 | 29.0, 30.8, 28.5 |
| 60/s: p99 s | 0.31, 0.32, 0.33 | 0.32, 0.32, 0.32 |
| the same at 10% loss | 4.6, 5.8, 4.5 | 4.5, 4.9, 4.7 |
