# N4: stalled downloads held the staging lock

Found by a model that tested the node and wrote none of it.

**Symptom.** Nodes stayed ready on a lighter fork for 180 s. Cases: `stalling_peers_hold_staging_lock`, `staging_lock_blocks_honest_download`.

**Cause.** The second pass held the lock while it waited for headers that only its leader could identify, and all peers shared the lock.

**Fix.** The second pass ends at the proven header and commits there, so any peer can serve all of it. [N7](n7-repeated-downloads.md) then replaced the lock:
a peer waits only for a download that it can serve, and an outbound peer never for an inbound one.

**Test.** `peer_that_stalls_a_deep_fork_does_not_block_its_download_from_another` failed before the fix.

**The second case** stops at its precondition that no node leaves its fork during the partition. A model that did not write the fix found that precondition wrong.
The stranger serves the honest chain, with bodies, up to height 4,048, and the node rightly prefers that to its fork of 3,500. Two copies keep the limit of 30 s and the 48 connections:

| change to the case | 0.4.0 | fixed |
|---|---|---|
| The precondition also accepts block 4,048. | not converged in 45 s | converged within 1 s |
| The precondition stays, and the stranger also withholds all bodies. | not converged in 45 s | converged within 1 s |

**Cost.** None was measured.
