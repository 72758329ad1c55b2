# T3: exhausted descriptors timed a peer out

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With few free descriptors the honest peer was never contacted, and the fork won. Case: `few_descriptors_lighter_fork`.

**Cause.** A socket that could not be created counted as a reset, a failed lookup as a missing name, and a failed route check as a missing route.

**Fix.** Exhaustion is `ConnectionFailure::Local` or `Input::UnsentDatagram`, which restart the timer. So does the loss of every route or of the proxy after a first answer. Reading `errno` after a failed lookup left 4 wrong syncs of 48, because glibc overwrites it, so every `EAI_SYSTEM` is local too. [T18](t18-outage-at-the-start.md) and [T19](t19-lost-route.md) are the failures that this fix missed.

**Test.** `a_peer_without_a_descriptor_does_not_time_out`.

**Cost.** A phone that stays short of descriptors refuses at its deadline.
