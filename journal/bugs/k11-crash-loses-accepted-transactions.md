# K11: a crash lost the accepted transactions

Found by a model that read the journal of release 0.5.0 and wrote none of the code.

**Symptom.** After 3,200 accepted `POST /v1/transactions` and a kill, the next start had none. The transactions of replaced blocks, and those read from an overflow file, were only in memory too.

**Cause.** Only a clean stop saved the pool.

**Fix.** [A journal](../pool-journal.md) has each of them before its reply, its reorg or the removal of its file. A node whose directory another has taken leaves its journal in the old one.
A downgraded node of 0.4.0 renamed the pool to `*.corrupt`. `restore`, the downgrade's first step, now rewrites it in the old format, whose network the cached proof names.

**Tests.** `accepted_transactions_survive_each_kill`, `restore_leaves_the_queued_transactions_in_the_format_of_release_0_4_0`, `journal_keeps_each_pending_local_transaction_and_stays_short`, `journal_has_no_refused_transaction_and_survives_an_incomplete_write`,
`recovered_transactions_survive_a_crash_from_before_their_reorg_and_after_their_overflow_file`.

**Still open.** A crash between a reorg's commit and the write of its overflow files loses the replaced transactions beyond 16 MiB. Those files would have to precede the commit, up to 1 GiB of
them, although the new chain may hold most. Expected failure: `replaced_transactions_beyond_the_pool_space_survive_a_crash_during_their_reorg`.

**Cost.** One flush for each `POST`, and a second copy of those transactions on the disk.

## A failed flush

A model that tested this fix and wrote none of it failed `fdatasync`: 5 of 5 `POST`s got 503, named a full pool, and were mined. The flush followed the insertion.
It now precedes it, under the journal's lock, and the error names its cause. Concurrent `POST`s no longer share a flush, and one that a full pool refuses costs two.
Test: `transaction_whose_flush_fails_is_neither_queued_nor_restored`.

## A damaged journal

The same model flipped one bit of the third of 20 transactions, and a start silently kept 2. It now skips a batch with a wrong checksum, and logs the bytes that it cannot use. Damage to a length still loses
the rest of the file. Test: `damaged_transaction_in_the_journal_loses_no_later_one`.

**Found in that fix**, by a model that tested it and wrote none of it. Each POST held the journal's lock during its flush, and a reorg or a stop queued behind all of them: with 200 connections and flushes of 250 ms,
SIGTERM took 95 s. POSTs now queue on a lock of their own. They still share no flush. Test: `reorg_does_not_wait_behind_queued_local_transactions`.
