# W10: a cancelled send was not stored

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A send that was cancelled at once was documented as `unknown`, but never resent. Case: `cancelled_send_not_stored`.

**Cause.** Four layers could drop it before the write: Python's executor, Kotlin's dispatcher, the bindings' cancellation, and Tokio's blocking pool.

**Fix.** The write is the first step, and dropping the future waits for it or performs it. The bindings poll a send at least once, Kotlin starts a call
atomically, and a cancelled Python task waits for its thread. Both store the transaction again if the cancellation discards a `not_sent`.

**Tests.** `send_that_is_cancelled_at_its_first_poll_is_stored`, `send_without_a_state_file_is_stored_before_it_waits_for_a_running_call`, `test_send_with_a_requested_cancellation_is_stored`, `test_send_of_a_cancelled_task_is_stored`, `test_send_whose_task_is_cancelled_after_it_was_discarded_is_stored`, `test_async_calls_complete_and_cancel`.

**Cost.** A cancellation during a write blocks until that write ends.
