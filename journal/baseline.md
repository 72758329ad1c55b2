# The baseline

Speed work is measured against **`ed2e4ab`, "Baseline: main job end to end"**, the first commit at which
the demo ran. Its defaults are k = 24 and m = 15.

All figures are from release builds on a 32-core virtual AMD EPYC that compilers and other tests kept
busy. Counts do not depend on that load; times, and above all their maxima, do.

## The demo at the baseline

`superblock demo --json`, three runs, load average about 60:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| generating 4 million blocks | 13.8 s | 13.2 s | 13.6 s |
| starting 20 nodes | 0.66 s | 0.67 s | 0.71 s |
| the whole demo (target 60 s) | 14.7 s | 14.2 s | 14.6 s |
| new phone, headers | 440 | 442 | 424 |
| returning phone, headers | 274 | 521 | 267 |
| 1 honest and 7 hostile peers, headers | 441 | 442 | 426 |

## The main job's targets

`cargo bench -p superblock-cli --bench main_job -- --histories N` runs real processes at 4 million
blocks, with 50 syncs per history and row, and fails on any tip but the honest one. The benchmark was
added a few commits after the baseline, so the first column is from `9d57d83` (3 histories, load average
50). The second is from `f43962c` (k = 32 and a shorter suffix rule; 5 histories, load average 95). Each
cell is the median and the maximum. The columns are not alternating runs: compare counts, not times.

| measure | target | `9d57d83` | `f43962c` |
|---|---|---|---|
| new phone, headers | 400 | 309, 347 | 307, 337 |
| new phone, KB | 20 | 15.5, 16.6 | 15.7, 16.9 |
| phone 4,320 blocks behind, headers | 200 | 173, **206** | 179, 190 |
| the same, KB | 10 | 9.0, **10.2** | 9.2, 9.6 |
| the same, round trips | 2 | 2, 2 | 2, 2 |
| 7 of 8 `private-fork`, headers, new phone | 550 | 463, 470 | 421, 469 |
| the same, returning phone | 550 | 463, 508 | 417, 481 |
| 7 of 8 `superblock-fork`, headers, new phone | 550 | 451, 471 | 417, 450 |
| the same, returning phone | 550 | 455, 499 | 407, 459 |
| 7 of 8 `inflated-work`, headers, new phone | 550 | 422, 492 | 366, 450 |
| the same, returning phone | 550 | 419, 478 | 350, 436 |
| most KB in any sync against a fork | 100 | **119** | 98 |
| verifying a proof in a new process, ms | 1 | 0.69, **29** | 0.76, **3.9** |
| generating the history, s | 30 | 12.9, 15.6 | 13.1, 14.0 |
| node start to readiness and first proof, ms | 250 | 25, 132 | 36, 90 |
| private memory per node, MB | 50 | 2.4, 2.9 | 2.5, 2.9 |
| disk of 20 nodes against one | 1.2 | 1.001, 1.002 | 1.001, 1.002 |

Verification is timed by the wall clock, so its maxima are most likely preemptions. A run between the
two (`21798bc`, load average 85) had a node start of 341 ms at worst, and a generation of 19.8 s.

The returning phone's size is a property of the chain's luck, so five histories say little about its
tail. Counting the proof headers in the last 4,320 blocks, plus 7 other claims, on 200 histories of
20,000 blocks at a constant hash rate:

| | median | 95th percentile | maximum | above 200 |
|---|---|---|---|---|
| `21798bc`: k = 32 headers outside the windows | 183 | 204 | 214 | 19 of 200 |
| `f43962c`: k + 1 - m headers outside the windows | 169 | 191 | 221 | 3 of 200 |

The target of 200 is therefore still missed on 1 or 2 chains in 100.

## Small and large chains

| blocks | `generate` | per block | proof headers | verification, first in a process |
|---|---|---|---|---|
| 1,000 | 0.04 s | 41 µs | 128 | 0.19 ms |
| 40,000 | 0.19 s | 4.8 µs | 220 | 0.52 ms |
| 400,000 | 1.4 s | 3.6 µs | 271 | 0.55 ms |
| 4,000,000 | 13.5 s | 3.4 µs | 338 | 0.77 ms |

Neither has a gap worth closing, so nothing was changed. Generation is linear, and with the store's
writes on a second thread it costs what mining alone does, inside the roofline of
[generator-speed.md](generator-speed.md). The whole `verify` process takes about 3 ms at best for every
length, against 2.7 ms for `--version`. Under callgrind, which has no SHA instructions, 89% of its
instructions are SHA-256 compressions.
