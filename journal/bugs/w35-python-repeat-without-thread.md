# W35: Python's repeat of an accepted send raised an error if no thread could start

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Under `RLIMIT_AS`, the repeat raised `RuntimeError`, and an error permits another payment. Case: `python_repeat_without_thread`.

**Cause.** The Python wrappers start a worker thread before the library checks the state.

**Fix.** The bindings export `describe_unstarted_send`, and both wrappers call it. The result is `unknown` with `save_error`, unless the transaction has never left.
Running the call on the calling thread was rejected, because it would block the event loop until `timeout_ms`.

**Tests.** `test_repeat_that_cannot_start_a_thread_is_unknown`.

**Cost.** After such a failure, the event loop's thread reads the state file once.
