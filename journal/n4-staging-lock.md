# N4: stalled downloads held the staging lock

Found by a model that tested the node and wrote none of it.

**Symptom.** Nodes stayed on a lighter fork. Cases: `stalling_peers_hold_staging_lock`, which passes, and `staging_lock_blocks_honest_download`, which stops at its precondition "a node left its fork during the partition". That is not explained yet.

**Cause.** The holder of the lock depended on one peer.

**Fix.** Inbound and outbound peers have separate locks, and each peer that waits for one is a source of its blocks.

**Test.** `peer_that_stalls_a_deep_fork_does_not_block_its_download_from_another`.

**Cost.** Not measured.
