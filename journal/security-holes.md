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
crates. Its counterexamples run on the simulator with 30,000 blocks: `cargo test -p superblock-testkit --test decision -- anchor denial`.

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
