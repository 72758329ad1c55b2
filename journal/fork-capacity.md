# Capacity under a fork

## Problem

The target is 1.5 times the capacity of 0.4.0 while 7 of 20 peers serve a 50,000-block fork. One machine gave 1.1 times, and an overloaded cluster 4,500 syncs a second where 0.4.0 served 7,000.
[The simulator's count](packets.md) had shown neither, because it counts only syncs that enter at an honest node.

## Method

`scripts/measure-overload overload fork --quick` under `tcpdump`, with the datagrams grouped by session. The nodes share one core of a busy Xeon at 2.1 GHz.
"Before" is 18183dd0. The new builds lack link-time optimization and the others have it, which costs the new ones about a quarter more CPU time. Each figure is one run.

## The packets of one sync

Packets at honest nodes, in plus out, with 20 peers and 4 million blocks. Idle is 20 syncs a second. Busy is 90 for 0.4.0, 115 for the others, and 250 with monitors.

| case | hello | claims, direct or relayed | update | fork search | audit | total |
|---|---|---|---|---|---|---|
| 0.4.0, busy | | 5.2 + 5.2 | 1.0 + 6.0 | 1.0 + 2.0 | 2.0 + 27.2 | 49.5 |
| before, idle | 0.6 + 0.6 | 5.1 + 5.1 | 1.0 + 5.5 | 1.0 + 2.0 | 1.4 + 23.8 | 46.4 |
| now, idle | 0.9 + 0.9 | 4.5 + 4.6 | 1.1 + 5.7 | 1.0 + 2.0 | 1.1 + 23.8 | 45.7 |
| before, busy | 0.6 + 0.6 | 2.1 + 2.7 | 1.1 + 5.3 | 1.4 + 3.7 | 1.7 + 23.9 | 43.4 |
| now, busy | 1.0 + 1.0 | 0.9 + 1.5 | 1.2 + 5.8 | 1.0 + 2.0 | 1.1 + 23.9 | 39.4 |
| before, busy, monitors | 2.1 + 2.8 | 1.0 + 2.1 | 1.2 + 5.7 | | | 15.0 |
| now, busy, monitors | 1.2 + 2.1 | 0.1 + 1.1 | 1.3 + 6.5 | | | 12.4 |
| first three changes, idle, monitors | 1.2 + 2.1 | 2.6 + 3.4 | 1.1 + 5.6 | | | 16.1 |

Attestations count as hellos. Monitors mark the fork's peers, so no audit remains.

**Roofline.** Without monitors the least is [31 packets](packets.md), of which 21.5 are the 54 samples of the bound. That is 1.6 times the capacity of 0.4.0, and today's 39 packets allow 1.3 times.
Where a small packet costs twice as much as one in a batch, as on the cluster, they allow about 1.4 times.

## Changes

| change | cause | its gain |
|---|---|---|
| A hello's reply has the tip's work, and a phone skips up to 3 idle entries below its stored chain. | A fork's nodes are idle, so their phones asked every peer directly, and bypassed the admission. | With the next row: those phones cost 52.4 packets, and now 39.5. |
| An entry that lacks the leading tip no longer uses up the prefetch. | Without the proof, a sync needed a second fork search and a screen. | In the traces, 2 round trips and about 5 packets for such a phone. Not measured alone. |
| The gate counts the audits of heavy sources, with a weight of 1/16. | Behind NATs it booked 9 packets for a sync of 38, and deferred its audit again. Each generator of the cluster is one address. | Not measured alone. |
| An entry is asked only about the side that it has served. | With 4 of 8 drawn peers on the fork, the rival's search went to the honest entry. | 0.26 "unavailable" replies for each sync, each a round trip, fell to under 0.02. |
| Openings copy whole hashes, and overlap their cache misses. | `serde` wrote hashes byte by byte, and each binary search missed alone. | 390, 436 and 435 µs of user time for an audit fell to 281, 338 and 317. |

An audit is thus about 650,000 cycles, without link-time optimization in either build. Its 950 hashes would need about a tenth of that, and the profile is now flat.
A plain sync takes 120 µs, and 0.4.0's audit took as long as the one before. So the CPU time was no regression.

With 10 peers and 300,000 blocks:

| case | 0.4.0 | before | the first three changes | all, with a newer gate and scheduler |
|---|---|---|---|---|
| goodput at 230/s | | 84 | 125 | 117, 123 |
| the same behind one address | | 79 | 122 | 134, 127 |
| capacity | 110, 120, 110 | | 142, 120, 130, with the faster openings | 129, 117, 97 |

**The capacity is 1.1 to 1.2 times, and misses the target.** The core is full at about 145 syncs a second. Below that, the slowest syncs have met a short ticket, which costs 0.2 s and two round trips,
and a relay batch of up to 200 ms. The last column is from another version of the search, and the host was busy.

## Not built

The simulator gives 37.41 packets for a sync with an honest entry.

| option | packets | why not |
|---|---|---|
| The block k deep in the fork search, whose second datagram has room | 37.18 | Too little for one more rule. |
| Twice as many prefixes; with that block too | 37.33; 37.20 | The search often needs a third datagram. |
| Half as many prefixes, for one datagram | 37.21 | 1.6 more samples. |
| Never asking an entry that is k blocks behind a tip | | It was then never rejected, so a sync with a late ticket ended in `deadline`, not `overloaded`. |
| Samples without their interlink, 30% smaller | | They would not show that a block commits to this history, so a forger could reuse honest blocks. |

## Wrong guesses

- **That the window rule had lowered the plain capacity.** At 380 syncs a second, a build from before it had 10.0 and 10.5 packets a sync, with a p99 of 1.16 and 0.87 s. 18183dd0 had 9.8 and 11.3, with 0.67 and 0.72 s.
  The kinds are the same. The spread is the share of syncs that meet a node which is not yet busy, and ask 8 peers directly.
- **That the fork is shorter than the honest chain.** `superblock-fork` has nearly its height, at a lower difficulty, so a hello's reply needs the work.

## The misses of `measure-adversaries`

- **No honest peer.** A peer that answers each round with a new tip always had a claim that had stalled without a timeout, which kept the sync from refusing. Five simulated syncs against silent `stall` peers fell from 45 s to between 15.7 and 20.3 s.
  On real processes, all 28 silent and late ones had ended in `deadline`, and now none does. But 23 still take over 20 s: up to 31 s against silent peers, and 39 s against late ones. A late peer answers within each timeout, like a slow honest one.
- **Memory.** An idle `sync` has 1.3 MB of heap and stack, and 14.8 MB of mapped files, where 0.4.0 has 10.8. Only another link of the executable can change that. None was tried.
- **56 machines with false claims and no TCP.** Each claim must time out at all 8 machines of its peer, and each of those 448 rounds connects about 22 times. That is 9,900 of the 10,240 connects that a call may make, and
  one of six simulated syncs with `supporter_count` refused. A fix must share one machine's failed connects among its rounds.
