# W5: a suspended app stored an orphaned block

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The app resumed and overwrote its extension's newer status. Case: `shared_state_restores_orphaned_block`.

**Cause.** The merge kept the heavier chain, but the statuses of the last writer.

**Fix.** A search changes statuses only while the ledger has the chain that it searched. Its report has a block only if the call's own chain and the stored
one both contain it.

**Tests.** `slower_sync_does_not_store_a_status_of_its_lighter_chain`.

**Cost.** The slower call can report `unknown` for a send that the other process has just confirmed.
