# W4: a send stayed confirmed above the verified tip

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A heavier chain with fewer blocks replaced the send's block. Case: `send_above_reorged_tip`.

**Cause.** A block above the tip has no proof either way, and a status changed only with a proof.

**Fix.** The reorg revokes the status ([W2](w2-frozen-stable-send.md)), and a revoked block above the verified tip counts as orphaned. A confirmation count that
rested on replaced blocks is lowered until it is proved again.

**Tests.** `send_above_the_tip_of_a_shorter_and_heavier_chain_is_orphaned`.

**Cost.** None known.
