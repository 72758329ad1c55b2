# W64: a send that is cancelled on a full disk is lost silently

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The call raises only `Cancelled`, which says that the send is stored. It is never sent.

**Cause.** The write ran in a destructor, which discarded its error.

**Fix.** In the bindings the call now ends normally ([W62](w62-cancellation-permits-second-payment.md)): it returns `save_error`. A first attempt failed with the state's error until [W125](w125-state-error-and-notice-for-one-send.md).
A dropped future or Ctrl-C has no result, so the next one gets `state_recovery` with the transaction's id.

**Tests.** `dropped_send_that_cannot_be_stored_is_reported_by_the_next_result`, `test_cancelled_send_that_cannot_be_stored_says_so`.

**Cost.** None. While the disk stays full, that `state_recovery` exists only in the client's memory.

## Found by testing the fix

`asyncio.wait_for` can discard the error or `save_error` of a cancelled send. So every cancelled send that is not stored now gives the next result `state_recovery`. Test: `next_result_has_the_state_recovery_of_a_cancelled_send`.

A first attempt could end with `not_sent` or a state error just before its task was cancelled. Python and Kotlin returned that outcome, and `wait_for` or `withTimeout` discarded it, so the send was neither stored nor reported.
The app has not seen the outcome yet, so both now repeat the call as a cancelled one. A notice beside `not_sent` was rejected: it tells an app that has paid again to send the first transaction too.

Tests: `test_discarded_send_is_stored_again_unless_it_is_withdrawn`, which cancels a task again as in 0.5.0, and `test_discarded_send_that_cannot_be_stored_is_reported`.
Two tests had required `not_sent` and an empty state after such a cancellation. They now require `unknown` and the stored send.
