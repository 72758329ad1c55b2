# Figures of 0.5.0

Release builds of ec52111d (0.5.0), 36e062b2 (0.4.0) and ed2e4ab (the first working version), on a virtual machine with 32 AMD EPYC cores. Two later fixes of the wallet,
c38145c8 and 79984319, were not measured. Cases ran side by side on disjoint cores. [time-breakdown](time-breakdown.md) has the runs on separate machines.

## The capacity search

One step of 5 s decided the bisection of `scripts/measure-overload`: a miss at the first load excluded every higher one, and three runs gave 221, 309 and 398 calls/s.
The p99 of 0.5 varies between 0.5 and 1.1 s at every load from about half of its capacity, so such misses are common.

| option | verdict |
|---|---|
| Longer steps, or the majority of three | Not built: three times the duration. |
| A limit above 1 s | It changes the definition, and favours the release with the flatter curve. |
| Ascending steps of 10%, until the median exceeds 1 s or two consecutive steps miss | Chosen. The estimate counts the passed steps, so a miss by chance costs one step. |

Both releases get the same steps. The estimate can be a load whose own step missed: in two of the three uniform runs below, 453/s missed and 498/s passed.
A uniform search still varies by up to 21% for 0.4.0, and one under the fork by 60%.

## The main job

`scripts/measure-overload EXECUTABLE CASE --quick`, each on 3 cores, with the releases in turn. Each ran its own nodes, wallets, hostile nodes and checker.
Cells list the three runs in order. The checker found no violation and no hostile tip, and every node was ready afterwards.

| capacity, calls/s | 0.4.0 | 0.5.0 | ratio of the medians | target |
|---|---|---|---|---|
| uniform | 211, 256, 232 | 453, 453, 453 | 1.95 | 1.8 |
| `zipf` | 211, 256, 232 | 412, 412, 374 | **1.78** | 1.8 |
| `fork --capacity 110` | 73, 117, 117 | 129, 142, 106 | **1.10** | 1.5 |
| `payments --capacity 150` | 132, 160, 160 | 342, 342, 311 | 2.14; 75% of uniform | 60% of uniform |
| `monitors` | | 256, 309, 340 | 68% of uniform | |

### Goodput against load

The command of `scripts/measure-goodput`: a cold start, 10 s of arrivals and a timeout of 60 s. Goodput is the mean until 95% of the verified syncs have ended, and a p99 covers only those that verified.

| calls/s | release | goodput/s | verified % | p99 s |
|---|---|---|---|---|
| 120 | 0.4.0 | 109, 116, 122 | 100, 100, 100 | 0.24, 0.26, 0.31 |
| 120 | 0.5.0 | 121, 125, 122 | 100, 100, 100 | 0.36, 0.36, 0.34 |
| 240 | 0.4.0 | 222, 241, 210 | 100, 100, 99.96 | 1.18, 0.66, 5.62 |
| 240 | 0.5.0 | 241, 239, 235 | 100, 100, 100 | 0.79, 0.97, 0.7 |
| 360 | 0.4.0 | 82, 83, 76 | 98.05, 99.13, 96.44 | 46.36, 40.27, 48.93 |
| 360 | 0.5.0 | 368, 361, 369 | 100, 100, 100 | 0.95, 0.73, 0.91 |
| 480 | 0.4.0 | 69, 73, 45 | 87.47, 90.31, 62.7 | 56.97, 57.2, 59.71 |
| 480 | 0.5.0 | 456, 489, 133 | 100, 100, 98.33 | 2.43, 1.3, 28.83 |
| 720 | 0.4.0 | 11, 15, 10 | 11.8, 15.6, 10.01 | 59.97, 59.97, 59.97 |
| 720 | 0.5.0 | 345, 348, 379 | 100, 100, 100 | 16.91, 16.31, 17.67 |
| 1,200 | 0.4.0 | 1, 2, 4 | 0.69, 1.46, 2.14 | 60, 60, 60 |
| 1,200 | 0.5.0 | 290, 281, 287 | 100, 100, 100 | 36.36, 37.66, 35.7 |
| 2,400 | 0.4.0 | 2, 0, 0 | 0.59, 0.07, 0 | 60.68, 60.58, nan |
| 2,400 | 0.5.0 | 117, 97, 31 | 33.13, 28.08, 9.28 | 59.42, 59.77, 59.97 |

The target of a goodput above 90% of the capacity is missed from 720/s on, and in one run at 480/s. While phones still arrive at 1,200/s, it is only 106, 127 and 184/s.
At 2,400/s most refusals are `overloaded`, but none came within 2 s.

| variant | release | goodput/s | verified % | p99 s |
|---|---|---|---|---|
| `fork`, 220/s | 0.4.0 | 44, 35, 45 | 98.28, 98.01, 99.42 | 50.7, 55.3, 47.8 |
| | 0.5.0 | 132, 129, 118 | 100, 100, 100 | 8.5, 10.0, 12.8 |
| `fork`, 550/s | 0.5.0 | 133, 134, 130 | 100, 100, 100 | 35.4, 36.4, 34.2 |
| `monitors`, 1,200/s | 0.5.0 | 216, 255, 284 | 100, 100, 100 | 47.1, 41.0, 35.4 |
| `hostile-entries`, 1,200/s | 0.5.0 | **3, 5, 5** | **1.61, 2.59, 2.71** | 59.9, 60.0, 59.9 |
| `old-wallets no-udp`, 720/s | 0.5.0 | **158, 144, 137** | 99.86, 99.78, 99.42; old wallets 98.79, 98.19, 96.40 | 41.8, 45.7, 50.8 |
| `faults --factor 0.7 --recovery 50` | 0.4.0 | no recovery | 15.01, 14.94, 14.89 | 29.1, 28.8, 29.0 |
| | 0.5.0 | recovery after 35, 30, 30 s | 60.42, 64.60, 64.81 | 28.2, 28.2, 28.1 |

Before admission kept idle time for hellos, at 1b078ffe, one run of `old-wallets no-udp` had 240/s and a p99 of 25 s. At 2,400/s it verified nothing, and no node stayed ready.

### What must not get worse

No call was refused. Times are seconds. The rows with `payments` have about 25 sends in a run, or under 10 without UDP.

| case | figure | 0.4.0 | 0.5.0 |
|---|---|---|---|
| `payments`, 60/s | sync p99 | 0.31, 0.31, 0.32 | 0.32, 0.32, 0.32 |
| | confirm p99 | 0.68, 0.69, 0.64 | **0.73, 0.72, 0.72** |
| | send median | 0.32, 0.32, 0.31 | **0.41, 0.41, 0.41** |
| 120/s | sync p99 | 0.24, 0.26, 0.31 | **0.36, 0.36, 0.34** |
| 220/s | sync p99 | 3.12, 0.48, 0.79 | 0.68, 0.63, 0.52 |
| `loss payments`, 60/s | sync p99 | 1.86, 1.89, 1.61 | **4.44, 4.40, 4.00** |
| | confirm median | 0.81, 0.75, 0.74 | **1.12, 1.03, 1.15** |
| UDP is newly blocked, 20/s | sync p99 | 7.07, 7.34, 7.12 | 4.99, 5.00, 4.98 |
| | send median | 0.31, 0.31, 0.31 | **0.81, 0.81, 0.81** |
| UDP is known to be blocked | sync median | 0.31, 0.31, 0.31 | **0.41, 0.41, 0.41** |
| a SOCKS5 proxy before the tunnel, 11 wallets | medians of a first sync, a later one, confirm, send | 0.32, 0.22, 0.63, 0.32 | 0.32, 0.22, 0.62, 0.32 |
| the network of `scripts/check-tor`, 21 calls, one run | confirm median | 0.35 | 0.34 |

## The first version

ed2e4ab has no load generator and no datagrams. `scripts/measure-releases` runs what all three can: 500 new phones in turn against 20 nodes on loopback. Three copies ran at once, on 3 cores each.
ed2e4ab has k = 24, and another block format and thus another history.

| hostile peers | version | headers | KB | round trips | ms | nodes' CPU ms for each sync |
|---|---|---|---|---|---|---|
| 0 | ed2e4ab | 323 | 16.0 | 3 | 4.0, 3.9, 4.0 | 3.4, 3.4, 3.4 |
| | 0.4.0 | 311 | 15.4 | 2 | 5.9, 5.6, 5.6 | 3.7, 3.1, 3.0 |
| | 0.5.0 | 311 | 15.6 | 2 | 5.3, 5.2, 5.2 | 2.1, 2.1, 2.1 |
| 7 | ed2e4ab | 449 | 80.8 | 7 | 6.8, 7.2, 7.7 | 4.1, 4.5, 4.6 |
| | 0.4.0 | 373 | 52.8 | 4 | 12.8, 12.8, 12.8 | 3.5, 3.5, 3.7 |
| | 0.5.0 | 374 | 53.9 | 4 | 11.9, 11.9, 11.9 | 2.6, 2.6, 2.6 |

Without a delay, the first version's sync is the fastest. The CPU times do not establish a gain over 0.4.0: the host withheld 217 CPU seconds during these runs,
and in three earlier comparisons 0.4.0 took 0.9 to 1.4 ms without hostile peers, against 1.3 to 2.2 ms for development builds of 0.5.

## Floods

One run each, without `CAP_NET_ADMIN`. Five copies of the benchmark on 6 cores each divided the 54 floods. 0.4.0 ran earlier, on another machine of the same kind.

| node | release | worst p99 s: sync, confirm, send | floods over 2 s | failed calls | 5,000 phones confirm in 10 s, without a flood |
|---|---|---|---|---|---|
| one core | 0.4.0 | 0.96, 1.33, 0.63 | 0 | 0 | p99 0.64 to 0.73 s |
| | 0.5.0 | **1.21, 1.62, 0.88** | 0 | 0 | **0.80 to 0.83 s** |
| a quarter of a core | 0.4.0 | 5.28, 10.01, 4.56 | 12 | 41 | failures in 5 of 10 runs |
| | 0.5.0 | 5.82, 7.86, 4.99 | **16** | 0 | **failures in 9 of 10**, up to 1,675 |

No phone adopted the fork. A development build had seven floods over the limit on one core, all at 2.5 s. The benchmark's own phones had truncated large chunks.

## Faulty peers

| scenario `monitors-` | refused after the detection phase | p99 s | refused during it |
|---|---|---|---|
| `stallers` | 0 of 1,459 | 0.82 | 201 of 1,030 |
| `mixed` | 0 of 1,528 | 0.92 | 71 of 1,010 |
| `flapping` | 0 of 1,459 | 0.81 | 45 of 1,030 |
| `turns` | 0 of 1,459 | 0.70 | 219 of 1,030 |
| `phones-only` | 0 of 1,459 | 0.82 | 227 of 1,030 |
| `entries` | 0 of 1,459 | 1.51 | 0 of 1,030 |
| `dead-peers` | 0 of 1,467 | **1.06** | 0 of 807 |
| `compromised` | 0 of 980 | **1.11** | 0 of 1,371 |
| `down` | 0 of 724 | 1.42 | |

`scripts/measure-faulty-peers` was stopped after 215 s, in its fourth case, for an unknown reason: at 1b078ffe all seven had taken 155 s.
In a second run, that case took 30 s, and the manual has its figures from the fourth case on. One staller then made 34% refuse, against 33%.
Without monitors, the p99 under a fork is 0.72 s. The manual of 0.4.0 gave 0.42 s for it, and 63 KB and 6 round trips against 7 of 8 forked peers, where 0.5.0 takes 76 KB and 7.

## Entries and nodes

The host withheld 217 and 346 CPU seconds during the two rounds of these cases, so development builds on a quiet host stand beside them.

| measure | 0.5.0 | 1b078ffe |
|---|---|---|
| calls/s on 1 and 8 entry cores | 627 and 4,014: **80%** of linear; **8 of 18 nodes ready** after the last step | 715 and 5,604: 98% |
| an empty node's catch-up on loopback, s | 3.75, 3.33, 3.31 | 2.55, 2.22, 2.30 |
| 1,000 nodes: all ready, s; idle CPU | 4.8; 0.27% | 3.0; 0.23% |
| a block to 99% of them at 17 sends/s: median and most, s | 0.44, 0.67 | 0.22, 0.29 |

A second search on a quiet host had not ended at its limit of 125 s, and gave no figure.

| a send among 20 nodes, one run | TCP segments | CPU ms | mean delay, ms |
|---|---|---|---|
| 5/s, 0.4.0 | 1,310 | 124 | 63 |
| 5/s, 0.5.0 | 144 | 17.5 | 38 |
| 300/s, 0.4.0 | 86 | 8.9 | 117 |
| 300/s, 0.5.0 | 14.6 | **2.2**; the target is a fifth | **713** |

Behind a router that passes only TLS on port 443, the first sync took 1.68 s, later ones 0.62 to 0.77 s, a send 0.72 s and a confirmation 1.34 s. Through SOCKS5, the first took 6.7 s.

## The simulator

The 38,000 syncs of [simulation.md](../docs/simulation.md) have 150 needless refusals, 100 of them with monitors. An earlier build of 0.5 had 52. Most are `deadline` (67) or `no_verifiable_proof` (47); the cause was not traced.
`measure_wallet` ran with `opt-level` 2 on a busy machine.

## Not measured again

These figures left the manual: floods on four cores, the pool floods, the commands' and HTTP endpoints' times, syncs per CPU second without a tunnel, catch-up at 100 ms, and the generator's cost.
The generator took 1.4 ms of CPU time for a sync, of which [hashes and signatures](wallet-cpu.md) need 0.56 ms. A waiting phone took 0.25 ms, then 2 µs a second, and 41 KB.
