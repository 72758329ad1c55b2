# K11: a crash lost the accepted transactions

Found by a model that read the journal of release 0.5.0 and wrote none of the code.

**Symptom.** After 3,200 accepted `POST /v1/transactions` and a kill, the next start had none. The transactions of replaced blocks, and those read from an overflow file, were only in memory too.

**Cause.** Only a clean stop saved the pool.

**Fix.** [A journal](../pool-journal.md) has each of them before its reply, its reorg or the removal of its file. A node whose directory another has taken leaves its journal in the old one.
A downgraded node of 0.4.0 renamed the pool to `*.corrupt`. `restore`, the downgrade's first step, now rewrites it in the old format, whose network the cached proof names.

**Tests.** `accepted_transactions_survive_each_kill`, `restore_leaves_the_queued_transactions_in_the_format_of_release_0_4_0`, `journal_keeps_each_pending_local_transaction_and_stays_short`, `journal_has_no_refused_transaction_and_survives_an_incomplete_write`,
`recovered_transactions_survive_a_crash_from_before_their_reorg_and_after_their_overflow_file`.

**Cost.** One flush for each `POST`, and a second copy of those transactions on the disk.

## A failed flush

A model that tested this fix and wrote none of it failed `fdatasync`: 5 of 5 `POST`s got 503, named a full pool, and were mined. The flush followed the insertion.
It now precedes it, under the journal's lock, and the error names its cause. Concurrent `POST`s no longer share a flush, and one that a full pool refuses costs two.
Test: `transaction_whose_flush_fails_is_neither_queued_nor_restored`.

## A damaged journal

The same model flipped one bit of the third of 20 transactions, and a start silently kept 2. It now skips a batch with a wrong checksum, and logs the bytes that it cannot use. Test: `damaged_transaction_in_the_journal_loses_no_later_one`.

**Found in that fix**, by a model that tested it and wrote none of it. Each POST held the journal's lock during its flush, and a reorg or a stop queued behind all of them: with 200 connections and flushes of 250 ms,
SIGTERM took 95 s. POSTs now queue on a lock of their own. They still share no flush. Test: `reorg_does_not_wait_behind_queued_local_transactions`.

## The last three losses

Found by the model that wrote the journal, and by one that tested it.

| symptom | cause | fix | test |
|---|---|---|---|
| A flipped bit in a length, or in the first batch, lost every later transaction. | Only the lengths led to the next batch, and a rewritten journal was one batch. | Each transaction is a record with the file's header, for which the reader searches after damage. | `any_flipped_bit_of_the_journal_loses_at_most_one_transaction` |
| A crash during a reorg lost the replaced transactions beyond 16 MiB. | Their overflow files followed the commit. | They precede it, and join the queue afterwards, without those that the new chain has. | `replaced_transactions_beyond_the_pool_space_survive_a_crash_during_their_reorg` |
| With under 8 MiB free it lost all of them. | The journal left that space to the commit. | They go into `pool.reserved`, whose space is allocated already, and which a start reads. | `replaced_transactions_survive_a_crash_without_space_for_the_journal` |

**Cost.** 81 bytes for each transaction in the journal. A reorg writes up to 1 GiB before its commit, even if the new chain has those transactions.
