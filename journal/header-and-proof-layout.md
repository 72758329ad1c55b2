# The header and the proof

## Problem

A new phone may download 400 headers and 20 KB in all, so a proof header can cost about 50 bytes. A
header with an explicit interlink costs about 700. The layout is also the hardest thing to change
later, because every stored block depends on it.

## Decisions

**The interlink is a tagged hash chain, newest entry first.** A verifier that has the older proof
headers already knows every entry at or above the window's level, so one 32-byte intermediate value
opens the header. The alternatives, by arithmetic: a Merkle tree over 11 distinct entries needs 3 to 4
hashes a header (about 150 bytes), and it shows that a pointer exists but not that no superblock lies
between; a flat list needs all 11. The price is 2 compressions per entry for each header, which proof
verification pays and which limits the generator (`generator-speed.md`).

**Numbers are differences.** Heights, timestamps and work are varints relative to the previous proof
header, and a contiguous header omits all three. The difficulty is never sent, since it follows from
the height and the parent's timestamp.

**The puzzle is a multiplication.** The first 128 bits of the hash times the difficulty must not
overflow. The level is the leading zeros of the same product with the minimum difficulty. Neither needs
a division or 256-bit arithmetic, and no floating-point value decides a level.

**ASERT acts on the difficulty, with floor division.** The Bitcoin Cash rule acts on the target and
truncates towards zero. Work is what everything here adds up, and floor division has no special case
at zero, which keeps the monotonicity argument of the pair check to one line. Its test vectors
therefore do not apply; ours are in `vectors.json`.

**History peaks fold from oldest to newest.** The usual order, newest first, recomputes every peak's
fold on each append: about 11 hashes at 4 million blocks. This order costs 2 on average. A path to an
old leaf has to list the newer peaks, which costs up to 10 more hashes in an inclusion proof and
almost nothing in an audit, whose samples share them.

**One walk proves, verifies and merges.** The papers define the proof level by level from the top. Read
from the tip backwards, the same set has a simpler rule: follow the interlink at the lowest level whose
window is still open. The prover, the verifier and the merge all call `Windows::count_header`, so they
cannot disagree at a boundary. The tests compare the walk with a naive prover written from the
level-by-level definition.

**Each block stores the height of the next higher superblock.** That link is the per-level index: a
proof is built by pointer chasing, with no table to keep consistent across reorgs.

## Wrong guess: verifying a proof from genesis forwards

The first plan sent a proof as one message and verified it oldest first. Nothing in it is bound to the
claimed tip until the last header, so seven peers that claim the honest tip can each send a full,
almost right proof: 7 x 345 headers, over twice the budget of 999, and a free "cannot decide".

Proofs now travel newest first in segments of 48 headers. Each segment's last hash is already known, so
a wrong one costs at most 48 headers, the verified part is kept, and the next peer continues from
there. A segment repeats its predecessor's interlink, about 200 to 400 bytes. The body is still a slice
of the one cached encoding.

The same change made the locator a single height. A list of hashes would let the node find the merge
point, but the client has to handle a failed merge anyway.

## An addition to the pair check

The planned check bounded the omitted work backwards from the newer header. After a jump in time that
header is easy, and the bound is near zero. The check now also bounds it forwards from the older header:
timestamps rise by at most 10 intervals a block, so the difficulty halves at most every 32 blocks. Both
sums take each step's smallest term from the real difficulty function. They are lower bounds by
monotonicity alone, with no allowance for rounding to get wrong.

## The suffix overlaps the lowest window

The close-race rule needs k = 32, not the planned 12, and a returning phone pays for every suffix header.
Headers for an update of 4,320 blocks with 8 claims, over 4,000 tips of one 4-million-block history:

| headers outside the windows | median | p99 | tips above 200 | new phone, median and maximum |
|---|---|---|---|---|
| k = 32 | 184 | 215 | 9.4% | 328, 392 |
| k + 1 - m = 18 (chosen) | 170 | 200 | 1.0% | 314, 377 |

The lowest window is contiguous for 2m headers anyway, so the block k deep is still in every proof. The
cost is that a merge after a reorg deeper than 18 blocks, not 32, may need one more round trip. Going down
to k + 2 - 2m = 4 would make that happen after an ordinary 6-block reorg. A smaller m would weaken the
test for sparse windows.

The merge test's bound moved from depth k to k + 1 - m with this change. An independent check found that necessary, as
2 of the test's 354 cases under the old bound now need a request, but 99 of the 354 were left without any bound on
requests. The test now predicts for every case whether a request is needed, and a second one shows that the first
depth to need one is exactly k + 2 - m. The cost is also higher than stated above. Of 300 simulated updates per depth,
those that took a third round trip were 0 at depth 18, 35 at 19, 110 at 25 and 140 at 32, where 3 more took a fourth.

## Opened blocks share their interlinks

An audit sample first carried its whole interlink. The entries older than the preceding opened block
follow from that block, so they are now left out, with no count to send. This also makes the verifier
check that the samples' interlinks agree. Together with counting screening samples towards the audit (12
fewer samples), the worst of 168 simulated syncs against `private-fork` went from 94 KB to 68 KB.

The node's test of a corrupt genesis record then had to open block 1 instead of block 5, whose opening no longer reads
genesis. An independent check found it as strict as before: its assertions are unchanged, and of the openings of
blocks 1 to 199 on the corrupt store, only the first is refused and the other 198 equal those of the intact store.
