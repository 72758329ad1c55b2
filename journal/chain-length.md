# Costs that grew with the chain

## Problem

Request cost and restart at 40 million blocks should be within 1.3 times those at 4 million. Five measurements missed
that. Profiles and read counts showed four separate causes:

| measurement | ratio | cause |
|---|---|---|
| unknown transaction id, payment at a random depth | 25, 2.6 | One hash table per segment: 17 against 154 probes. |
| proof build | 1.7 | 1,536 against 2,093 reads. A header of level μ walks its interlink below μ, so a build is O(m log² n), not O(m log n) as its comment said. |
| open and first proof | 2.4 | Mostly the page faults of that build: 4.6 against 9.0 ms on a loaded machine. Mapping the segments was 0.3 against 2.3 ms. |
| whole-chain audit | 1.47 | 829 against 1,002 reads besides the searches by work. 74% of the samples were in the two functions that first touch an entry. |

Unless stated, figures are from `measure_store` and `measure_process` on an idle 32-core virtual AMD EPYC of family 25.
Old and new ran alternately, three runs of 7 rounds each. Ranges are over the runs' medians.

## An index across segments (kept)

[storage.md](storage.md) rejected one index for the chain as mutable and private. It need be neither. An immutable file
that maps ids to *segment ids* stays right through reorgs, repairs and merges: a segment that has left the chain is
skipped, and one that no file covers is probed. The log need not name the file, so the format version stays 1, and any
damage has a fallback. Slots are sorted, so files merge in constant memory, in tiers with a ratio of 4.

The same executable on the same segments, without and with the file:

| µs | 4 million | 40 million |
|---|---|---|
| unknown id, without | 1.2–1.5 | 18.6–24.0 |
| unknown id, with | 0.2 | 0.2 |
| random depth, without | 9.8–10.7 | 24.6–26.0 |
| random depth, with | 9.4–9.9 | 12.3–13.2 |

The file takes 1.0 and 9.9 MB, 0.12% of the history. Indexing a directory from 0.1.0 took 14 and 187 ms, one run each.
Beside builds, the unknown id took up to 0.6 µs at 40 million against 0.2, presumably because its one bucket was no
longer cached.

Options that were not built:

- A filter in memory is private, grows with the transactions, and needs a scan at each start.
- Larger segments only divide the probes, change the format, and enlarge each repair. They would not help a running
  node, which accumulates up to 256 small segments.
- The same index for block hashes would take 500 MB at 40 million blocks, for a lookup that no wallet makes.

## Building from a known proof (kept)

A new tip's proof shares nearly all headers with the last one. The build now takes a header's witness from any known
proof that has the same hash, and reads only for the rest. Hashes decide, so the known proof may be of another fork.
The node keeps one in `proof.cache` for its next start. A proof authenticates itself, so the file needs no flush.

| | 4 million | 40 million |
|---|---|---|
| build from the store | 362–446 µs | 612–715 µs |
| build from the parent's proof | 57–62 µs | 69–100 µs |
| open and first proof | 3.3–3.8 ms | 6.3–6.4 ms |
| the same from the cache | 1.8 ms | 2.9–3.2 ms |
| cold, read-only | 58–63 ms | 107–113 ms |
| the same from the cache | 1.4–1.5 ms | 2.7–3.1 ms |

The floor is the ratio of the header counts, 384 to 326 or 1.18 on the histories that were profiled. In the cold rows
the cached proof is already in memory, which omits one small read.

The full build had a side effect: it found missing segments at the start. The node therefore still runs one, after it
has begun to serve. A new tip no longer reads those blocks again.

## Overlapping cache misses (kept)

An audit's 32 searches and 33 interlink walks are independent, but ran one after another. They now advance in rounds,
and each round first loads its entries in a loop without dependencies. So do the history nodes.

| µs | 4 million | 40 million | ratio |
|---|---|---|---|
| whole chain, before | 257–303 | 384–465 | 1.31–1.54 |
| whole chain, after | 181–184 | 243–246 | 1.34–1.35 |
| last 50,000 blocks, before | 116–138 | 125–130 | |
| last 50,000 blocks, after | 106–108 | 119–122 | |
| update request, before | 4.8–6.6 | 4.8–5.1 | |
| update request, after | 5.7–6.1 | 5.8–8.6 | |

Both sizes gain over a third, and the ratio still misses. Its floor is the ratio of the reads, 1.21. The rest is
probably TLB misses, which we did not count. We expected payment proofs to gain too: they did not (25 to 32 µs
before and 25 to 26 after, without the index). An update request, whose entries are cached, pays about 1 µs for nothing.

## Mapping during the log's flushes (kept)

Opening rewrites the log and waits for three flushes. A second thread now maps the segments meanwhile, and errors
still fail the start. Open and first proof from the cache, three alternating runs at a load average of 18 to 30:

| | 4 million | 40 million |
|---|---|---|
| in sequence | 2.6–3.2 ms | 5.6–6.5 ms |
| overlapped | 2.4–4.1 ms | 3.8–6.7 ms |

At 40 million blocks two pairs of runs gained about 2 ms, and the third, the noisiest, lost 1 ms. The idle machine
showed no clear gain in the row without a cached proof, the only one that both versions have there. The
store's open still misses, at 1.55 to 1.85: about 10 µs per segment remain. Mapping on first use would remove that
millisecond. It was not built, for the reason in [storage.md](storage.md), and because a view must outlive the removal
of its files.

## A real node

| | 4 million | 40 million | ratio |
|---|---|---|---|
| restart, before | 13.5–15.4 ms | 18.2–19.6 ms | 1.26–1.35 |
| restart, after | 12.5–13.0 ms | 13.9–14.1 ms | 1.08–1.11 |
| first start, before | 13.4–17.4 ms | 16.8–20.2 ms | 1.13–1.39 |
| first start, after | 15.3–17.4 ms | 18.6–21.4 ms | 1.22–1.23 |
| CPU per `confirm`, before | 612–729 µs | 735–796 µs | 1.09–1.20 |
| CPU per `confirm`, after | 636–727 µs | 680–779 µs | 1.02–1.10 |
| the same for an unknown id, before | 511–612 µs | 638–649 µs | 1.06–1.25 |
| the same for an unknown id, after | 486–598 µs | 519–557 µs | 0.93–1.15 |

The earlier restart ratio of 1.07 was wrong: it came from a loaded machine, where waiting hid the difference. A first
start is about 1 ms slower than before at both sizes, within the ranges; it now also writes the cache.
