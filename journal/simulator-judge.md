# A judge without exemptions

This supersedes the judge of [simulator.md](simulator.md).

## Problem

0.3.0 passed a million simulated syncs, and a model's review then found eight ways to make it adopt a lighter fork. The judge exempted
remembered peers, drew no lagging replica, counted supporters as the client did, and excused every refusal in 73% of the syncs.

## Decisions

**One verdict for the simulator and the scenarios.** `checker::adoption` judges both. The simulator adds what only it knows: which
machine could have answered.

**Timeliness comes from the plan, and the stall from the record.** The plan alone would accept an overruling that came too early for a
peer that failed anyway. The record alone would excuse a client that stopped asking. Both are checked.

**A fault is written once.** A hostile stream's script is converted to the closest datagrams, instead of a second set of faults for queries.

**A phone mostly forgets its tip, and keeps its memory.** With the honest tip stored, it refuses every lighter fork for its work alone.

## It fails on the old client

At a3ce721 the scheduler and the rule were those of 0.3.0, with the new memory. `simulate forks --trials 1000 --syncs-per-trial 100`:

| of 100,000 syncs | count |
|---|---|
| first promise broken | 96 |
| second promise broken | 76 |
| overruled before its timeout | 1 |
| refused, and needlessly | 21,510 and 4,537 |

`denial` had needless refusals against the forged race, the flood and just-in-time answers. `many-forks` had a p99 of 859 headers, but
`header_budget` in only 0.1% of the syncs, where the review had found 7% to 11%.

## What it found in the new client

These are needless refusals in 19,000 syncs, unless stated.

| finding | before | after |
|---|---|---|
| an underflow when a forged proof reaches genesis | 24 panics | 0 |
| the link clock's busy time exceeded its run time after a pause | 2 panics in 2,560 | 0 |
| four deadlocks of the plan, fixed together with three new causes in the judge | 161 | 11 |
| of two close races in one plan, one was never recorded, which caused relay requests without end | 1 sync in 38,000 | 0 |
| a source without a listed signing key relayed its own heavier claim, and the client dropped it | 3 wrong tips in 38,000 | 0 |
| with relays, slow peers were never asked directly; now each is, once, after 20 s | 29 in 2,560 | 9 |

The p99 of headers in `many-forks` at 30,000 blocks, with 600 syncs, for the rows with stalls and with every strategy:

| change | alone | with those above |
|---|---|---|
| none | 583, 653 | |
| parallel screens stop at the most claimed tip | 552, 596 | |
| a probable liar is screened against one rival first | 598, 647 | 542, 578 |
| at most 128 samples to save the wait for one of many slow rivals | 583, 625 | 542, 560 |
| fewer optional samples for a low score; not kept | 583, 653 | 542, 560 |

In `denial`, drawing at once in place of peers on a third chain removed the later syncs above 1 s of `easy-fork`. Remembering a slow
peer of another tip removed those of three stalling rows. With samples in a slow rival's first round too, the p99 against slow connects fell from 23.9 to
21.7 s; relays raised it to 23.4 s. That attack needs two windows and two rounds in sequence, and a completed connect lengthens them.

Asking for one chunk in a flight that follows no reply cut the most bytes against late `close-race` nodes from 357 to 268 KB, in one run.

## Wrong guesses

- Cancelling a round that nobody would retry ended one deadlock, and let the plan reopen it on every round trip: 883 datagrams to one peer.
- A phone had first "met" a peer once it had asked it. But a peer can answer well at first, so the sync with a peer's first fault
  no longer counts as a later one. That was changed after seeing later syncs of 5 s, and excuses at most seven syncs of a phone.
- Two early overrulings in 38,000 syncs had retries 0.6 to 0.8 s late. The judge was changed to add up the pending time, and then changed
  back: the client now times its retries by run time.
- Excusing every reason at the deadline failed the judge's own test. Only `silent_higher_claim` can stand for the deadline.
