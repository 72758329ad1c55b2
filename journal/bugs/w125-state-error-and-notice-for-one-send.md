# W125: a cancelled first attempt both permits another payment and asks for its repeat

Found by a model that tested the wallet and wrote none of it.

**Symptom.** In Kotlin, with cancellations and disk faults, a first attempt raised `StateFile`, and the next result's `state_recovery` named its transaction (4 times). An app that obeys both pays twice.

**Cause.** The fix of [W64](w64-cancelled-send-lost-on-full-disk.md) gave every unstored cancelled send a notice, because a runtime can discard its outcome. A first attempt also kept its error.

| option | result |
|---|---|
| No notice beside the error | Not built. If `withTimeout` or `asyncio.wait_for` discards the error, the send is lost silently, which is W64. |
| **No error beside the notice** | Built. A cancelled first attempt that cannot be stored returns `unknown` with `save_error`, like any other send. Both then ask for the same bytes. |

Python and Kotlin repeat a first attempt that has failed just before its cancellation as a cancelled one, so this covers them too.

**Tests.** `first_attempt_either_permits_another_payment_or_is_named_by_state_recovery`. `cancellation_returns_the_result_of_a_first_attempt_and_of_an_unstored_send` and
`test_cancelled_send_that_cannot_be_stored_says_so` had required the error, and now require the result.

**Cost.** After such a cancellation, the app cannot pay with another transaction.
