# W42: in a full state, a cancelled send undid its withdrawal

Found by a model that tested the wallet and wrote none of it. It is a gap in the fix of [W40](w40-withdrawal-before-restoration.md).

**Symptom.** With 4,096 entries in the state, an app cancelled a send just after its start and withdrew it. 18 of 500 such transactions were stored, resent and mined.

**Cause.** A full state recorded the withdrawal of an absent id only in its filter of evicted ids, which the cancelled call's first write does not read.

**Fix.** That withdrawal gets an entry, and evicts the oldest stable or withdrawn send. If there is none, the state has 4,097 entries.
Another call can evict an old send's withdrawal before the cancelled write, so that write also reads the withdrawn ids of the lock file.

**Rejected.** Treating a match of the filter as a withdrawal. A false match would lose a cancelled send.

**Tests.** `full_state_records_the_withdrawal_of_an_absent_id`, `cancelled_send_does_not_undo_an_evicted_withdrawal`.

**Limit.** The second check needs a lock file with the state's permissions, because no other has the ids.

**Cost.** In a full state, the withdrawal of an absent id can drop a stable send from `list_sends`, as a new send does.
