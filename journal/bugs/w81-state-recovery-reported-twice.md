# W81: one corruption gives `state_recovery` twice

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A client opens a corrupt state. Its `send` reports that, and its next `sync` does again.

**Cause.** The cache of the syncs kept its own copy of the notice, which a send did not take.

**Fix.** The copy is deleted. The ledger has the only one.

**Test.** `each_corruption_is_reported_once_whichever_call_is_first`.

**Cost.** None.
