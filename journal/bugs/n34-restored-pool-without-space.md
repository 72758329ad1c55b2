# N34: a restored pool had no disk reservation

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A node restarted with 4.8 MB of queued transactions, and its disk then had 3 MB free. It refused new ones, a reorg of one transaction stopped it, and its exit called the saved ones lost.

**Cause.** Only an insertion reserved the space for the next save, which needs a second copy of the pool.

**Fix.** The start reserves it. The message of a failed save now excludes the transactions that an earlier stop saved.

**Test.** `restored_pool_has_disk_space_for_its_next_save`.

**Limit.** A node that starts without that much free space still refuses transactions, and stops at a reorg that orphans one. It keeps the saved file.

A model showed that the reservation can take the space for blocks. A miner with 4.8 MB queued and 9 MB free exits at each start, where it ran before. Nothing is lost.
