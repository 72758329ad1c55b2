# W2: a killed sync froze a stable send

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After a kill and a deep reorg, the send stayed `confirmed` for ever. Cases: `killed_sync_freezes_stable_send`, `stable_send_after_interrupted_sync`.
The first now stops at its precondition, a write that [W22](w22-discarded-fork-stored.md) removed. Its replacement is `killed_sync_before_deep_reorg`.

**Cause.** The statuses and the chain were saved in separate writes, so the file could hold a status that its chain did not prove. No later sync saw a reorg.

**Fix.** `SendLedger` holds the chain and the sends, and every write stores both. Replacing its chain revokes each status above the last block that both
chains are known to contain: the send becomes `unknown`, and remembers its block until a proof confirms or orphans it. Format 3 does not record which chain
proved a status, so its migration revokes each one whose block is no header of the stored proof.

**Tests.** `deep_reorg_reaches_a_send_that_an_interrupted_sync_found_stable`, `deep_reorg_directly_after_an_interrupted_sync_resends_its_send`, `imported_chain_keeps_no_status_of_the_chain_that_it_replaces`, `version_3_opens_with_every_send_and_its_falsely_stable_one_is_corrected`, `stable_send_needs_no_check_while_the_chain_grows`, `faulty_sync_loses_no_send_and_keeps_no_false_status`.

**Cost.** Format 4, which older code refuses. After the upgrade, older confirmed sends are `unknown` until the first sync has opened their blocks.

**Second finding.** A model that tested these fixes and wrote none of them found that a full state of format 3 refused sends until its first sync, because revoked sends were not evicted. Those
that format 3 had as stable now are, after all others. Test: `full_state_of_version_3_accepts_sends_before_its_first_sync`.
