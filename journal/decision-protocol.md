# The client's decision protocol

## Problem

The audit makes a wrong tip improbable, but it leaves two costs open. The common case, a shallow reorg
among honest peers, must not pay for it: the target is 500 ms on 100 ms links, of which the connect and
the first exchange take 200 ms. And hostile peers must not be able to spend the header budget or the
deadline, because a refusal counts as a miss.

## Decisions

**Claims name two aligned ancestors.** With bare tip headers, two different tips need another round trip
to learn whether they fork 3 or 30,000 blocks back. Two 20-byte hashes at multiples of k/3 settle any
fork inside the suffix from the claims alone, for 40 bytes a peer. They are statements, not proofs. A
rival that lies weakens only its own claim, and a leader that lies is exposed by its first segment.

**Fork points come from prefix roots.** The first design had a rival state `F` and send a proof from
there. A rival can then state an ancient `F` and push `R/L` towards 1, and refuting that takes headers.
Prefix roots of the history are bound to the tip, cost no headers, and cannot be misplaced by either
side. The first round asks for two per doubling of the depth, and later rounds split the range by 16.

**No proof is downloaded while a claim is awaited, or before screening.** A valid proof of a cheap chain
has about 150 headers and costs 500 hashes. Downloading proofs speculatively would save a round trip
when a peer is slow, and would let seven fast liars spend the whole budget.

**Samples of all ranges count together.** Screening samples are not wasted: each contributes the bits
that its range gives against each rival. The proof in `docs/security.md` needs no union over rivals,
because the unanswerable points are a property of the tip.

**Timeouts run on a clock that stops while the link receives.** On a 400 kbit/s link, hostile peers'
requested responses alone can occupy seconds. The alternative, longer timeouts for everyone, would break
the 5 s target against silent peers.

**The ancestry proof uses the stable tip's history.** A merged proof does not show whether the stored
tip survived. One hostile block can put any root in the tip, so the path ends k blocks deeper. It is sent
in the first round trip, with the update.

## Rejected

- A total time allowance per peer. It bounds a peer that answers just before each timeout, but it drops
  an honest leader when rivals raise many disputes.
- A close-race rule against the stored chain. A phone on the losing side of a healed partition would be
  refused until the winner had a 25% lead. Its audit is bounded by the header budget instead.

## Pipelined requests

The first version started each timeout when the request was sent. A test with seven rivals and an honest
leader that takes 2 s per request failed: the seven fork searches had queued seven requests, and the
second of them timed out.

Starting each timeout when the previous response arrives fixes that, but gives a liar 2.5 s for every
small request ahead of its first sample, by arithmetic about 17 s with seven tips. So requests are also
batched: at most two openings are unanswered per tip, and a tip whose peers are all late gets one at a
time, after the prompt peers have answered. Its second request then already holds the samples.

## What the hostile strategies found

No wrong tip, but several cheap ways to cost bytes, time or a decision. Figures are the worst of 168
simulated syncs at 4 million blocks, with seven hostile peers and 100 ms links.

| finding | before | change | after |
|---|---|---|---|
| A light fork that commits to the honest history passes screening, and each one cost a whole proof | 34 refusals for the header budget | proof headers are checked against opened blocks as they arrive | none; 657 headers, and 454 once interlinks were shared |
| Once a tip was suspect, all seven claimants were asked for the same 12 samples | 114 KB | only four of the samples go to all | 66 to 102 KB |
| Slow liars were asked for their best argument, and for the fork point before the samples | 16.2 s | no argument from a suspect tip; prompt peers are asked first | 7.5 s |
| A second silent liar was questioned only after the first had timed out | 6.2 s | once a leader is suspect, every lower tip is screened as leader and as rival | 3.6 s |
| Seven higher claims that state honest ancestors, then go silent, were tried in turn | 17.8 s (real processes) | once a leader is suspect, all of them are asked for their suffix; hedging doubles | under 5 s |
| A padded leader that passed its 12-sample screen could force a close race with the honest tip | 0.004% of syncs at 30% of the hash power | both sides of a close race pass 48 samples | |
| A miner with a private lead of one block sent its proof, withheld the ancestry proof, and so stayed a rival with more work | 42% of returning phones refused | a silent proof causes no refusal if the leader contains its stable tip | the honest tip is adopted |

A wrong guess on the way: sending the four-sample excerpt after every hedge let a slow liar collect one
timeout per excerpt that it could answer. Only one excerpt is unanswered at a time now.

Left as it is: a peer whose higher tip is real can answer the suffix request and go silent on the rest, and
several such tips cost one timeout each. Downloading their proofs in parallel would let them spend the header
budget instead, and each tip needs a private lead that a 30% miner rarely has.

Parallel screening opened a new way to spend the budget: lower tips are cheap, and a peer gets up to three by
resetting its connection. Probes ahead of need now have a quota of 52 headers per peer. A first quota of 20 that
also counted the update brought back two timeouts in series (6.1 s against 3.6 s).
