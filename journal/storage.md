# Segments and a log, against redb

## Problem

Twenty nodes share one machine and a history of 4 million blocks. Each may use 50 MB of private memory, all
together 1.2 times the disk of one, and a start must not scan the chain. A reorg must be atomic while readers
keep the old fork, and a flipped bit must never be served. An embedded database offers atomic commits and
snapshots ready-made, so a custom format has to justify its code.

## Options

The segment store was written first, and the comparison checked that choice. Commit `af5120b` has it in
`benchmarks/redb`: redb 5.0.1 behind the same `ChainView`, with five tables and, in its favour, 8-byte index
keys without collision handling. It ran with a 32 MiB cache and quick repair, which the memory and restart
targets require, and with a 1 GiB cache and no quick repair.

4 million blocks, warm page cache, ext4, 32-core virtual AMD EPYC at a load average of 50 to 100. Ranges are
the medians of three alternating runs. Other writers shared the disk, so flush times are noisy.

| | segments | redb, 32 MiB | redb, 1 GiB |
|---|---|---|---|
| bulk load, one run | 5.7 s | not run | 41 s |
| disk, one node | 776 MiB | 861 MiB | 861 MiB |
| disk, 20 nodes | 1.0002 times | 20 times (one mutable file each) | 20 times |
| private memory after 5,000 audits | 0.4 MB | 35 MB | 784 MB |
| open and first proof | 3.9–5.1 ms | 4.2–4.8 ms | 3.8–6.9 ms |
| proof build | 0.25–0.35 ms | 1.0–1.2 ms | 0.9–1.8 ms |
| audit of 32 samples, by bisection | 0.37–0.45 ms | 3.9–4.4 ms | 2.6–3.1 ms |
| lookup of an unknown transaction | 0.8–1.0 µs | 0.4–0.5 µs | 0.3–0.5 µs |
| append and flush | 0.3–1.6 ms | 1.3–7.2 ms | 0.5–1.1 ms |
| 6-block reorg | 0.4–0.8 ms | 2.6–6.0 ms | 1.3–1.9 ms |
| 50,000-block reorg | 23–47 ms | 1.7–2.5 s | 1.3–1.6 s |
| read of a record with a flipped bit | error | wrong record, no error | not run |

Sharing decides it: a B-tree file cannot be hard-linked between writers. redb's reads would also need our own
checksums. It wins on lookups by id, where it has one index and we have one per segment.

Two details of the log follow from the fault model. Each frame is written twice, because with one copy a
flipped bit in the last acknowledged frame cannot be told from a torn write. Opening rewrites the log, because
after a failed flush the old one may exist only in the page cache. That costs three flushes per start.

## 40 million blocks against 4 million

The target is a factor of 1.3. `measure_store` on histories of 17 and 154 segments, three runs of 7
alternating rounds, at a load average of 85 to 250. Ranges are over the runs' medians.

| | 4 million | 40 million | ratio |
|---|---|---|---|
| update request | 5.1–5.9 µs | 5.5–6.1 µs | 1.03–1.08 |
| full proof request | 6.0–7.0 µs | 8.0–8.1 µs | 1.16–1.35 |
| audit request, last 50,000 blocks | 182–198 µs | 209–235 µs | 1.09–1.21 |
| audit request, whole chain | 436–489 µs | 595–652 µs | 1.27–1.38 |
| payment request, random depth | 16–18 µs | 40–45 µs | 2.3–2.7 |
| payment request, unknown id | 1.1–1.2 µs | 34–36 µs | 29–33 |
| proof build | 0.32–0.39 ms | 0.61–0.67 ms | 1.6–2.1 |
| open and first proof | 8–21 ms | 18–24 ms | 1.07–2.2 |
| the same without flushes | 3.0–4.8 ms | 6.6–7.4 ms | 1.4–2.2 |
| the same with a cold page cache | 60–82 ms | 103–124 ms | 1.4–2.1 |
| node process start to `GET /v1/proof`, warm, median (worst) of 21 | 39 (80) ms | 42 (99) ms | 1.07 |

A node's restart and the requests of a sync meet the target, or nearly. The store's open by itself and
payment requests miss it: both do constant work per segment, about 25 µs and 0.2 µs.
The proof build misses it too, but runs once per tip and stays under 1 ms.

## Changes tried

**Secant search by work (kept).** An audit sample was found by bisection: 22.0 reads at 4 million blocks and
25.3 at 40 million. Work is locally almost linear in height, and the secant method takes 8.2 and 8.7 reads (at
most 12 in 100,000 searches). After 16 probes it bisects, which bounds any chain.

| audit of 32 samples, whole chain | bisection | secant |
|---|---|---|
| 4 million, warm | 473–558 µs | 436–489 µs |
| 40 million, warm | 692–843 µs | 595–652 µs |
| 4 million, cold | 60–76 ms | 47–61 ms |
| 40 million, cold | 78–119 ms | 70–85 ms |

The gain of 10 to 25% is far below the drop in reads. Bisection's first probes are the same for every sample and
stay cached, and each sample still reads its interlink and its path.

**Loading every segment's bucket before a transaction lookup (dropped).** The cache misses were meant to
overlap. In one run an unknown id at 40 million blocks took 23 µs instead of 26 to 34, but a known one stayed
at 40 µs, and an unknown one at 4 million rose to 1.8 µs.

**Not built.** One transaction index for the whole chain would be mutable and private to each node, to save
35 µs, less than the connection's handshake. Mapping segments on first use would save at most 3 ms of a start,
and would turn a lack of file descriptors under load into a failed read.

Both were reconsidered in [chain-length.md](chain-length.md), which has the later figures.

## Verifying a directory

`verify-store` splits the chain into tasks of 16,384 blocks. Each starts from the stored state before its first
block, which the preceding task checks.

| blocks | CPU time | wall time, load average 14 | wall time, load average 87 |
|---|---|---|---|
| 1,000 | 0.03 s | 0.01 s | 0.02–0.04 s |
| 100,000 | 0.25 s | 0.05 s | 0.08–0.13 s |
| 4 million | 9.5–11.5 s | 0.36 s | 1.1–2.1 s |
| 40 million | 129 s | not run | 12.8 s, mostly cold |

By estimate a block costs 30 SHA-256 compressions, 1.6 to 2.1 µs at 14 to 19 million a second. The measured 2.4 µs
is close to that limit.
