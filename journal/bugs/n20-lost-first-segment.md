# N20: a lost first segment with an orphaned tip was never replaced

Found by a model that tested the fix of [N9](n9-unrecovered-segments.md) and wrote none of it.

**Symptom.** The node stayed at height 0 with `corrupt_history`, beside healthy seeds. Case: `first_segment_orphaned_never_recovers`.

**Cause.** No peer has the segment's last block, so only a reorg from the genesis block can replace it. That reorg read the genesis record from the lost file.

**Fix.** A branch at height 0 takes the genesis block from the network's rules. The reorg cuts the lost segment to that block, and the repair writes it again.

**Test.** `heavier_chain_replaces_a_lost_first_segment_whose_last_block_is_orphaned` failed before the fix.

**Cost.** None.
