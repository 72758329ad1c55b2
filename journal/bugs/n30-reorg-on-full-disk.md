# N30: a reorg on a full disk lost transactions

Found by a model that tested the node's storage and wrote none of it. Both are gaps in [N6](n6-lost-transactions.md).

| Symptom and case | Cause | Fix |
|---|---|---|
| A clean stop after the reorg lost the whole pool: `full_disk_reorg_loses_reserved_pool`. | Orphaned transactions entered the pool without reserved space, so its file no longer fitted. | The space is reserved before the commit. Without it the node stops, with its old chain. |
| The reorg's write failed, but the next start had the new chain and none of the 20 orphaned transactions: `failed_reorg_write_drops_orphans`. | One of the frame's two copies had been written, which suffices. | After a failed commit the node saves the replaced blocks' transactions with its pool. The next start discards those in its chain. |

**Found in the fix**, by a model that tested it and wrote none of it. Beyond 16 MiB, 576 of 1,600 orphaned transactions were evicted (`full_disk_evicts_orphans`).
The node now also checks the free space for their overflow files. Another writer can still take it; those evictions are logged and counted.

A third model lost 448 of 1,600 without another writer (`commit_takes_overflow_space`). The commit itself wrote up to 64 MiB of the branch's buffered transactions after the check.
The branch is now written first, and the check leaves 8 MiB for the commit and the space of running merges.

A node without that space [now keeps running](n80-fork-that-nearly-fits.md).

**Tests.** `a_reorg_does_not_take_the_disk_space_of_its_orphaned_transactions`, `reorg_needs_free_space_for_its_overflow_files`, `reorg_without_space_for_its_orphaned_transactions_loses_none`, `failed_reorg_loses_no_transaction_whichever_chain_the_next_start_finds`.

**Cost.** A reorg reads up to 1 GiB of the replaced transactions twice, and needs that much free space. With overflow files it needs 8 MiB more.
