# What a dispute costs

**Problem.** At c176e69 the scenarios `superblock-fork` and `partition` refused with `header_budget`, a sync against a 30% miner exceeded 45 KB,
`many-forks` had a p99 of 672 headers, and `measure-adversaries` missed 3,981 targets.

**Method.** Unless a figure names real processes, it is from the simulator at 4 million blocks, driven by a throwaway program. Its replay of
`measure-adversaries` gave 3,986 misses, so it stood in for the real one, whose times a busy machine distorts.

## The header budget

Samples belong to one tip, and the plan examined the heaviest one. Each block that arrived during an audit therefore started another screen, download and
audit. And one lost packet made the only honest peer slow, so the client fetched the lighter fork's proof meanwhile.

3,000 new phones on 400 kbit/s with 2% loss, one honest peer among the first 8, and a block every 0.7 or 2 s:

| step | refusals | above 750 headers |
|---|---|---|
| Extensions wait for an ancestor that has a proof and samples. | 12 | 107 |
| From its first sample on; no lighter proof while a heavier, slow tip stands; duplicate downloads are cancelled. Measured together. | 0 | 2 |
| 48 headers after a failed merge, not 96 | 0 | 1 |

On real processes `superblock-fork` fell from 901 headers at most to 660. `partition` had 6 such refusals, and now none in four runs of the last two commits with 20 to 23 reorgs.

**Unsolved.** Three more runs of the last commit, on a starved machine, had 37 to 45 reorgs, and two had one such refusal. The audit against a stored chain with 91% of the work is about 480 samples.
We suspect, and did not trace, that a one-block reorg orphans the audited tip. A heavier sibling with contiguous headers has at least that tip's real work, so the verifier could let it
inherit the audit. With 90 of 100 peers hostile, about 1% of syncs also spend the budget, on the screens of some 40 tips.

## Against a 30% miner

The bound needs 65 to 66.6 bits at 1.22 bits a sample, which is 54 samples. Each is about 10 tree nodes, 5 interlink entries, a payload root and a header: 520 bytes.
With 8 claims (3 KB), an update of 4,320 blocks (8 KB), one search (3.5 KB), and three fixed blocks in two openings (3 KB), the floor is about 45.5 KB for such a phone.

| step | samples | KB | packets at honest nodes |
|---|---|---|---|
| before | 69.7 | 57.4 | 60.7 |
| An aligned search of 16 prefixes per doubling; samples start at a cautious estimate of the common block's work; full openings | 62.3 | 51.7 | 55.8 |
| The estimate interpolates between proof headers ([its margin was too small](packets.md)). | 60.1 | 49.5 | 52.7 |
| At most 32 prefixes | 60.1 | 49.2 | 52.7 |

It takes 4 round trips and no connection. On real processes the mean fell from 56.3 to 48.2 KB. This chain's proof has a gap of 13,640 blocks at the fork, so others probably start lower and gain less.
Building the openings takes 0.26 ms without the node's cache, against 2.6 ms for the packets at 50 µs each, so the node was left unchanged.

Rejected by calculation: a search twice as fine costs 1.3 KB and saves 0.5 to 1; a screen before the prefetch costs honest syncs 1 to 2.6 KB; a denser encoding saves 5% and needs a new request.

## Against forgers

Each of seven claimants of a false tip answered 12 samples twice, in waves of 1, 2 and 4. Now the sample that refuted the first goes to all others at once, and a sparse proof is screened before its
audit. A new phone against `inflated-work` fell from a mean of 167 KB and 1.39 s to 64 KB and 1.04 s, and from 293 KB at most to 72.

## Many forks

Drawing for the deepest fork first is optimal, and ten valid rivals still need 357 samples. The cost came from widening to 32 peers or more, which only 12 supporters require.

| step | p99 headers: `with-stalls` | `strategies` |
|---|---|---|
| before | 672 | 653 |
| a closer search, the required audits first, fewer suffixes | 677 | 635 |
| a list above 32 is widened to 18 while at most four peers are slow | 648 | 622 |
| only the missing supporters are replaced; low-score samples leave room for the other rivals | 620 | 557 |
| rivals are counted before the audited ones are removed, so a slow one does not become required | 587 | 550 |

## The remaining misses of `measure-adversaries`

The last column includes changes to retries that landed meanwhile.

| class, on the virtual clock | c176e69 | ff6e8b0 |
|---|---|---|
| headers; `header_budget` refusals, allowed ones included | 9; 38 | 0; 0 |
| bytes, answering peers | 207 | 78 |
| bytes, silent peers | 36 | 29 |
| bytes, late peers | 394 | 195 |
| 1.5 s | 312 | 244 |
| 5 s | 942 | 903 |
| 10 s | 810 | 530 |
| no honest peer: 20 s; `deadline` | 723; 501 | 746; 519 |
| other refusals, nearly all in a list of 8 | 52 | 48 |

- **5 s against a silent heavier claim is impossible.** It stalls only after 5 s of a full attempt. The claim precedes that, and fresh support follows it.
- **10 s is impossible against late claims.** A claim at 3.6 s, one round answered after 4.5 s and one that times out take 13 s, and no peer loses a timeout before 15 s.
- **No byte limit holds against unrequested datagrams.** Seven peers can answer each of the three datagrams of a full attempt with 9,000 bytes: 189 KB.
- **1.5 s and 20 s yield to the retry policy**, which prevents collapse. A peer that ignores datagrams is relayed first, and a silent majority never gets a full attempt.
- **The bytes of late peers could be lower.** They answer each round by datagram and over Noise. Asking a slow machine's datagrams only for the length would halve that, but a slow honest peer
  whose connections fail would need two answers within one timeout. Only the repeats now ask for the length, and further claimants get 6 samples.

The real run in [adversaries.md](../docs/adversaries.md) has 4,661 misses. Side by side on its starved cores, silent `inflated-work` took at most 35.7 s before and 25.5 s after, against 9.3 s at a load average of 60.

## Wrong guesses

- A closer search let the lighter fork win one test. The verifier subtracted all unanswered samples from a count of only some, so a tip that failed during its audit lost its score veto.
  The test had passed only because the search was coarse.
- Setting extensions aside left an orphaned tip between them and their ancestor as the leader, and that sync ran to its deadline.
- Cancelling a duplicate download restarted the timers of silent peers. It now spares a round that has had a connection.
- One forger passed its 4 samples by luck, and a test of 20 s took 20.1. A slow tip now starts with 6, which also changed that test's samples, and costs about 35 misses on bytes.

## Peers that are catching up

**Problem.** With many honest peers catching up, syncs ended in `header_budget`. My first guess, that many ancestors of the tip cost many audits, was wrong: 18 of them, fixed or
moving, cost at most 374 headers. It takes a known tip that is one block ahead of the ready peers. The sync then asks the unready peers again, each answer is a new
tip, and each got a fork search and samples. The hundreds of prefixes made the leader's only claimants late, so the plan then tried each lighter tip as the winner against all the others.

**Method.** The 60 simulated syncs of `decision/catching_up.rs`: 3 to 18 of 20 peers catching up, and the new block reaches the ready ones after 1.5 s. Cells are refusals, mean and largest header count.
Without any change: 27, 771, 999. With all: 0, 376, 551.

| change | alone | all but this |
|---|---|---|
| No dispute while a known tip is heavier than the leader | 12, 556, 999 | 0, 502, 717 |
| An audit against a peer's heavier claim also beats its lighter ones | 19, 712, 998 | 0, 466, 673 |
| A lighter tip without a ready peer is not tried as the winner | 6, 639, 998 | 6, 495, 998 |
| An unready peer's tip is first tested as an ancestor, with one block | 23, 765, 998 | 0, 432, 930 |

**Rejected.** Skipping the lighter claims of ready peers too: against 56 hostile machines it put 4,064 actions into one second, above the simulator's limit of 4,000 (3,917 without). Letting a beaten known tip replace its peer's own claim. A hostile seed can make an honest node name a false known tip, and that node's real claim would be lost.

## Slow leaders

The scheduler's other timing exposed two older ways to spend the budget.

- **Siblings.** When the claimant of a half-downloaded proof was late, the next sibling tip got a whole update of 103 headers again, up to five times. A partial proof now counts
  as known. In `forking_miners`, refusals fell from 2 of 100 to 0, and those two syncs from over 830 headers to about 750.
- **Lighter tips as winners.** A claimant that was late once stays slow, so the plan screened each lighter tip against all the others, and had 350 samples open before it had been charged for them.
  It now stops that once a slow, heavier tip has answered 16 samples and a fifth of the budget is spent or requested. My first limits, 48 samples and a third of the headers received, changed nothing,
  and 16 with a third ended at 968 headers. I chose the limits on the one failing sync of `simulate delay` (90 of 100 hostile), which now verifies with 842, so this tail is narrowed and not bounded.

With 353 false tips, one plan took 185 ms, and a sync 18 s of CPU time. Indexing the claims changed nothing by itself, because plans then filled the time that it freed. Reading each peer's claims once
for each leader, and each tip's service once for each plan, gave 14 ms and 7.5 s. One pass over the requests gave 5.6 s, and a batch interval that grows with the requests 2.9 s. The old retry policy took 1.5 s.
