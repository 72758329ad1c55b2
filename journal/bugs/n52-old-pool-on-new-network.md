# N52, K12: a pool of release 0.4.0 was mined on another network

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** The chain of a stopped 0.4.0 node was replaced with another network's, which then mined its 5 queued transactions. Case: `pool_of_0_4_mined_on_new_network`.

**Cause.** The old files name no network, and counted as that of the chain beside them.

**Fix.** Every release writes `proof.cache` at each start, with the genesis hash. If that is another network's, the start records it in the pool's files before it replaces the cache.
Comparing modification times would not work: a killed run leaves a log that is newer than its own pool.

**Test.** `pool_of_release_0_4_0_is_not_restored_beside_the_chain_of_another_network`.

**Cost.** None. If the operator has removed or replaced the cache too, the directory equals one of the new network, and no check can tell them apart.
