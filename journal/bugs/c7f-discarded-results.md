# C7f: a cancellation discarded a result with its one-time notices

Found by a model that compared the documents with the project's goals, and wrote none of the code.

**Symptom.** A task that was cancelled just after the library had returned never saw that `reorg`, `state_recovery`, stable send or payment event. Nor did a Python call after Ctrl-C.

**Cause.** The library counted the result as delivered. Python and Kotlin then raised the cancellation instead. Swift returns the result, and needed no change.

**Fix.** The wrappers give such a result back to the library. It stores `state_recovery` again, merges the `reorg` into the next verified sync, and makes a follower sync at once and repeat the events first.
Replaying the whole result was rejected, because its tip and statuses can be stale. Kotlin's flow no longer uses the `flow` builder, whose `emit` can discard a value.

**Limit.** An exception in the few instructions after a wrapper's last handler is like one in the app's next statement, and loses the result.

**Tests.** `test_discarded_results.py`, and `test_async_calls_complete_and_cancel` for Kotlin and Swift.

**Cost.** One more sync after a discarded update, and one more write after a discarded `state_recovery`. If the chain returns to the old tip meanwhile, the repeated `reorg` is needless.
