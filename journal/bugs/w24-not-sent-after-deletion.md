# W24: a mined send was not_sent after the state was deleted

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The state file was deleted under an open app, and an offline repeat of a mined send said `not_sent`: in a new process, or in the app if it had not read the send or
another process had created a new file. In the last case the app also dropped its sends silently. Cases: `not_sent_after_deleted_state`, `recreated_state_loses_sends`.

**Cause.** Only a corruption marked the state as having lost ids, and a client restored its sends only into a marked state.

**Fix.** A missing file counts as lost if the client has read one before, or if the lock file shows that the state has held a send. A valid file counts as a replacement
if it has no record of a send that the client has read and that was no longer discardable.

**Restored copies.** The lock file now holds the state file's checksum, inode and change time, which no copy shares. A provisional stamp, written before the rename, covers a kill after it.
A state without a matching stamp has lost ids. A generation counter was rejected, because a restore of both files restores it too.

The model that fixed this found the same mistake in four more places, each now with a test:

- A failed write was an error, which permits another payment, although the state had lost ids or was unreadable. It now gives `unknown` with `save_error`.
- A client without a state file said `not_sent` for a mined transaction. A test of the command line even expected that.
- A copy from during a first attempt resent a transaction that was then reported as `not_sent`. A restored state also resent one whose withdrawal the lock file showed.
- A restore during a `send` left it unstored.

**Second finding.** A model that tested this fix and wrote none of it found two more faults. `pay.py` ignored `save_error`, and so succeeded for a payment that a full disk had kept from leaving.
The examples now check it: `test_payment_that_a_copied_state_cannot_store_fails`. And the lock file of an upgraded wallet did not show that its deleted state may have held sends. It now records lost ids too,
and an empty one, which earlier releases leave, rules out `not_sent`: `deleted_state_of_an_earlier_release_never_reports_not_sent_while_its_lock_file_remains`.
Cases: `example_succeeds_without_payment`, `deleted_state_after_upgrade`.
The lock file also omitted a cancelled send, so a restore dropped it without a notice: `copy_that_lacks_a_cancelled_send_needs_its_repeat`.

**Limit.** If both files are deleted, the next process has exactly the inputs of a new wallet. So it can avoid `not_sent` only if a new wallet never returns it, and every state starts as a new one.
A rollback of the whole file system is the same. The only fix is to return neither `not_sent` nor an error, ever. That was rejected: no offline payment could then be replaced, and each would leave later.
The expected failure is `new_client_never_reports_an_accepted_send_as_not_sent_after_both_files_are_deleted`.

**Tests.** In `tests/wallet/send_storage.rs`, from `open_client_never_reports_a_send_of_a_deleted_state_as_not_sent` to `client_without_a_state_file_never_reports_not_sent`.

**Cost.** Each write of the state also writes the lock file twice, without a flush. After a deletion, a copy, a `chmod` or a power failure that loses the stamp, offline sends are always `unknown` and stay stored.
