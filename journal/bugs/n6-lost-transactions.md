# N6, N19: accepted transactions were lost

Found by a model that tested the node and wrote none of it.

**Symptom.** Transactions were lost in a deep reorg, at a restart with a full pool, and when a full disk stopped the node.
Cases: `deep_reorg_drops_transactions`, `full_pool_lost_on_restart`, `full_disk_loses_pool_silently`.

**Cause.** Orphaned transactions were dropped beyond 16 MiB, or when damage failed a search of the chain. A saved pool had to fit three
separate spaces. Its file needed new disk space, the block's write error hid that failure, and the directory was unlocked before the save.

**Fix.**
- Orphaned transactions that do not fit wait in `*.overflow` files, up to 1 GiB. If the search fails, they are queued without it.
- A saved pool is restored whole.
- The node allocates `pool.reserved` before it accepts a transaction, and saves into that space while it still holds the lock.
- Evictions are counted in `superblock_pool_evictions_total`, and logged in one line a second, or by id at the debug level.

**Tests.** `orphaned_transactions_beyond_the_pool_space_are_mined_after_a_restart`, `pool_is_saved_in_preallocated_space_before_the_directory_is_unlocked`
and `evictions_are_counted_and_refusals_are_not`. They have not been run without the fix.

**The third case** stops at its control, which requires exit status 1 from a SIGTERM on a full disk. Two models that did not write the fix found that requirement wrong:
the save now succeeds, so 0 is right. A copy accepts that status, still requires 1 after a failed write of a block, and allows no loss at all, reported or not.
Commit a475eb0 lost 300 of 300 transactions in both its control and its trial, and the fixed node none.

**Cost.** A node with a full disk refuses new transactions. After a restart the pool can hold 48 MiB instead of 32 MiB.
