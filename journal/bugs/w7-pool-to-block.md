# W7: `not_found` while a payment moved from the pool to a block

Found by a model that tested the wallet and wrote none of it.

**Symptom.** 4 of 24 calls said `not_found` for a payment that the node had throughout. Case: `not_found_while_block_arrives`.

**Cause.** The node searched the wallet's verified tip, and then its present pool. A block between the two was in neither.

**Fix.** The pool keeps the ids that a block removes for 60 s, at most 65,536, and reports them as pending. Searching the newer blocks instead would have let one request read 48 payloads. A node of an earlier release still has the gap.

**Test.** `transaction_remains_pending_when_a_block_removes_it`, `ids_expire_by_count_and_by_age`.

**Cost.** By calculation, at most 11 MB of memory.
