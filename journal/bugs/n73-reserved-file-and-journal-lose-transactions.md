# N73: five ways to lose the transactions of replaced blocks or of wallets

The first was found by a model that read the code, and the next three by one that tested the operator's tools. Neither wrote the node. The last was found while fixing those.

| symptom | cause | fix | test |
|---|---|---|---|
| A torn second write of `pool.reserved` lost transactions that the first had saved. A kill during a stop lost 150 of 150. | Each write began at offset 0, so one mined transaction moved all later records. | A record keeps its offset, and new ones fill the gaps. A stop writes another file, or adds records. | `torn_write_of_the_reserved_file_loses_no_transaction_of_an_earlier_one` |
| One `EIO`, or a flipped bit in the first 16 bytes, lost 150 of 150. | A file without a readable header counted as empty, and was replaced. | A read error fails the start, and any intact record counts. | `damaged_first_record_of_the_reserved_file_loses_no_other` |
| Without a free inode, a reorg and a later crash lost 150 of 150. | The reserved space was used only if `statvfs` predicted the journal's failure. | It is used after any failure. | `replaced_transactions_survive_a_crash_after_a_failure_of_the_journal` |
| SIGTERM on a stalled disk lost 5 of 5 sends if a POST awaited its flush. | The stop waited for the journal's lock before it wrote anything. | It first writes the reserved file. | `stop_saves_the_pool_before_it_waits_for_the_flush_of_a_local_transaction` |
| A reorg whose overflow file failed was committed, and evicted those transactions. | The failure was only logged. | The node stops with its old chain, as it does without the space. | `reorg_is_refused_if_an_overflow_file_cannot_be_written` |

**Limit.** If the gaps are too small and the file cannot grow, all records are written again. A crash during that write can lose some, whereas any later crash would lose the new ones without it.
