# Holes found in the design and in the first implementation

The design started with three known holes closed: a history not bound to the proof, backdated samples,
and future timestamps. These were found later.

## While implementing

1. **Impostors could spend the header budget**, and **the pair check had no forward bound**. Both are in
   `header-and-proof-layout.md`.

## While writing the proof

2. **The union bound counted the wrong tips.** The i-th *audited* leader got the share `1 / (i (i + 1))`
   of 2^-64. But screening samples count towards the audit, and are drawn before a tip becomes the
   audited leader. Peers can present up to 192 tips by reconnecting, and whichever passed the screen
   became number 1, so the true bound was about 2^-57. Tips are now numbered when they are claimed. With
   two tips that costs at most 1.6 bits, or two samples.
3. **A fork could pass as an extension of the stored tip.** Only the history was consulted. A fork whose
   stable tip commits to the honest history, while its interlink leads elsewhere, was not audited against
   the stored chain. An extension now also needs the proof's last header at or below the stored height to
   be in the stored proof, which always holds for a valid chain.
4. **A tree node could be confirmed as a transaction.** Leaves were the ids themselves, so the zero root
   of an empty block, or any inner node, had a valid path. A payer who hands over such an "id" would have
   been confirmed by a hostile node. Leaves now hash the id again.

## A model's review of the client

A language model that had written none of the code read the proof against the chain, proof and client
crates. Its counterexamples run on the simulator with 30,000 blocks: `cargo test -p superblock-client --test decision -- anchor denial`.

### What broke

- **A forged stable tip for 128 hashes, when an honest block cost 28 (fixed).** The leader's history was the
  whole honest chain, 132 unmined leaves that advance the timestamp by 22 h, and 64 blocks at the lowered
  difficulty. Its interlink skipped to an old superblock, so `F` was deep. The fork search took the last
  common block from the honest tip, so that block never met the leader's pair check. The screen's samples
  hit the cheap blocks and supplied all 64 bits; the others hit honest blocks. One hostile peer among seven
  honest ones won 15 of 20 syncs of a new client and 13 of 20 of a returning one. The theorem held, because
  this tip has more real work than the honest one: it says nothing about the stable tip. The leader now
  opens the last common block itself.
- **A free refusal from the same chain (fixed).** With a lead of one hash, all 40 syncs ended as a close
  race before the audit's first sample.
- **Three peers exhaust the deadline for a few solved headers (fixed).** Each claims the honest tip, answers
  first, and disconnects when asked for the proof. It then reconnects twice with higher false claims and
  answers just within each timeout. The download waits for it, so the next impostor starts only afterwards:
  one costs 17.8 s, two 35.2 s, and three reach the 45 s deadline, with 25 honest peers in the address book.
  Continuing the download during a reconnect would not suffice, since a liar can fail on any later request, and
  ignoring late claims would let liars stall until an honest node's idle timeout and so remove it. Instead, after
  the first 3.5 s a failed peer's claim stands without a connection, and peers are reconnected only together and
  only when the decision needs them. A peer that has changed its tip twice gets fewer reconnects.

### What held

- The same cheap suffix 1, 2 or 40 blocks below the honest tip is refuted.
- Seven slow liars that change their claims from the start delay a sync to 35.3 s, but it decides.
- Seven unmined rivals at different depths, just under the screening ratio, raised a sync to 751 headers
  at 30,000 blocks and to 931 of the 999 at 4 million, before the fix above. That margin was small, so
  rivals are now screened from `R/L = 0.1` when forks lie at four or more scales of depth. Doing so for any five
  tips was tried first, and cost seven dripping forks of one depth 2.2 s more.
- By reading only: no overflow or panic on a peer's values, no way to blame an honest peer through the
  header pool or the ancestry proof, and no forged inclusion proof under an honest stable tip.

### Suspected, not tested

- A private fork with maximal timestamp steps mines 33 blocks for the work of about 24, which shortens
  the effective k.
- The sparse test accepts about half of the expected superblocks, so with no honest peer a floor may cost
  about half of the hashes that it claims.
- A payment in the last blocks of a far lagging honest peer, above the last common proof header, has no proof.

## A hole that a fix introduced

The first version of the reconnect limit set a peer aside at the next close after two changes of its tip, even
if it owed nothing. An honest node closes a connection that has been idle for 30 s. Liars that stalled a sync
for that long, after two new blocks, could thus remove the only honest claim, and a lighter fork was adopted.
A million simulated syncs would not have shown it, because simulated peers have no idle timeout; rereading the
change did. A close after 2.5 s without a request now never counts, and every peer gets one retry, since a
request can cross that close. `an_idle_timeout_never_sets_a_claim_aside` adopts the fork without the fix.

## A model's review of the 0.3 rule and transport

A language model that had written none of the code read `docs/security.md` against the verifier, the scheduler, the
datagram code, the wallet and the server, and then read each fix. Its counterexamples run on the simulator with 30,000
blocks: `cargo test -p superblock-client --test decision`. No hole was in the audit's bound. Most were in one
sentence of the proof, "a timely peer has not stalled", which the scheduler has to make true.

### What broke

| promise | counterexample | fix |
|---|---|---|
| 1 | A round moved to a peer's next address after 0.8 s, with its timeout running. An honest machine 450 ms away with one dead address was overruled. | The round is repeated to the other address, and the first keeps it. |
| 1 | A round waited on its stream behind the round for the same peer's other tip, or behind a redundant request for its claim. Answers after 3 s counted as 6 s. | One round per peer at a time; the redundant request is closed. |
| 1 | One hostile peer sent 1.2 MB of junk to a 2 Mbit/s phone. The honest peer's window closed while the link was full. | Every datagram stops the clock. |
| 1 | A valid heaviest chain with over 600 proof headers exceeded the allowance of 512, and so counted as stalled. | The allowance is gone; the screen keeps liars from the budget. |
| 1 | With a clock 3 h slow, an unready honest peer's tip counted as stalled. | That exception is gone. |
| 2 | A peer's fifth claim was dropped, also when it was the heaviest: four lagging replicas, and 7 supporters sufficed. | No claim is dropped. |
| cost | Two valid branches that alternate lowered the reference difficulty with the same work in every second sync: 524 confirmations for 172 honest blocks after 37 syncs. | A reorg does not lower it. |
| no veto | Each of 20,000 one-byte chunks stopped the clock. Three peers reached the deadline, with 8 s of CPU. | A request accepts only as many chunks as a node sends. |
| no veto | 7 peers with 4 cheap tips each spent the header budget on their last k blocks. | One suffix per peer. |
| no veto | A refuted peer ended the wait for claims, and its accomplice streamed 900 headers before the honest claims arrived. | No whole proof while first claims are awaited. |
| no veto | A ready claim was dropped after an unready one for the same tip. | Readiness is merged. |
| 20 s | 7 peers sent 650 KB in frames that fail authentication: 22.4 s. | A check of whether the link is really busy. |

Four more came from those fixes:

| promise | counterexample | fix |
|---|---|---|
| no veto | With no limit on claims, one near peer answered each round with a heavier cheap tip. 200 claims took 21 s of CPU. | A peer that substitutes its tip three times has stalled, and is asked no more. |
| no veto | An answer about a peer's new tip excused its older claims, so one peer of 20 never stalled. | The same, and a claim that has failed keeps its timeout. |
| 1 | The link check's small reply passed an honest response that filled a slow link, whose time then counted. A lighter tip won in 26 of 60 cases at 16 to 256 kbit/s. | Only useless bytes are corrected, and only on a fast link. |
| 1 | The time of a flood was corrected after the flood, so the clock ran at twice real time. A peer that answered in 2.5 s was overruled. | A check corrects only the time that was wasted during it. |

### What held

- 37,600 syncs against seven peers with mutated replies and datagrams, several claims each, and committed work up to 2^128,
  with overflow checks on: no panic, no blamed or overruled honest peer and no wrong tip. With 13 honest peers there was no refusal.
- By reading only: the martingale bound, the exact case, the remembered audit, the freshness and domains of signed claims,
  the header pool (no unauthenticated header can contradict an honest tip), payment proofs, the factor of 3 on the node's
  replies, and the bounds of its queues and caches.

### Suspected, not tested

- The simulator's link queues and never drops. A flood that makes a real link drop the honest peer's packets, while
  the flooder's own repeated replies pass, is control of the phone's network, and needs no position on the path.
- Bytes that the sync does not read still occupy the link: up to 24 KB behind each oversized frame. The signed lists that
  the wallet fetches during a long sync did so too; the review did not check that fix.
- A list's signature does not cover the genesis hash. If one publisher's key signs the lists of two networks, any peer can
  hand a phone the other network's list, and a higher version then locks it out.
