# W66, K10: a kill or an eviction loses a notice

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A sync that is killed between its last write and its output loses its `reorg` and its stable sends for ever. A full state evicts a stable send that no result has shown.

**Cause.** A call erased its notices in the file before it returned, and the eviction ignored `is_unreported`.

**Fix.** A call erases them only in memory. The client's next write stores that, or its drop, or a follower's next wait. JavaScript has no drop, so a timer does it after the result's handlers. Only reported sends are evicted.

| option | result |
|---|---|
| An acknowledgement by the app | Every existing app would get each notice for ever. |
| Only the commands print first | A library's process can be killed at the same point. |
| **The next call or the drop acknowledges** | Built. |

A wrong guess: merging the erasure would suffice. If two open clients sync in turn, each finds a newer tip in the file, drops its erasure, and reports the reorg again. A client now remembers the stored reorg that it has reported.

A tip that only extends the last one is still stored as reported, so that a plain sync writes once. After a kill, `previous_tip` can thus be a descendant of the last shown tip. A reorg of the shown tip orphans that one too, so none is hidden.

**Tests.** `crash_after_a_result_repeats_its_notices`, `two_open_clients_that_sync_in_turn_each_report_a_reorg_and_a_stable_send_once`, `full_state_evicts_only_stable_sends`.

**Cost.** A client that opens before the acknowledgement repeats the notice. So does each run of an app that makes one call and never closes its client. A state that is full of unreported sends refuses new ones until a sync returns.

## Found by testing the fix

- An idle client's deferred erasure removed the `state_recovery` of a later loss, because both had the same text. The text now ends with a number that is unique to the loss, which replaces `keep_state_recovery`.
  Dropping the erasure after any other client's write would have made two alternating clients repeat a notice for ever. Test: `deferred_erasure_keeps_the_state_recovery_of_a_later_loss`.
- Python frees a client also after an uncaught exception and in a forked child, which erased the notices (9 of 9 runs). Neither does so now. Test: `test_notice_is_repeated_after_a_crash_and_not_after_an_exit`.
- The same happened if a `Follower` owned the client, and after an exception that ended a thread or a `multiprocessing` worker. A follower now holds its Python client, `threading.excepthook` marks the open clients,
  and a client that the worker's exception handler frees stays open. Never closing a freed client was rejected, because an app with a client for each call would get each notice for ever.
  Test: `test_notice_is_repeated_only_after_an_uncaught_exception`. An exception that the app or an executor catches is no crash, so the client closes as usual.
- A notice of 0.5.0 has no number, so the deferred erasure still removed a later one. The first client that reads such a notice now numbers it. Test: `deferred_erasure_keeps_an_equal_state_recovery_of_release_0_5`.
