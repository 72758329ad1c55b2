# W32: a send that was cancelled twice returned before it was stored

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After two nested asyncio timeouts, `list_sends` lacked the transaction, which was stored and mined later. Case: `send_cancelled_twice`.

**Cause.** The second cancellation ended the wait for the worker thread.

**Fix.** The wait continues through further cancellations.

**Tests.** `test_send_that_is_cancelled_twice_is_stored_before_it_returns`.

**Cost.** A second cancellation also waits for the write.
