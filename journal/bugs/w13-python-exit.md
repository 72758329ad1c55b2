# W13: Python aborted at exit

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With a progress listener on a daemon thread, 14 of 40 runs aborted. Case: `python_aborts_at_exit_with_listener`.

**Cause.** A finalizing interpreter ends a thread that enters it, which unwinds through Rust's frames.

**Fix.** An `atexit` handler stops other threads from calling or releasing listeners, and waits for the running ones.

**Tests.** `test_exit_during_a_call_with_a_listener_does_not_abort`.

**Cost.** A listener that blocks delays the exit by 2 s.
