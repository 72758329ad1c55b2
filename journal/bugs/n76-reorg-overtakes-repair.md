# N76: a reorg dropped the transactions of an intact segment

Found by a model that tested the operator's tools and wrote none of the node.

**Symptom.** One `EIO` from the start's flush of a fork's segment, beside a heavier seed, lost 1,500 of 1,500 transactions.

**Cause.** The segment counted as lost until its local repair. The reorg came first, took its blocks for empty ones, and removed the file.

**Fix.** A commit first tries the local repair of each damaged segment that it replaces.

**Test.** `reorg_queues_the_transactions_of_an_intact_segment_that_awaits_its_repair`.

**Limit.** Blocks that only a peer could repair, or [whose repair has no disk space](n81-reorg-without-space-for-repair.md), are still replaced without their transactions. Waiting for them would keep the node on the lighter chain.
