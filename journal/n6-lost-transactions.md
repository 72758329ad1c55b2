# N6, N19: accepted transactions were lost

Found by a model that tested the node and wrote none of it.

**Symptom.** Transactions vanished without a crash. Cases: `deep_reorg_drops_transactions` and `full_pool_lost_on_restart`, which pass, and `full_disk_loses_pool_silently`, which stops at an assertion with "exit status 0". Its control requires status 1, but the save now succeeds. A copy without that requirement lost 0 of 300, which needs an independent check.

**Cause.** Orphaned and restored transactions had to fit the pool, and the pool was saved without reserved space, after the directory was unlocked.

**Fix.** Up to 1 GiB waits in overflow files. The pool is saved in preallocated space under the lock. Evictions are logged and counted.

**Test.** `orphaned_transactions_beyond_the_pool_space_are_mined_after_a_restart`, `pool_is_saved_in_preallocated_space_before_the_directory_is_unlocked`.

**Cost.** Not measured.
