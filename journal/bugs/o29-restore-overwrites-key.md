# O29: a restore overwrote the node's key

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** Restoring another node's backup destroyed the only copy of this node's key, with exit status 0. Case: `operator_guards`.

**Cause.** The manual's commands moved the data aside, but not the key.

**Fix.** They keep a key that differs as a numbered copy.

**Test.** `each_procedure_of_the_manual_works_as_written_in_order_and_again`.

**Cost.** The operator must delete that copy.

The restore also flushes that key, and removes the backup's `chain.log.length`, which gave a false defect under an earlier release (`restore_under_old_release`).
