# T17: `verify` ignored the work above its stable tip

Found by a model that tested the wallet and wrote none of it.

**Symptom.** `verify` reported the block k deep, although the blocks above it were cheap. A sync reported a deeper one.

**Cause.** Only `VerifiedChain` had the work rule.

**Fix.** Both use `find_stable_tip`, with the network file's reference difficulty. A node's `/v1/status` keeps the block k deep of the chain that it has validated, and the manual says so.

**Test.** `stable_tip_is_deeper_if_the_last_blocks_have_less_than_the_reference_difficulty`.

**Cost.** None.
