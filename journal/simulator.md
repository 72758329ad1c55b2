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
absent, so a script deleted each check of the chain and proof crates instead. All 49 removals failed a test.
[Mutation testing of the rule](mutation-testing.md) has replaced it.

`cargo mutants -p superblock-proof -p superblock-chain -f 'crates/superblock-proof/src/*.rs' -f
crates/superblock-chain/src/pair_check.rs -- --tests` (version 27.1, before openings shared their interlink
entries) made 422 mutants: 331 failed a test, 9 looped until the timeout, 49 did not compile and 33
survived. Two new tests, of the opening's byte limit and of an exact pair bound, kill 21 of those. Of the other
12, six change the margin of that byte limit, three shift the sparse-span test, which only triggers an
audit, and three change a comparison at a boundary that makes no difference or that no chain reaches.

## Modelling datagram claims

The simulator cannot run the client's driver, which needs a runtime and real handshakes. It models what the
state machine can observe: the claim that wins the race between a datagram and TCP, the early peer, the
round trip of a stream that opens late, and the time that admission takes. Admission is deliberately coarse,
because only its duration and its choice of peer reach the state machine. The new choices of a trial come from
the end of its random sequence or from a generator of their own, so every trial keeps the chains of 0.1.0 and the
plain rule's table is unchanged.

The decision tests are compiled twice, once per transport. Three of them needed the transport's own round trip
count or event time, since a sync by datagram ends before an event at 250 ms.

**The first full run had 2 wrong tips in 1,008,000 syncs**, after 201,600 had shown none. In both the client
timed out the one dependable peer, whose first reply was 2 s late, and adopted an honest tip 1 or 3 blocks older.

| trial and sync | cause | change |
|---|---|---|
| 6177, 33 | the wait for the datagram used up 0.5 s of the claim timeout, and TCP then had too little | a claim's timeout starts after `datagram_allowance` |
| 8407, 15 | a lazily opened stream lost its longer timeout with its first segment, so the rest of the response was overdue | the request timeout restarts at the handshake |

Neither shows in a run of real processes: 2 s of lateness alone leaves a margin, and another delay has to
coincide with it. Each now has a test in `tests/decision/transport.rs`, and the next full run had no wrong tip.

One attempted fix subtracted two readings of the link clock and panicked in 37 of 2,560 syncs. That clock can go
backwards, when a read marks time as busy that an earlier event has already seen.
