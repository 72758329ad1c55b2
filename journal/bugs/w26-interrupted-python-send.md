# W26: Ctrl-C at the end of a Python send left it unstored

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An offline blocking `send` raised `KeyboardInterrupt`, which means `unknown`, but the transaction was not stored and never sent. The window was about 14 ms.
Case: `interrupted_send_not_stored`.

**Cause.** The exception replaced a `not_sent` result. [W10](w10-cancelled-send.md) had handled that only for a cancelled task.

**Fix.** The blocking call stores the transaction before it raises, if the library had discarded it or had not been called yet.
Like the asynchronous calls, it does that with a `send` that is already cancelled. If its write ended within the first poll, such a call with no time could discard the transaction again, so `send` now yields once after the write.

**Failed attempt.** At first any exception before the start stored the transaction. Another model that tested the wallet found that a send
which failed for lack of a thread was then mined. Now only an interruption stores it.

**Tests.** `test_send_that_cannot_start_is_stored_only_if_it_was_interrupted`, `test_send_that_a_signal_interrupts_after_it_was_discarded_is_stored`, `first_poll_of_a_send_without_time_stores_it_although_its_write_has_ended`.

**Cost.** Such an interruption waits for one more write.
