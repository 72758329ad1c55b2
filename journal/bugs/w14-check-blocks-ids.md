# W14: check_blocks revealed stored sends

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Its peers got the ids and the transactions. Case: `check_blocks_reveals_send_ids`.

**Cause.** Every call that synced also searched for the sends and resent them.

**Fix.** `check_blocks` does neither. A reorg that it finds still revokes their statuses.

**Tests.** `check_blocks_reveals_no_stored_send_and_keeps_no_orphaned_one_confirmed`.

**Cost.** A wallet that only calls `check_blocks` resends nothing.

**Second finding.** A model that tested these fixes and wrote none of them found that a send stayed `unknown` although the call proved its block. Such proofs now apply.
Test: `check_blocks_confirms_a_send_again_whose_block_it_proves`.
