# Load across machines: from 15,000 syncs a second to 40,000

**Problem.** On one machine the generator and the provers compete for cores, so capacity, scaling and overload were
unknown. `docs/performance.md` has the hardware and the command. All machines are virtual machines connected by user-space
tunnels. CPU times are from `/proc`, without each run's first 3 s, and so is "done/s", the verified syncs per second.
Percentiles count a miss as infinite. Runs on the 4-core and the 1-core provers overlapped in time, with separate
generators and perhaps shared hosts. Nothing was repeated except as listed.

| build | change from the row above | packets per connection |
|---|---|---|
| 0 | none: 2n + 1 replacements for n late peers | not counted |
| 1 | the node's response carries the request's acknowledgement | 7.1 |
| 2 | the client's request carries the TCP handshake's last acknowledgement; a late peer that has answered needs no replacement; no replacements before a timeout if 5 of 8 peers are late | 6.1 |
| 3 | 2n - 1 replacements | 6.1 |
| 4, kept | both packet changes; build 0's rule, except that a single late peer of the first 8 gets 1 replacement, not 3 | |

## Calibration

Build 0, 8 provers of 4 cores, 7 s. A generator needed 7 to 9 ms of machine time per sync, so we planned at most 200
syncs/s on each 8-core generator for the runs at 10,000. A prover's tunnel cost about as much CPU as its node.

| generators | offered | p50 / p99 ms | generators busy |
|---|---|---|---|
| 8, 4 and 2 cores | 300 | 212 / 322 | 19, 29, 39% |
| 8 cores | 600 | 266 / 486 | 70% |
| 4 cores | 400 | 219 / 362 | 69% |

We first read 20 to 30 packets per connection, from TCP counters that included the tunnels' own traffic.

## Twenty provers of 4 cores, in the order of the runs

Runs last 8 or 10 s unless stated. "Peers" is the mean number contacted per sync.

| build | choice, event | offered | done/s | p50 / p99 ms | misses | peers | provers busy |
|---|---|---|---|---|---|---|---|
| 0 | uniform, first traffic on the tunnels | 5,000 | 5,011 | 231 / 635 | 0 | 8.2 | 50% |
| 0 | uniform | 10,000 | 10,041 | 242 / 392 | 0 | 8.0 | 66% |
| 0 | uniform | 15,000 | 14,186 | 337 / 958 | 0 | 8.7 | 78% |
| 1 | uniform | 10,000 | 9,988 | 224 / 354 | 0 | 8.0 | 66% |
| 1 | Zipf | 2,500 | 2,506 | 212 / 327 | 0 | 8.0 | 30% |
| 1 | Zipf | 5,000 | 4,985 | 218 / 350 | 0 | 8.0 | 44% |
| 1 | Zipf | 7,500 | 7,430 | 239 / 374 | 0 | 8.0 | 55% |
| 1 | uniform | 12,500 | 12,470 | 234 / 366 | 0 | 8.0 | 73% |
| 1 | uniform | 15,000 | 14,771 | 260 / 449 | 0 | 8.0 | 78% |
| 1 | Zipf | 10,000 | 5,242 | 2,072 / 7,550 | 0 | 12.2 | 76% |
| 1 | 7 hostile | 2,500 | 2,496 | 621 / 737 | 0 | 8.0 | 41% |
| 1 | 7 hostile, checked | 5,000 | 4,992 | 622 / 743 | 0 | 8.0 | 59% |
| 2 | 7 hostile, empty page cache | 5,000 | 4,997 | 624 / 745 | 0 | 8.0 | 60% |
| 2 | 7 hostile | 7,500 | 7,513 | 629 / 759 | 0 | 8.0 | 69% |
| 2 | 7 hostile | 10,000 | 10,002 | 654 / 820 | 0 | 8.0 | 77% |
| 2 | uniform, reorg, 30 s, checked | 10,000 | 9,989 | 223 / 343 | 0 | 8.0 | 65% |
| 2 | Zipf | 10,000 | 4,884 | 2,513 / 10,025 | 0 | 12.7 | 77% |
| 2 | uniform, 2 killed and 2 paused after 8 s, reorg, 26 s, checked | 10,000 | 8,866 | 3,539 / 4,044 | 0 | 10.2 | 67% |
| 3 | Zipf | 8,500 | 7,810 | 264 / 1,017 | 0 | 8.2 | 58% |
| 3 | Zipf | 10,000 | 10,080 | 302 / 753 | 0 | 8.0 | 61% |
| 3 | uniform | 15,000 | 14,706 | 246 / 665 | 0 | 8.0 | 75% |
| 3 | uniform | 17,500 | 7,195 | 2,718 / miss | 1% | 11.7 | 91% |
| 3 | uniform | 20,000 | 6,504 | 9,941 / miss | 33% | 13.3 | 93% |
| 3 | uniform, 2 killed and 2 paused, 20 s, after overload | 10,000 | 5,732 | 7,286 / miss | 15% | 15.3 | 77% |
| 3 | Zipf, reorg, 20 s, after overload, checked | 7,500 | 7,685 | 270 / 3,752 | 0 | 8.2 | 55% |
| 3 | uniform, 32,000 from 4 to 14 s, 30 s | 5,000 | 1,879 | miss | 85% | 17.7 | 92% |
| 3 | Zipf, reorg, 30 s, after overload | 10,000 | 262 | miss | 98% | 19.7 | 65% |
| 4 | Zipf, reorg, 24 s, after overload, checked | 10,000 | 2,651 | miss | 74% | 18.5 | 85% |
| 4 | uniform, 2 killed and 2 paused, 16 s, after overload | 10,000 | 0 | miss | 100% | 20.0 | 69% |

In the first fault run, 9,800 to 10,200 syncs/s completed from 4 s after the fault on. In the overload run, each 2 s
completed 4,148, 4,961, **9,090, 8,154, 2,258, 1,327, 1,094** (the burst), 286, 196, 339, 137, 4, 0, 0 and 0 a second.

**Our mistake was the order.** The runs "after overload" began on a network that had not recovered: the generators
retransmitted 10,000 to 2 million segments a second, against tens in a healthy run. When we looked, after the burst, dozens of
tunnels to provers did not answer, and a minute without load did not restore the network. In the last run the tunnel
processes used a whole core each while the provers accepted 505 connections a second in all. These runs cannot separate
the product from the tunnels, and they leave build 4, and Zipf popularity with a reorg or with faults, without a clean run.

**No checked run adopted a wrong tip.** The hostile run's first check reported 381,634 violations, because we had given
the hostile nodes the keys of seven idle honest ones whose logs were among the files. Without those logs it reported
none, and left 98,679 proofs unchecked, probably for lack of the blocks that those nodes mined. The other checks were complete.
No disks were revalidated.

## Build 4 on new machines

The released code, on 20 new provers of 4 cores and 50 generators of 8, in this order:

| choice, event | offered | done/s | p50 / p99 ms | misses | peers | provers busy |
|---|---|---|---|---|---|---|
| uniform, first traffic on the tunnels, 8 s | 3,000 | 3,002 | 212 / 448 | 0 | 8.0 | 31% |
| uniform, reorg, 24 s, checked | 10,000 | 9,963 | 216 / 332 | 0 | 8.0 | 62% |
| Zipf, reorg, 16 s | 7,500 | 7,468 | 244 / 386 | 0 | 8.0 | 49% |
| Zipf, 12 s | 10,000 | 4,680 | 3,836 / 14,371 | 0.7% | 14.7 | 80% |
| uniform, 2 killed and 2 paused after 6 s, reorg, 20 s | 10,000 | 8,517 | 3,531 / 4,102 | 0 | 10.1 | 63% |

A single replacement for one late peer does not save Zipf popularity at 10,000: the busiest prover served 8,947
connections a second, the others saturated after it, and clients contacted 14.7 peers each. The network was healthy
again when the next run began, 18 s after that load ended.

## Provers of one core

The 5 and the 20 are address books within one network of 80. A sync on 5 provers has 5 connections.

| build | provers | offered | done/s | connections/s served | p50 / p99 ms | misses | peers |
|---|---|---|---|---|---|---|---|
| 1 | 5 | 1,000 | 648 | 4,686 | 2,300 / 6,327 | 0 | 5.0 |
| 1 | 5 | 1,500 | 786 | 5,869 | 2,786 / 10,941 | 0 | 5.0 |
| 1 | 5 | 2,000 | 361 | 3,908 | 14,840 / miss | 41% | 5.0 |
| 1 | 20 | 2,500 | 455 | 16,194 | 12,911 / miss | 13% | 16.7 |
| 1 | 20 | 3,750 | 356 | 3,822 | miss | 85% | 19.6 |
| 1 | 20 | 5,000 | 74 | 1,803 | miss | 93% | 19.8 |
| 2 | 5 | 400 | 390 | 1,970 | 211 / 328 | 0 | 5.0 |
| 2 | 5 | 600 | 560 | 2,794 | 212 / 338 | 0 | 5.0 |
| 2 | 5 | 800 | 788 | 4,009 | 225 / 391 | 0 | 5.0 |
| 2 | 20 | 1,000 | 982 | 7,901 | 211 / 330 | 0 | 8.0 |
| 2 | 20 | 1,500 | 1,494 | 11,978 | 213 / 346 | 0 | 8.0 |
| 2 | 20 | 2,000 | 1,992 | 16,170 | 232 / 445 | 0 | 8.0 |
| 2 | 80 | 4,000 | 4,025 | 32,048 | 212 / 333 | 0 | 8.0 |
| 2 | 80 | 6,000 | 5,859 | 47,713 | 213 / 406 | 0 | 8.0 |
| 2 | 80 | 8,000 | 3,834 | 79,395 | 2,372 / 7,546 | 0 | 11.1 |
| 2 | 20 | 2,250 | 2,060 | 19,783 | 304 / 1,555 | 0 | 9.0 |
| 2 | 20 | 2,500 | 2,143 | 20,380 | 336 / 1,773 | 0 | 8.6 |
| 2, checked | 20 | 1,000, with 4,500 for 10 s | 327 | 5,565 | miss | 74% | 17.9 |
| 1, after overload | 20 | the same | 199 | 4,388 | miss | 89% | 19.2 |
| 3 | 20 | the same | 275 | 6,897 | miss | 74% | 17.6 |
| 3 | 20 | 2,500 | 2,331 | 20,454 | 361 / 1,873 | 0 | 8.5 |
| 3 | 80 | 8,000 | 7,862 | 63,847 | 244 / 464 | 0 | 8.0 |

## The replacement rule

A client waits for a late peer until its timeout anyway, so each replacement is only more load while that peer is
merely slow. With 3 replacements for one late peer, a single saturated prover overloads the next: both Zipf runs at
10,000 and the run on 80 provers contacted 11 to 13 peers per sync and lost half of their throughput. With 1
replacement (build 3), both loads held. That is one run each, with 8.0 peers per sync, so host noise may explain it too.

Fewer replacements cost time when peers really are silent. Syncs over 5 s, of 500 simulated new phones that draw from
20 peers in random order on 100 ms links:

| rule | 7 peers silent | 10 silent |
|---|---|---|
| build 0 | 0 | 1 |
| build 3 | 34 | 162 |
| build 3 without the rule for 5 late peers of 8 | 2 | 12 |
| **build 4** | 0 | 1 |

**Wrong guess.** We expected the rule for 5 late peers of 8 to survive twice the capacity. It may have helped just
above capacity (455 against 2,143 syncs/s at 2,500, together with one packet less), but every build collapsed at twice,
and it broke the 5 s target with a third of the nodes silent. We removed it.

## What was left in 0.1.0

Overload was unsolved here, unlike on loopback (`overload.md`). On one core the node got 14% of the CPU during the burst,
so its queue order hardly matters. On 4 cores each prover had about 17,500 established connections and 13,000 to 43,000
orphaned sockets, and sent SYN cookies. Three changes were proposed, and claims by datagram made them secondary:

- Reset a connection that the node drops or evicts, so that the kernel does not retransmit on it for up to a minute.
- Repeat a connect after 300 ms only while few of a sync's connects are outstanding. The generators opened 840,000
  sockets a second for 32,000 syncs.
- Limit a sync's total connections while no peer answers.

## Claims by datagram (0.2.0)

`datagram-claims.md` has the change. New machines each time, the default 45 s deadline, and whole-run percentiles unless
marked "steady", which leaves out the first 4 s and the last 2. Release 0.1.0 was not run again on these machines.

| build | choice, event | offered | done/s | p50 / p99 ms | misses | busy replies/s | provers busy | syncs per node CPU s |
|---|---|---|---|---|---|---|---|---|
| 3df5855 | Zipf, steady | 10,000 | 9,997 | 235 / 454 | 0 | 2,311 | 43% | 939 |
| 3df5855 | Zipf, steady | 15,000 | 15,273 | 281 / 497 | 0 | 5,233 | 52% | 1,078 |
| 3df5855 | uniform, steady | 20,000 | 19,969 | 232 / 612 | 0 | 1,220 | 61% | 1,123 |
| 3df5855 | uniform, steady | 26,000 | 21,248 | 234 / 6,236 | 0 | 1,901 | 66% | 998 |
| 35f46fe | Zipf, reorg, 24 s, checked | 10,000 | 10,027 | 216 / 249 | 0 | 0 | 44% | 939 |
| 35f46fe | uniform | 10,000 | 10,003 | 214 / 260 | 0 | 0 | 47% | 869 |
| 35f46fe | uniform | 20,000 | 20,011 | 220 / 349 | 0 | 3 | 59% | 1,118 |
| 35f46fe | Zipf | 15,000 | 14,883 | 233 / 449 | 0 | 4,434 | 54% | 1,029 |
| 35f46fe | uniform | 26,000 | 25,913 | 224 / 334 | 0 | 50 | 66% | 1,219 |
| 35f46fe | Zipf, ranks 2 and 12 killed and 3 and 13 paused after 6 s, reorg, 22 s, checked | 10,000 | 10,000 from 6 s after the fault | 4,287 / 4,794 | 0 | 980 | 55% | |
| 35f46fe | uniform, reorg, 20 s, checked | 33,000 | 32,986 | 227 / 281 | 0 | 729 | 69% | 1,364 |
| 35f46fe | uniform, reorg, 60 s, checked | 33,400 | 33,415 | 230 / 421 | 0 | 684 | 70% | 1,360 |
| 35f46fe | 7 hostile | 10,000 | 9,921 | 872 / 1,152 | 0 | 204 | 75% | 557 |
| 35f46fe | 7 hostile | 15,000 | 762 | miss | 75% | 28,685 | 93% | |
| 35f46fe | Zipf | 20,000 | 12,025 | 432 / 7,653 | 0 | 7,793 | 61% | 677 |
| 35f46fe | uniform | 40,000 | 39,878 | 242 / 458 | 0 | 8,968 | 77% | 1,442 |

On the first set of machines the host withheld 11% of one prover's time over its life, against under 4% for all but one
other. At 26,000 syncs/s that prover alone dropped claims, and each of the 40% of syncs that asked it waited for its
timeout. We did not replace it; the second set happened to have no such machine. Its most popular prover was the other
slow one, which explains the busy replies at 10,000.

A refused first probe costs a sync two round trips. The p99 therefore jumps from about 260 to about 430 ms as soon as
1% of the probes are refused, which is why it does not rise evenly with the load.

The hostile runs are not comparable with those of 0.1.0: `superblock-fork` makes the phones audit the honest provers, and
`inflated-work` mostly had them audit the liars. The fault run's p99 rose from 4.10 to 4.79 s, because a silent peer's
timeout now starts after 650 ms of datagrams, and a silent first peer adds 400 ms.

Provers of one core held 5,600 syncs/s on 20 machines (build of 6ad3fe0 with the first fixes, p99 1.06 s), where 0.1.0
held 2,250. `docs/performance.md` has the scaling runs, and `overload.md` the runs beyond capacity.
