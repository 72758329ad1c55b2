# W12: a child that was forked during a call could never sync

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Each of its syncs ended with `deadline`. Case: `fork_during_sync_disables_client`.

**Cause.** The child inherited the call's locks, but not the thread that held them.

**Fix.** `ProcessLocal` gives a child its own locks, with the parent's values if they were free and otherwise those of the state file. A follower of the bindings does the same.

**Tests.** `test_child_that_is_forked_during_a_call_can_sync`.

**Cost.** One `getpid` for each lock.
