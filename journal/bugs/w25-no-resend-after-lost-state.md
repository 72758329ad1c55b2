# W25: a confirmed send of a lost state was not resent after a reorg

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After the loss of the state file under an open app, a confirmed send was orphaned and never resent. Case: `lost_state_stops_resend_after_reorg`.

**Cause.** The fix of [W9](w9-unreported-corruption.md) disabled the resends of every restored send, because the lost file may have had its withdrawal. An app repeats only the unconfirmed ones.

**Fix.** Orphaning enables the resends again. So that this revives no withdrawn send, the lock file keeps the ids of the last 4,096 withdrawals, and a client applies them to its copy.

**Test.** `confirmed_send_of_a_lost_state_is_resent_after_a_reorg_unless_it_was_withdrawn`.

**Cost.** The lock file has up to 128 KiB. If it is lost too, is unwritable or has other permissions than the state, a mined send that another process has withdrawn is resent
after a reorg. Nodes return such a transaction to their pools anyway.
