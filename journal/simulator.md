# The simulator and its oracle

## Problem

The promise has to hold over millions of syncs, and a process test manages a few per second. The decision
logic has no I/O, so it can run on a virtual clock. The risk is a simulator that agrees with the client
because both share a mistake.

## Decisions

**Encoded bytes and packets, not messages.** Timeouts depend on how the link is shared, and the read limit
applies when a frame starts. A message-level queue would test neither, nor a dripping peer. A sync with
its share of mining costs about 4 ms of CPU.

**The oracle replays whole chains.** It credits a block only if the hash solves the puzzle at the
difficulty that its real parent implies, and if the block commits to its real predecessors. It reads no
`work` field and no proof.

**The network decides which honest peers count.** The client's report says who timed out, but a client
that wrongly drops the honest peer would then excuse itself. So every contacted honest peer with at most
one planned reset counts, whatever the client thought of it.

**Each trial mines its own history.** Forks of one shared history would share its superblocks, and the
plain rule's error rate would be that of one sample.

## What it found

No run had a wrong tip, a blamed honest peer or a panic. The findings were refusals:

| finding | rate | change |
|---|---|---|
| a private lead of one block, then silence | 42% of returning phones | see [suffix-length-and-close-race.md](suffix-length-and-close-race.md) |
| close races at k = 24 | 2.0% | k = 32 |
| three or four forks that commit to the honest history spent the header budget | 2 of 4,200 `chain-sewing` syncs | proof headers are checked against the history as they arrive |
| a lying leader caused a close race after only 12 samples | `(real share)^12` per sync | both sides must pass 48 samples |

## Mistakes in the oracle

- It called a refusal needless when the close race was with the stored chain, or with a syncing honest node
  on an orphaned branch. It now considers every chain that was claimed or stored.
- It credited a lucky block with its whole difficulty even if unmined heights justified that difficulty.
  A difficulty-raising fork would then have counted as really heavier. Planted faults that
  the seeded share did not notice led to this. Adopting a chain with any unmined block is now
  a wrong tip, and the recorded run was restarted.

## Planted faults

Each row changes one expression in the product and runs the seeded share, 2,560 syncs.

| fault | wrong tips | blamed honest peers |
|---|---|---|
| rank tips by height, not by work | 12 | 0 |
| any later block covers a sampled point | 293 | 11,381 |
| a pair bound that is too high | 27 | 17,377 |
| opened blocks need no proof of work | 10 (0 with the earlier oracle) | 0 |
| no work bound in the pair check | 0, and 17 once the liar claims 50% more | 0 |

The last row showed a weak adversary. `difficulty-raising` claimed only 1% more than the honest work, so even
without the check it could get no more than a close-race refusal. The unchanged client has no wrong tip
against the higher claim.

## Removing checks

`cargo-mutants` mostly inverts conditions, which honest inputs catch. That says little about a check that is
absent, so `scripts/remove-checks` deletes each check instead. All 49 removals fail a test.

`cargo mutants -p superblock-proof -p superblock-chain -f 'crates/superblock-proof/src/*.rs' -f
crates/superblock-chain/src/pair_check.rs -- --tests` (version 27.1, before openings shared their interlink
entries) made 422 mutants: 331 failed a test, 9 looped until the timeout, 49 did not compile and 33
survived. Two new tests, of the opening's byte limit and of an exact pair bound, kill 21 of those. Of the other
12, six change the margin of that byte limit, three shift the sparse-span test, which only triggers an
audit, and three change a comparison at a boundary that makes no difference or that no chain reaches.
