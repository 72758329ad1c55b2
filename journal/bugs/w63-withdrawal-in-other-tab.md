# W63: a tab transmits a send that another tab has withdrawn

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A send waits for an entry, and another tab withdraws it. When the entry returns, the transaction leaves for the first time, and is mined.

**Cause.** The check before an upload read the tab's copy of the state, which only the start of a call and a write refreshed.

**Fix.** Each check of a send or a resend starts a read of the storage, and the upload waits for it.
An offer repeats a pending check at its next timer, also for an upload that is already open.

**Test.** `a send that another client withdraws before a connection is ready never leaves` in `node.test.ts`.

**Cost.** In JavaScript, one read of the storage and one timer before each upload.

## Found by testing the fix

If the read failed or timed out, the check used the client's last copy, and a withdrawn send left (6 of 6 runs). An unreadable or corrupt state now denies the upload, so a send waits for the next call that can read it.
Test: `unreadable_state_permits_no_upload_of_a_known_send`.
