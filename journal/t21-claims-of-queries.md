# T21: the claim that came with a new list was discarded

Found by a model that tested the fix of T1 and wrote none of it.

**Symptom.** An honest peer of the network file delivered its claim and a new list. The restarted sync did not draw it, and adopted the fork in 3 of 12 calls.

**Cause.** Only the claims of a sync were passed to the next one, and not those that begin each query's connection.

**Fix.** The claims of the queries after a sync stand for the call, and their peers are drawn first.

**Test.** `claim_that_arrives_with_a_new_list_stands`.

**Cost.** A retired peer of the network file can block the call in which it is asked for a list. The next call recovers.
