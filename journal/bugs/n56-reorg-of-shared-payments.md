# N56: a reorg of payments that both chains hold stopped commits

Found by a model that tested the node and wrote none of it.

**Symptom.** After a reorg of 102,400 such payments, the node stored no block for 9 to 18 s, and did not stop on SIGTERM meanwhile. Case: `reorg_of_shared_payments_stalls_node`.

**Cause.** The node searched the new chain for each replaced transaction. The index names only a block, so each match hashed up to 1,024 transactions. A start did the same for each mined transaction of its saved pool.

**Fix.** A match settles all searched ids of its block. A reorg searches in batches of 8 MiB, because two miners order the same payments differently. A set of the new branch's ids would grow with the reorg.

In the case, the next block now follows after 0.3 s, and a stop takes 0.2 s.

**Test.** `search_for_many_confirmed_transactions_reads_each_block_at_most_twice`.

**Cost.** About 10 MiB during a reorg. A stop still waits until the replaced transactions are saved, which takes time in proportion to their number.
