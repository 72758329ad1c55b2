# Damage under a running node

## Problem

In 0.2.0 a node learned of damage only from a client's read, and stayed ready. A truncated segment ended the
process with `SIGBUS`. After `chain.log` was replaced, commits went to an unlinked file. One loop ran repairs,
merges and indexing in turn, so a repair without a source stopped them all, and it merged once a minute.

All figures are from a 32-core virtual machine with ext4, at a load average of 10 to 20.

## Reading a file that can shrink

`measure_store` on 4 million blocks, warm. Ranges are the medians of three alternating runs.

| | 0.2.0: mapping | mapping, handler and copy (kept) | `pread` per entry |
|---|---|---|---|
| audit, last 50,000 blocks | 156–199 µs | 179–187 µs | 813–861 µs |
| audit, whole chain | 180–312 µs | 269–318 µs | 1,458–1,576 µs |
| payment, random depth | 12–16 µs | 13–16 µs | 57–58 µs |
| proof build | 0.50–0.57 ms | 0.58–0.67 ms | 2.5–2.9 ms |
| append and flush | 0.48–0.62 ms | 0.45–0.74 ms | |

- `pread` needs no unsafe code, but costs an audit five times as much, and a descriptor per segment. The
  prototype replaced only the reads of fixed-length entries. It was not kept.
- A `stat` before each request was not built: it leaves a race, and does nothing for an unreadable sector.
- The handler maps zeros over the rest of the mapping, so the read fails its checksum. Replacing single pages
  could exhaust the process's mapping count. The usual signal crates call the previous handler first, and
  Rust's own handler then restores the default action, so the handler is installed directly.
- The handler alone would be wrong: an entry could pass its checksum and turn into zeros before it is decoded.
  Each entry is therefore copied, and the copy is verified. Audits stay within the noise between runs. The
  proof build was slower in all three pairs, by 4 to 25%.

## Finding damage

Verifying 776 MiB every 10 s would take 78 MiB/s for ever. But every change by a program alters a file's inode,
length or modification time, so one `stat` per file and second finds those. Only the disk's own faults need the scrub.

| 4 million blocks, one peer | reported after | ready again after a further |
|---|---|---|
| segment removed, 3 times | 0.6–0.9 s | 0.2–0.3 s, from its mapping |
| replaced, 3 times | 0.4 s | 0.3 s, from its mapping |
| truncated, 3 times | 0.4 s | 0.7–1.1 s, from the peer |
| one byte overwritten, 3 times | 0.4–0.9 s | 0.8–0.9 s, from the peer |
| the same with the old modification time, once | 70 s | 0.9 s |

The first pass took 7.0 s and 1.2 s of CPU. Later passes read 3.9 MiB/s, and the idle node then used 0.8% of a core.

A changed modification time counts as damage, and the repair copies the blocks if they are intact. Verifying
first would spare a rewrite after `touch`, but needs a second queue and would delay the report. Waiting for the
first pass before becoming ready would add 7 s to each restart, so a start checks only presence and length.

Damage is recorded in the segment that all views share, not in a queue of heights. A queue lost reports when it
was full, and a report from an old snapshot repaired a healthy segment.

Two further dead ends appeared while writing the tests. No peer can repair a lost segment of a branch that only
this node has, so the fork search now passes over unreadable blocks. And a node that could not prove its tip
claimed genesis and overwrote its cached proof; it now claims the cached height.

## A replaced log

Stopping the node would lose the acknowledged blocks that the replacement lacks, although they are still in
memory. So the store writes the log again, unless its lock file is gone too. It checks before a write, which would
hide a modification, and after the flush. The two `stat` calls do not show in the table above.

## Segment count

Merges now repeat each second until the count is at the threshold. A run had to have exactly 8 members, so
segments just above an eighth of the maximum never merged. Runs now have 2 to 8.

One miner at 7 full blocks a second, with 16,000-byte transactions:

| | segments, most | descriptors, most | private memory, most | peak with mapped pages |
|---|---|---|---|---|
| 0.2.0, 15 minutes, 1.5 GB | 1,106 | 16 | 24 MiB | 1,398 MiB |
| repeated merges, 15 minutes, 1.5 GB | 258 | 17 | 21 MiB | 1,500 MiB; 837 MiB at 8 minutes |
| also releasing pages, 8 minutes, 0.8 GB | 258 | 17 | 20 MiB | 146 MiB, constant from minute 4 |

The peak was a surprise: indexing reads each payload once, and those pages stayed mapped. It now releases them.

A day's blocks at ten times the normal rate (14,733 blocks and 170 MB, in 340 s with an accelerated clock) ended
with 174 segments, 16 descriptors and 8.4 MiB of private memory, which was 7.5 MiB after 2,000 blocks. That run
preceded the release of pages.

Indexing every 10 s instead of every minute was tried and dropped: only merges make it urgent, so they trigger it.
