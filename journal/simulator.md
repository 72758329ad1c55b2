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

## Removing checks (0.2.0)

`cargo-mutants` mostly inverts conditions, which honest inputs catch. That says little about a check that is
absent, so a script deleted each check instead. All 49 removals failed a test.

`cargo mutants -p superblock-proof -p superblock-chain -f 'crates/superblock-proof/src/*.rs' -f
crates/superblock-chain/src/pair_check.rs -- --tests` (version 27.1, before openings shared their interlink
entries) made 422 mutants: 331 failed a test, 9 looped until the timeout, 49 did not compile and 33
survived. Two new tests, of the opening's byte limit and of an exact pair bound, kill 21 of those. Of the other
12, six change the margin of that byte limit, three shift the sparse-span test, which only triggers an
audit, and three change a comparison at a boundary that makes no difference or that no chain reaches.

## Modelling datagram claims (0.2.0)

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

## The recorded run of 0.2.0

`simulate forks --trials 24000` had no wrong tip in 1,008,000 syncs, in 71 CPU minutes. That said less than it seemed: the
simulator ran a copy of the driver, every list had one honest peer with no fault beyond a reset, and the judge excused all others.

| reason for refusal | contested | eclipsed | needless |
|---|---|---|---|
| below_stored_work | 1,422 | 1,221 | 0 |
| close_race | 53,361 | 18,754 | 69 |
| deadline | 1 | 58 | 5 |
| header_budget | 13 | 197 | 0 |
| no_ready_peer | 63 | 3 | 0 |
| no_verifiable_proof | 0 | 1 | 0 |
| silent_higher_claim | 602 | 50,765 | 195 |
| too_few_peers | 0 | 10,626 | 3 |

The race against a 30% miner, from which k = 32 and the threshold 0.8 were chosen, with 20,000 syncs in each cell:

| k | threshold | adopted beyond k | (model) | refused: close race | (model) | refused: also silent | (model) |
|---|---|---|---|---|---|---|---|
| 12 | 0.7 | 0.350% | 0.363% | 16.335% | 15.487% | 15.840% | 15.698% |
| 12 | 0.8 | 0.710% | 0.752% | 7.435% | 7.009% | 7.080% | 7.588% |
| 12 | 0.9 | 1.295% | 1.317% | 3.035% | 2.818% | 3.270% | 4.023% |
| 16 | 0.7 | 0.125% | 0.088% | 12.230% | 11.423% | 11.960% | 11.473% |
| 16 | 0.8 | 0.230% | 0.231% | 4.745% | 4.516% | 4.515% | 4.700% |
| 16 | 0.9 | 0.455% | 0.519% | 1.715% | 1.514% | 1.680% | 1.993% |
| 24 | 0.7 | 0.000% | 0.007% | 6.840% | 6.439% | 6.780% | 6.443% |
| 24 | 0.8 | 0.015% | 0.025% | 2.030% | 1.908% | 1.955% | 1.928% |
| 24 | 0.9 | 0.055% | 0.077% | 0.530% | 0.497% | 0.490% | 0.569% |
| 32 | 0.7 | 0.000% | 0.001% | 4.050% | 3.825% | 4.040% | 3.825% |
| 32 | 0.8 | 0.005% | 0.003% | 0.855% | 0.837% | 0.845% | 0.840% |
| 32 | 0.9 | 0.030% | 0.012% | 0.165% | 0.166% | 0.180% | 0.177% |
| 48 | 0.7 | 0.000% | 0.000% | 1.640% | 1.451% | 1.640% | 1.451% |
| 48 | 0.8 | 0.000% | 0.000% | 0.185% | 0.178% | 0.185% | 0.178% |
| 48 | 0.9 | 0.000% | 0.000% | 0.015% | 0.018% | 0.015% | 0.018% |

## 0.3.0: only a network

**Problem.** 0.2.0 adopted a lighter fork while it held the heavier claim of a slow honest peer, and a million simulated syncs
did not show it. The admission, the datagram race and the lazily opened stream existed twice, and the copy had no stall filter
and lost no probe.

**Decision.** The state machine now emits datagrams and connects, so the simulator only moves bytes. Honest peers are the
wire crate's responders. The network verifies each signed claim itself before it records it, because reading claims
unverified would count a forged datagram as heard. All signing and verifying take about a quarter of the CPU time.

**Who answers in time.** The options were the client's report, the observed response times, and the plan of the sync. The
report lets a client excuse itself. Observed times excuse a client that sends one datagram, loses it and gives up. So the plan
decides, and only TCP's retransmissions are taken from the record. The first limit was 2 s of delay, which excused the peers
that answer each round in 3 s. It is now 3.3 s including the route.

**The sample.** The network cannot know whom the client refuted. The judge therefore counts the least possible sample: the
supporters, the silent peers, and the ready honest peers with heavier claims. It can miss a violation, but raises no false one.

### The judge can fail

The new workload and judge were grafted onto the simulator of 0.2.0, without replicas, floods and corrupted datagrams. In
1,000,000 syncs, 0.2.0 broke the second promise 3,354 times. It broke the first 128 times, but its timeouts are shorter than
today's and the graft does not record TCP's retransmissions, so some of those may be within what it promised.

Planted faults in the rule, each on 10,080 syncs of the first workload, which had no accomplices:

| fault | first promise | second promise |
|---|---|---|
| 8 supporters suffice | 0 | 2 |
| an overdue peer's window is not awaited | 5 | 0 |
| a slow claimant is overruled like a stalled one | 4 | 0 |
| two fifths of the sample suffice | 0 | 0 |
| any one claimant can waive a claim | 0 | 0 |

Random syncs seldom reach the last two boundaries, so `tests/decision` has a test for each. The low counts suggested that few
lists had 12 supporters of a valid lighter fork. Accomplices were added for that.

### What it found in the new client

| finding | how it showed |
|---|---|
| every sync asked 32 peers | the first run of the tests |
| claimants that reset never stalled, which was a free veto | 294 needless refusals in 39,900 syncs, and 27 after the fixes |
| a second claim with equal work was dropped | the second promise, 1 in 2,560 |
| an honest peer was blamed when the header budget ran out | 1 in 2,560 |
| one peer held a download for 41 s on a 400 ms link | the delay search |
| replacements of refuted peers took 21.7 s | the delay search |
| a stall of the client became its round-trip time | a refusal after 35 s |
| a retry moved to a dead replica, and the claim stalled | the first promise, 1 in 57,000 |
| a hedged round was cancelled, and repeated only to the dead replica | the first promise, 1 in 1,000,000: trial 9665, sync 35 |

The last one survived 76,000 syncs and a review. Its fix has two parts: a cancelled round restarts at the machine that last
answered, and a late round moves to any machine at which it is not pending.

A review by a model found more than the first workload did: replicas that used up a timeout, two claims on one stream, and a flood
that closed a window. Floods and the 3.3 s limit were added in response. A workload finds only the kinds of fault that it draws.

**Wrong guesses.** Lagging honest peers first drew from all stored chains, one of which is a hostile fork, and 77 "honest" peers
were blamed. Seven stallers on a shallow fork do not block a list of 20: they name the winner's ancestors, and so count as its
supporters.
