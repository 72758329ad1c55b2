# Hostile nodes that play well

## Problem

A hostile node that fails a trivial check makes the client look better than it is. The nodes must also
start within the demo's minute at 4 million blocks, follow a live chain, and run both in the simulator
and on sockets.

## Structure

An adversary is a mined chain plus a function from a request to a script of sends, waits and closes. The
simulator and the socket node each perform that script in a few dozen lines, so no strategy exists twice.
The fork lives in memory on top of the shared, read-only history: a node serves about 0.3 s after its start.

Before it sends a response, the node runs the client's verifier on it. It can thus answer every question
that it survives, and go silent exactly at the one that would refute it.

To follow a live chain we considered joining the peer network and extending the fork block by block. We
built neither: an extension can expose or bury padding, so each strategy would need its own second miner.
The node instead reads an honest node's data directory and mines the fork again once the honest chain has
gained half of the gap between the claims. That one rule rebuilds an impostor on every block and a private
fork almost never. Each rebuild gets a new budget, which favours the adversary.

## Where the adversary was too weak

| weakness | how it showed | change |
|---|---|---|
| `easy-fork` jumped a year ahead | on a 4,000-block chain the client rejected the claim itself, by the pair check against genesis | 23 hours, just inside the clock tolerance |
| late responses assumed a 3 s timeout | reading the client: 85% of it exceeds the real 2.5 s | the timeout comes from the client's options |
| pipelined requests waited concurrently | the client had begun to restart its timeout at each response | the waits add up |
| every fork was 50,000 blocks deep | a sweep over depths took 17.8 s at depth 2, against 3.7 s | `stall` also forks 2 and 300 blocks deep |
| seven forks drew their faults at random | one silent fork put the set in the 5 s class, so seven answering forks were hardly ever measured | one devnet per fault class; this exposed an 859-header sync |

We guessed that deep forks would be the expensive ones for the client. They are the cheapest to refute,
because most samples hit padding. The expensive ones pass the screen: shallow forks skip it, and sewn
forks answer it with honest blocks.

## What the adversaries found in the client

Simulated syncs at 4 million blocks, on a 100 ms link with one honest peer among the first 8; the worst of
84 or more. No sync adopted a wrong tip. The fixes landed in groups, so their separate gains are unknown.
The last column is the worst real-process sync of that strategy and fault class after all of them.

| case | first seen | cause | now |
|---|---|---|---|
| seven sewn forks | 34 of 168 syncs ran out of headers | each passed all samples and cost a whole proof | 486 headers |
| seven sewn forks, late | 43.8 s | each fell only as leader, one after another | 6.9 s |
| one sewn fork | 2.24 s | its seven claimants failed one by one | 0.75 s |
| one `near-claim` fork | 114 KB | the same 12 samples came from all seven claimants | 94 KB |
| one trickling `stall` fork | 14.4 s, 132 KB | small excerpts were pipelined, each with its own timeout | 7.6 s, 64 KB |
| seven shallow silent claims | 17.8 s | only the leader was asked for its proof | 9.4 s, mixed with deep forks and resets |
| seven `easy-fork` nodes, real processes | one refusal as a close race in 84 | a liar passed the screen by luck, and only its rival was then sampled | none in 84 |

The real-process times were within a few tenths of a second of the simulated ones for the same case (0.75 s
against 0.73 s for `private-fork`), even at a load average of 80. The simulator was therefore the tool for
searching, and the processes confirmed.

## Left as misses

These are 0.2.0's; its last run is below. With late answers, 10 s allows only four rounds, and a fork search with
its screen can take five. A budget for a peer's total time would meet the target, but it would break the
rule that an honest peer that keeps answering is never dropped. The slowest silent case is a shallow fork
that resets and claims a sibling tip on each reconnect; the backoffs of its seven nodes appear to run in
series, and that is the next thing to try.

## Measuring memory

The peak memory that `wait4` reports for a child includes what its parent held before `exec`, and the parent
maps the history. The measurement starts `sync --follow` and reads `VmHWM` after the first result instead.

## Datagrams

Nodes that spoke only TCP would have met the client's fallback and never its default path. The datagram
faults are a second choice beside the stream faults, drawn after the fork is mined, so each seed keeps its
fork. `measure-adversaries` gives them and "busy" their own devnets and table, which keeps the strategies' rows
comparable with 0.1.0.

The worst sync of real processes, `close-race` aside, on a 100 ms link at a load average of 15 to 30:

| hostile peers | 0.1.0 | first datagram client | cause | change | after it |
|---|---|---|---|---|---|
| answer | 1.05 s | 1.65 s | claimants that failed in turn each opened a stream: 2 round trips each | a wrong reply starts the TCP handshakes of the tip's other claimants | 1.16 s |
| go silent | 5.03 s | 6.01 s | a lazily opened stream has the claim timeout, 1 s more than a request, in every wave of replacements | peers contacted after 600 ms are asked by TCP | 5.44 s |
| say "busy", then answer | | 7.60 s | peers were probed in turn, with a backoff | all 8 are probed at once | 1.13 s |
| say "busy", then drip | | 22.87 s, with `close-race` | the same | the same | 17.95 s |
| ignore datagrams | | 2.01 s | the fallback is later than the hedge, so their replacements waited for it again | one fallback time for the whole sync | 1.83 s |

The changes landed together, so each is credited by its row only. A typical fork that answers now takes
1.04 s at worst where it took 0.75 s, because each further peer that is asked opens a stream first.

We first fixed the silent case by giving a lazy stream the request timeout plus its datagram's round trip,
and at least 3.5 s from the first contact. That was unsafe. Hostile peers choose when the honest peer's stream
opens, by delaying their own claims, and its handshake then had 2.6 s where a node may queue it for 3 s. Every
handshake keeps the whole claim timeout.

Two runs of one binary differ more than we expected: `hidden-fork-point` cost 41 KB in one and 69 KB in the
next. The generated history ends at the current time, so each run has other hashes. That is the likely cause, and
we did not confirm it.

## The last run of 0.2.0

11,200 syncs at 4 million blocks, at a load average of 30 to 65, with 13 honest and 7 hostile nodes on a 100 ms link.
Every sync gave the honest tip, except 93 of 168 under `close-race`. The worst syncs, without datagram faults:

| hostile peers | headers | KB | s, answering | s, silent | s, late |
|---|---|---|---|---|---|
| `superblock-fork` | 508 | 116 | 1.06 | 5.01 | 9.05 |
| `near-claim` | 556 | 131 | 1.04 | 4.95 | 11.16 |
| `stall` | 679 | 129 | 1.16 | 4.94 | 9.03 |
| `mixed` | 583 | 189 | 1.17 | 4.98 | 11.30 |
| `close-race` | 635 | 200 | 1.04 | 7.40 | 17.94 |

Those times were bought by dropping a peer after 2.5 s, an honest one too. The targets of that version (1.5, 5 and 10 s;
750 headers; 100 and 250 KB) are no longer checked: a claim now stands for 5 s per round, and the bound is 20 s.

## Forgers that were eliminated for their encoding

An opening omits the interlink entries that follow from the preceding opened block, and the prover finds the rest by
following the history's own links. Where a forger's interlink leaves its history, that opening does not hash to the
tip. The client eliminated the skipping forger and the sewn interlink for that, so the tests passed with the rule
under test removed. A forger now checks its opening, and lists whole interlinks if it fails.
`every_forger_opens_each_block_that_it_can` fails without that step.

The same fault came back once, and only the asserted reasons showed it: the skip began in the first unmined block, whose
own interlink no view reproduced. The skip now begins after it. A forger that named false ancestors also used to send the
headers that contradict them; with a fault it now withholds those.

With the level check of opened blocks removed, three of the four tests in `cheap_extensions.rs` fail; with their pair check
removed, the fourth does. On processes, 0.2.0 adopted the skipping forgery and then refused the honest chain as a close
race. The new client opened that state file, adopted the honest tip, and refuted the forger.

## Searching for cheap forgeries

A list of known forgeries tests only what we thought of, so `measure-forgeries` searches: random plans, then variations
of the best. We ran it against 0.2.0's client first, to see that it can fail. With 500 plans per technique:

| client | blocks per confirmation | stable tip, in k blocks | lockout per hash |
|---|---|---|---|
| 0.2.0 | 0.01 | 0.09 | 11.7 |
| new rule, first version | 0.50 | 0.70 | 2.5 |

The lockout of 0.2.0 grows with the chain, which has only 20,000 blocks here.

| weakness of the search | how it showed | change |
|---|---|---|
| every returning phone was three days behind | it missed 0.2.0's known lockout (2.6), which needs a recent stored tip | a phone 100 blocks behind |
| the best single trial was reported | luck decides that, and the promise is about expectation | the best plans are mined again and averaged |
| only the top four plans were averaged | they were lucky plans that rarely pass: 1.2, where a plain random search had 2.2 | ten ranks from 1 to 61 |

Plans of several syncs exist because of a hole that we found by reading the first verifier. Its reference difficulty fell
with all the work shown since the stored tip, so the honest blocks of three days paid for taking it to a forger's cheap
difficulty, and the next sync counted cheap blocks in full. `one_cheap_sync_does_not_make_the_next_confirmations_cheap`
keeps the case. A later run found 0.46: the first sync's own work lowered the reference, and the second sync counted that
work at the lower one. A payment is now counted in at least the reference that the headers below it give, and the search's
best is 0.51. Dividing by the reference plus the counted work's decay would also do, but it would cap honest payments too.

## What the new adversaries found in the new client

No wrong tip. All were refusals or delays with 13 honest peers of 20, in the first hours of the scheduler:

| adversary | result | cause |
|---|---|---|
| one claimant that withholds datagram data, 400 ms link | refusal after 41.6 s | eight paced attempts by datagram, before its timeout on a stream began |
| late answers beside a lighter colluder | refusal at 19.5 s | five serial rounds, although its first 33 headers refute it |
| ever heavier claims with "unknown tip" | refusal at 19.5 s | each claim got a new timeout |
| two claimants of one tip that reset | refusal at 19.5 s | a timeout was forgiven whenever a request was deferred |
| only silent claimants | the 45 s deadline | no refusal time without a servable tip |
| 7 claimants of inflated superblocks that go silent | refusal, for a new phone | the speculative download fetched their proof before any sample, and its score was a veto |
| 7 claimants of a cheap tip | `header_budget` | the same download spent 465 headers |

Two runs of 12,096 syncs on processes, before and after the last two fixes and a review's, at load averages of 60 to 260 and
of 60 to 150: refusals with 13 honest peers fell from 19 to 5 of 4,032 on the fast link, and from 71 to 1 of 2,016 on the slow one.

Left as misses: those refusals; a first sync against the superblock fork takes 60 KB, not 45; and 7 silent claims cost 6.9 s,
not 6, because the claimants of a tip are asked in waves and the last wave's timeout starts after 1.15 s.

## The first runs with monitors

Default wallets sync 50 times a second against 24 peers and 3 monitors, with round trips of 100 ms to and between them. All processes shared 4 cores of a virtual AMD EPYC.

| `monitors-` | fault | counted after | refusals | p99 |
|---|---|---|---|---|
| *target* | 7 peers turn hostile | 20 s | 1% | 2 s |
| `stallers` | with different faults | | 0 of 1,460 | 1.14 s |
| `mixed` | with different strategies, and forge complaints | | 0 of 1,528 | 1.34 s |
| `phones-only` | and stall only wallets | | 0 of 1,460 | 1.20 s |
| `flapping` | for 1 s of every 4 s | | 0 of 1,459 | 1.02 s |
| `turns` | for 2 s each, in turn | | 0 of 1,459 | 0.83 s |
| `entries` | and withhold data and attestations | | 0 of 1,460 | 1.80 s |
| *target* | two peers fail | 15 s | none | under 1 s |
| `dead-peers` | and a monitor dies | | 0 of 1,469 | 0.83 s |
| `compromised` | beside a staller and a compromised monitor | | 0 of 981 | 0.83 s |
| `down` | only the monitors die | 0 s | 0 of 610 | 1.69 s |

Until stallers are marked, about 4 s after they start, nearly every sync refuses. Each key's first offence has that cost, whenever it comes.

In `shallow-fork` and `deep-fork`, 7 of 8 peers serve a fork, and the honest peer and then the monitors are paused, cut off and killed. None of 1,342 syncs adopted the fork.
In `honest-faults`, overload, reorgs and restarts made no honest key faulty.

`measure-adversaries`: for `stall` and `superblock-fork` at 110,000 blocks, a development build on those 4 cores adopted no other tip with an honest peer. With all 24 peers, all 448 syncs verified within 1 s and 18 KB, and all 224 on the slow link within 5 s.
With only 8 peers, which marks do not reduce, 31% refused with `silent_higher_claim`. **It missed two targets:** 97 of 224 syncs without an honest peer took over 20 s, and the client held up to 19 MB.
