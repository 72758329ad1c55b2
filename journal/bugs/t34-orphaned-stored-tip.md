# T34: a repairing node's orphaned tip caused refusals

Found by a model that read the code and wrote none of it.

**Symptom.** A node awaited a repair, and the network had orphaned its stored tip. Syncs that drew it refused.

**Cause.** It named that tip by its own hash. The winner lacked that block, so its audit had to start at the served tip, and exceeded the header budget.

**Fix.** It names the block k/2 below the stored tip.

**Test.** `node_that_awaits_a_repair_names_its_stored_tip`.

**Limit.** A deeper orphaned branch, or damage to that block, still causes refusals until the repair ends.
Expected failure: `a_stored_tip_that_is_orphaned_over_16_blocks_deep_causes_no_refusal`.

**Cost.** One read of a recent block for each update of the readiness.
