# Fuzzing behind puzzles and checksums

## Problem

A byte mutation almost never passes a checksum, and fails the puzzle of every later header. A plain
fuzz target would test little more than those two checks.

## Decisions

| barrier | what the target does |
|---|---|
| The puzzle | `mined_proof` mines each header at the level that the input names. It runs 25 times slower than `proof_file` (341,164 inputs against 8,546,578 in 300 s), so both are kept. |
| Checksums of the store and the wallet | They are recomputed. The store's targets keep a raw mode too, where a segment's stronger invariant holds: no wrong block is served. |
| The sync's request sequence | The input edits real responses instead of supplying them. It is the slowest target, at 300 inputs a second. |

To test the targets, the main assertion of `sync` and of each verifier target was inverted. Each then
failed on its own seeds, so the seeds do reach acceptance.

## Findings

Both store targets crashed within 12 s, and no other target did. The store's tests flip a bit in every
byte, but a checksum catches each flip, so the code behind it had only seen its own writer's output. The
log's replay trusted heights, offsets and the count of history nodes, and a segment trusted a payload
offset. Random damage cannot cause this; a data directory from someone else can, and `verify-store`
should name the defect instead of panicking.

The log is now checked once, at replay, which costs reads nothing. The payload offset saturates.

A third defect took 546,073 inputs: an endless loop in the prover. It follows `higher_level_height`
until it finds a high enough level, and relies on genesis having level 255. The loop was suspected
from reading the code, and wrongly thought unreachable with the store's small fixture. `read_record` now
refuses a link that does not descend, and a block 0 that is not genesis. The check is in the store and
not in the prover, so that every walk gets it. Its cost, one comparison per read, was not measured.

## Recorded run of 0.2.0

`fuzz/run 300` in two groups, with `TMPDIR=/dev/shm`, on a 32-core virtual AMD EPYC at a load average
falling from about 45 to 3. `store_log` ran for 200 s after its last fix, from the corpus of its earlier run; the other
targets ran before that fix. `datagram`, `request` and `sync` are from a later `fuzz/run 120` with 3 jobs,
at a load average of about 20. Edges include those of dependencies.

| target | executions | edges at the start | edges at the end |
|---|---|---|---|
| `ancestry` | 43,949,766 | 678 | 776 |
| `datagram` | 754,782 | 557 | 602 |
| `history_file` | 1,058,200 | 1,849 | 4,049 |
| `inclusion` | 25,625,016 | 694 | 952 |
| `mined_proof` | 341,164 | 982 | 1,203 |
| `network_file` | 3,063,034 | 1,009 | 2,998 |
| `opening` | 13,132,430 | 1,005 | 1,343 |
| `peer_address` | 7,251,090 | 282 | 401 |
| `peer_message` | 35,365,150 | 913 | 1,662 |
| `proof_file` | 8,546,578 | 803 | 1,114 |
| `request` | 5,486,303 | 1,693 | 2,475 |
| `response` | 25,586,148 | 422 | 1,123 |
| `scenario_file` | 1,758,293 | 2,257 | 4,511 |
| `store_log` | 1,586,539 | 2,289 | 2,367 |
| `store_segment` | 384,433 | 1,694 | 2,011 |
| `sync` | 33,750 | 3,347 | 4,471 |
| `transport` | 1,063,186 | 907 | 954 |
| `wallet_state` | 616,033 | 587 | 1,112 |

Fuzzing found three defects, all in store files with wrong contents under a right checksum. Each is now
an error, with a test in [`forged_checksums.rs`](../crates/superblock-store/tests/store/forged_checksums.rs).

| target | defect |
|---|---|
| `store_log` | a panic on a commit whose block had too few history nodes for its height |
| `store_log` | an endless loop in the prover |
| `store_segment` | an overflow on a payload offset |

## Signed claims and the new client

All 20 targets ran for 25 to 100 s each on a busy machine, without a defect. The new or rewritten ones:

| target | executions | edges at the start | edges at the end |
|---|---|---|---|
| `datagram` | 774,562 | 1,017 | 1,444 |
| `update` | 1,796,135 | 845 | 1,189 |
| `peer_list` | 468,831 | 931 | 2,414 |
| `request` | 2,057,610 | 1,924 | 2,654 |
| `sync` | 13,320 | 6,069 | 6,762 |

`sync` first failed on its own assertion, which was that of 0.2.0. The target now also drops and delays the honest peer's
datagrams, and the client adopted that peer's grandparent, which the rule permits. It now checks the rule's promise.
