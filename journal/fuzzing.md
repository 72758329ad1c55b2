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
