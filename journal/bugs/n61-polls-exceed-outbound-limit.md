# N61: a node kept up to 29 outbound peers

Found by a model that tested the node and wrote none of it.

**Symptom.** A node with an old tip polled 32 listed peers, dialed each that had more work, and kept them all. Case: `polls_exceed_outbound_limit`.

**Cause.** Such a dial evicts nobody, because the claim may be false. Nothing evicted later.

**Fix.** A requested peer is exempt from the limit only while it claims more work. After that the usual rule evicts the surplus.

**Test.** `requested_peers_exceed_the_outbound_limit_only_while_they_claim_more_work`.

**Cost.** None. During the catch-up itself the node still has those connections.
