# T21: the claim that came with a new list was discarded

Found by a model that tested the fix of T1 and wrote none of it.

**Symptom.** An honest peer of the network file delivered its claim and a new list. The restarted sync did not draw it, and adopted the fork in 3 of 12 calls.

**Cause.** Only the claims of a sync were passed to the next one, and not those that begin each query's connection.

**Fix.** The claims of the queries after a sync stand for the call, and their peers are drawn first.

**Found in the fix**, by a model that tested it and wrote none of it. A resend read the heavier claim of an honest peer that the sync had not drawn, and 9 of 9 such calls
still returned the fork, because nothing restarted them. A heavier claim in a query now discards the verified tip before it is saved, and the call syncs again, up to three times.
A peer that the sync has heard causes that only if its new claim names no ancestor on the verified chain.

**Tests.** `claim_that_arrives_with_a_new_list_stands`, `claim_that_a_resend_brings_prevents_a_lighter_fork`.

**Cost.** A retired peer of the network file can block the call in which it is asked for a list. The next call recovers. Any peer that a query asks can cause a refusal with a false claim, as it can in the sync.
