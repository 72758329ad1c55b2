# W61: a first attempt fails after a slow write, and is mined

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An app's `storage` in Node takes 12 s for one swap. The first attempt rejects with `state`, the app pays again, and both transactions are mined.

**Cause.** The package abandons a swap after 10 s, but cannot cancel it. The send took the next read, which lacked the transaction, as final.

**Fix.** An abandoned operation fails with `TimedOut`, and after that kind a first attempt returns `unknown` with `save_error`. A call's timeout and signal now end its waits for an asynchronous storage in the same way, after 1 s of grace.
Failing every load until the swap settles was rejected: one swap that never settles would end all syncs too.

**Test.** `a first attempt whose write outlasts a timeout or a signal permits no other payment` in `node.test.ts`.

**Cost.** A write that ends over 1 s after the call's timeout gives `save_error`, although it may succeed. A file is still read and written by blocking calls, which no timeout can end.

## Found by testing the fix

A slow first read of a sync had counted as a suspension. The first correction hid a real freeze during that read too, so the sync ended with `deadline`.
A freeze is now a gap of over 5 s between two polls of the wait, which a timer makes while the storage is merely slow. Test: `a freeze during a sync's first read of the storage starts the sync again`.

**Open.** Each wait for the storage has its own second of grace, so a call with two waits after its timeout returns 2 s late instead of 1 s. Expected failure: `a send waits for a stalled storage until 1 s after its timeout`.
