# N59, K21: a restored pool's reservation took the space for its blocks

Found by a model that tested the node and wrote none of it.

**Symptom.** A miner with 4.9 MB of saved transactions and 7 MB free exited at each start. Case: `saved_pool_stops_miner_at_each_start`.

**Cause.** The fix of [N34](n34-restored-pool-without-space.md) reserved a second copy of transactions that were on the disk already.

**Fix.** Only new transactions are reserved. A stop without space for the whole pool keeps the old files, and writes the new transactions to the reserved space as an overflow file.
So such a node also accepts transactions and follows reorgs. In the case, the miner still fills the disk once; that stop frees the mined transactions' space, and the second start mines the rest.

**Tests.** `restored_pool_reserves_space_only_for_new_transactions`, `node_without_space_for_a_copy_of_its_restored_pool_accepts_and_saves_transactions`.

**Cost.** After such a stop, the new transactions rank behind the old ones.
