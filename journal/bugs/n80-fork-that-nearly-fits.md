# N80: a fork that nearly fitted on the disk stopped the node

Found by a model that tested the miner and wrote none of the node.

**Symptom.** With a fork of 30 MiB and 24 MiB of replaced transactions, the node exited at each start with 32 to 58 MiB free, but ran with 20 MiB.

**Cause.** [K24's fix](k24-fork-fills-disk.md) covered only the fork's own segments, and not the space for the replaced transactions or the segment for the old tail.

**Fix.** Both precede the new log, so a full disk now fails only the fork there too.

**Tests.** `a_reorg_does_not_take_the_disk_space_of_its_orphaned_transactions` and `reorg_without_space_for_its_orphaned_transactions_loses_none`, which expected the exit before.

**Limit.** A full disk during a write of the log still stops the node.
