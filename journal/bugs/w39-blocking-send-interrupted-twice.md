# W39: a second Ctrl-C ended Python's `send` before it was stored

Found by a model that tested the wallet and wrote none of it.

**Symptom.** `list_sends` lacked the transaction, which was mined later. Case: `blocking_send_interrupted_twice`.

**Cause.** As in [W32](w32-send-cancelled-twice.md), the second exception ended the wait for the worker thread.

**Fix.** The wait continues, and the exception is raised after it.

**Tests.** `test_send_that_is_interrupted_twice_is_stored_before_it_returns`.

**Cost.** A second Ctrl-C also waits for the write.
