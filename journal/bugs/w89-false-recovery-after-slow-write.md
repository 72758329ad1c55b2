# W89: an aborted send with a slow write gave a false `stateRecovery`

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A JavaScript send is aborted while its write takes 1.5 s. The write succeeds, but the next result says that the send could not be stored.

**Cause.** The call looked for the send when it returned, which was before the write's end.

**Fix.** With an asynchronous storage, that check is queued behind the write.

**Test.** `an aborted send whose slow write succeeds gives no stateRecovery, and one whose write fails does`.

**Limit.** A swap is abandoned after 10 s, so one that succeeds later still gives the notice. [W78](w78-frozen-tab-blocks-others.md) has the other cause of a false one.
