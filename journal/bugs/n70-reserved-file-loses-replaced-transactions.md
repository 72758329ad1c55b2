# N70: on a nearly full disk, a stop or a restart lost the transactions of replaced blocks

Found by a model that tested the fixes of [K11](k11-crash-loses-accepted-transactions.md) and [N69](n69-slow-stop.md), and wrote none of them. Without space for the journal, those transactions are only in `pool.reserved`.

| symptom | cause | fix | test |
|---|---|---|---|
| SIGTERM during a reorg whose flush took 12 s lost 568 of 600. | After 5 s the stop saved the pool, which lacked them, into the reserved file or removed that. | The early save only adds the pool to that file, as a reorg does. The usual save follows once the jobs have ended. | `stop_during_a_reorg_without_space_for_the_journal_loses_no_transaction` |
| A second crash lost 218 of 600. | An overflow file was removed although the write of its transactions had failed. | It remains until that write succeeds. | `overflow_file_remains_until_its_transactions_are_saved_elsewhere` |
| One crash lost up to 800 of 2,400. | The reserved file became one overflow file, and what fitted neither the pool nor the disk was evicted. | A start splits it from its end, which needs 2 MiB. A load evicts nothing, and keeps a file that does not fit. | `start_splits_the_reserved_file_into_batches_although_it_has_a_damaged_record`, `overflow_file_that_exceeds_the_pool_space_is_loaded_in_parts` |

**The same mistake elsewhere**, found by reading. The load of an overflow file could overwrite the records of an unfinished reorg, which every write now repeats.
And a write changed the order of the records, so a kill during it could lose any: `later_write_of_the_reserved_file_keeps_the_offsets_of_its_records`.

**Tried first.** Without the split nothing was lost either, but a file of 10.5 MiB stayed unloaded with 12 MiB free.

**Cost.** An overflow file of over 2 MiB, as a stop on a full disk can leave, is loaded only once the disk has that much free space. After a forced exit, the pool returns in order of arrival, not of rank.
