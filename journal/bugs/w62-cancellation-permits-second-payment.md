# W62: a cancelled first attempt raises an error, and is mined

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A `Cancellation`, `asyncio.wait_for` or an `AbortSignal` ends a first attempt with an exception. The manual permitted another payment after "an error", and the cancelled send was stored and mined.

**Cause.** The bindings cancelled a send by dropping its future, so they had no outcome to report.

**Fix.** The cancellation is an input of the send (`send_until_cancelled`), and a cancelled first attempt returns its result. Python repeats the task's cancellation at its next `await`, unless a timeout has revoked it.
The manual names the errors that permit another payment, because Ctrl-C and Kotlin's `withTimeout` can replace a result after the library has returned it.

| option | result |
|---|---|
| Store nothing at a cancellation | A payment would vanish when the user leaves the screen, and after the upload the exception is still false. |
| Only name the errors in the manual | An app that catches every exception still pays twice. |
| **Store it, and return the result** | Built. |

**Tests.** `cancellation_returns_the_result_of_a_first_attempt_and_of_an_unstored_send`, `test_cancelled_first_attempt_returns_before_its_task_is_cancelled`, `AsyncTest.kt`, and `an aborted send stores its transaction and closes its socket`.

**Cost.** A cancelled first attempt no longer raises `Cancelled`, `CancelledError` or the signal's reason.

## Found by testing the fix

A cancelled first attempt consumed `state_recovery`, although `asyncio.wait_for`, `gather` and `withTimeout` then discard its result (12 of 12 runs).
A cancelled send now leaves the notice to the next result, and Python and Kotlin restore it if the call had ended just before the cancellation.
Tests: `next_result_has_the_state_recovery_of_a_cancelled_send`, `test_send_whose_task_is_cancelled_after_its_end_keeps_state_recovery`.
