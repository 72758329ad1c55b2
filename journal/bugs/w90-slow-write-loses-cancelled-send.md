# W90, W91: a slow write lost a cancelled send, or failed a verified sync

Found by a model that tested the wallet and wrote none of it. Both came with the fix of [W61](w61-slow-write-permits-second-payment.md), and were never released.

**Symptom.** With flushes of 1.2 s, a Kotlin app or a `multiprocessing` worker cancelled a send and exited normally. The send was neither stored nor reported (W90).
With flushes of 100 ms, a suspension of 6 s during the last write made a verified sync raise `StateFile` (W91).

**Cause.** The bindings abandoned any call once an operation was 850 ms old, and that age included a suspension. Only Python's `atexit` waited for the abandoned thread, and a cancellation can discard the result with `save_error`.

| option | result |
|---|---|
| Wait for the threads at close and at exit | Not built. Each runtime needs a hook, and `os._exit` has none. |
| Keep 850 ms for cancelled syncs | Not built. On an ordinary slow disk, their threads would hold the client, whose drop stores the notices. |
| **Abandon no cancelled send, and other calls only after 10 s** | Built. The time counts in checks of 500 ms, so a suspension counts as one. |

The calls that restore a discarded result wait for their writes again, and the wait at Python's exit is deleted.

**Tests.** `test_cancelled_send_is_stored_before_an_exit`, `test_slow_storage_fails_no_call`, `test_suspension_is_no_stall`. The first replaces one that required a cancelled send to return before it was stored.

**Cost.** A stalled file delays a call by 10 s instead of 1 s, and a cancelled send without limit, as in 0.5.0. `withdraw_send` and `resume_send` also wait, because an exit would lose their writes in the same way.
