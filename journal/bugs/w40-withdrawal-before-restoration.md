# W40: a cancelled task stored a send after its withdrawal

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An app cancelled an offline send just after the library had discarded it, and withdrew it. The task then stored it again, and it was mined. Case: `withdrawal_before_restoration`.

**Cause.** The withdrawal of an absent id left no record, and Python and Kotlin restored the send with a repeat, which overrides a withdrawal.

**Fix.** Every withdrawal is recorded, and the wrappers restore only a send without a record.

Another model then found that a withdrawal can also precede a cancelled call's first write (`withdrawal_before_first_store`). That write now checks the cancellation under its lock.
That alone failed, because a task requested the cancellation only when it next ran. Python and Kotlin now request it within the app's `cancel`, as Swift does. Only Python has a test of that order.

**Tests.** `test_withdrawal_before_a_cancelled_task_resumes_is_kept`, `test_cancelled_send_does_not_undo_a_withdrawal_that_precedes_its_write`, `test_discarded_send_is_stored_again_unless_it_is_withdrawn`, `repeated_restores_do_not_revive_a_withdrawn_send`.

**Cost.** After the withdrawal of an absent id, an offline send of that transaction is `unknown` instead of `not_sent`. In the bindings, the repeat of a withdrawn send stays withdrawn if it is cancelled before its first write.
