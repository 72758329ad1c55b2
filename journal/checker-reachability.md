# Who was reachable

## Problem

The checker of 0.2.0 skipped every honest peer that the client reported as `silent`. In
`scenarios/slow-honest-peer.toml` the 0.2.0 client adopts a lighter fork in 38 of 40 syncs while it holds the honest
claim, and that checker printed "Passed: 0 violations in 640 checks".

It also failed correct runs. A reply's id covered its bytes and its tip but not the sender's readiness, so a proof
segment that an unready node sent first stayed "unready" for every later sender: 3 false violations in 57 checks.

## Options

| source of reachability | verdict |
|---|---|
| the client's outcome per peer | The defect itself. |
| only the scenario's events and link settings | Blind to overload and to random loss, which no event names, and empty in a run across machines. |
| HTTP probes beside the clients | Right for `audit/`, which sees only commands. They do not cross the client's link, so they cannot see its delay or loss. |
| a log below the client, in its link, plus the fault records and the nodes' logs | Chosen. |

The link records four values per peer: the first request, the first reply, the longest wait on one stream, and whether
a port or stream was closed. A peer has the first promise unless one of them shows an exceeded timeout, so a client
that stops waiting early is caught too. It has the second promise once any reply arrived. The link cannot see inside
Noise, so a peer that sends one of two pipelined replies and is then paused looks idle; the fault record covers that.

Wrong guess: one wait per peer, over all its streams. The 0.2.0 client drops a slow connection and opens another, and
the sum, 5.1 s, looked like a peer that had exceeded the 5 s allowance. The first promise then caught 0 of the 38 syncs.
A wait now ends when the client drops the stream.

The count of supporters is an upper bound. A hostile claim may name any ancestor, so each ready claim within k blocks
counts unless the block tree has it on another chain. The sample is a lower bound: a hostile peer that the client calls
refuted leaves it. That is the only use of the client's judgement in either promise, and it never concerns an honest peer.

## Results with the 0.2.0 client

| run | old checker | new checker |
|---|---|---|
| slow honest peer, 4 million blocks | passed | 38 violations of each of `no_lighter_tip`, `lighter_fork_needs_support` and `tip_near_honest_peer` |
| an unready and a ready node send equal proofs | 3 violations | passed, 63 checks |

One such sync, on a 60-block chain, is kept as `overruled_honest_peer.jsonl` in the CLI's tests.

## Refusals with 7 of 20 nodes hostile

`scenarios/hostile-third.toml` with each strategy: 4 million blocks, a block every 2 s, 50 syncs/s for 10 s (519 syncs, a fifth of them new phones), 100 ms links with
20 ms of jitter, seed 1. One run each, with a development build on a shared 32-core machine. No run had a violation.

| strategy | 0.2.0 refusals | 0.2.0 p99 | 0.3 refusals | 0.3 p99 |
|---|---|---|---|---|
| `mixed` | none | 5.2 s | none | 14.8 s |
| `private-fork` | none | 1.2 s | none | 0.5 s |
| `superblock-fork` | none | 1.1 s | none | 0.5 s |
| `stall` | none | 7.3 s | none | 15.1 s |
| `impostor` | none | 5.6 s | none | 1.1 s |
| `inflated-work` | none | 3.5 s | none | 1.4 s |
| `close-race` | none | 0.7 s | 510 `close_race` | |

The 0.3 columns are from the first build of the new rule, at a higher load average. The hostile nodes changed with it, and a
seed now draws another variant of each strategy, so the rows compare strategies and not equal forks. That may explain the
`close-race` row; it was not examined. The same build adopted the honest tip in all 40 syncs of `slow-honest-peer.toml`.
