# W1: a send that failed with an error was mined

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With one descriptor too few, `send` failed, and a later sync transmitted the transaction. Case: `failed_send_is_mined`.

**Cause.** The directory was opened and flushed after the rename, and any failure of the write was an error. A repeat of a transaction that had left
failed in the same way on a full disk.

**Fix.** The directory is opened before the rename. A failed write is an error only if the state has no record of the id; otherwise the result has a status
and the new field `save_error`. A first attempt that is not durable transmits nothing. `not_sent` needs a durable removal.
If the state cannot even be read, a repeat still fails with an error: nothing then shows that it is a repeat.

**Tests.** `faulty_send_is_stored_unless_it_permits_another_payment`, `faulty_offline_send_is_stored_unless_it_permits_another_payment`, `faulty_withdrawal_succeeds_only_if_it_is_stored`, `repeat_of_a_send_that_has_left_is_no_error_although_the_state_cannot_be_saved`, `test_failed_write_is_an_error_only_for_a_new_transaction`.

**Cost.** The removal of an unsent transaction blocks the calling thread for one write.

**Second finding.** A model that tested these fixes and wrote none of them found that a process without a spare thread panicked and, through [W10](w10-cancelled-send.md)'s fix, stored the
send; and that the command exited with 1 if it could not print an accepted send. A write now runs on the calling thread if it must, and the command logs the status and keeps its
exit status. Test: `accepted_send_succeeds_although_it_has_no_thread_or_no_output`.
