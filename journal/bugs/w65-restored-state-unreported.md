# W65, K9: a restored or deleted state gives no `state_recovery`

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After a restore while no client is open, a withdrawn transaction is resent and mined. After a deletion, stored sends are never resent. An open client also loses a send to a backup that has once resumed or evicted one.
A browser evicts IndexedDB as silently.

**Cause.** Release 0.5.0 deleted the lock file, which was also the second record of the sends. And the state only counted its removals, so those of any other history explained a missing send.

**Fix.** The [send index](../send-index.md) is that record again, without a lock. The state names the removed ids. In a browser, the index is in `localStorage`, and the first send requests persistent storage.

**Tests.** Restored from 0.4.0: `repeated_restores_do_not_revive_a_withdrawn_send`, `restore_that_loses_the_repeat_of_a_withdrawn_send_is_reported`, `new_client_detects_the_deletion_of_a_state_that_has_held_a_send`,
and `confirmed_send_of_a_lost_state_is_resent_after_a_reorg_unless_it_was_withdrawn` without the app's read. New: `removals_of_a_restored_state_explain_no_lost_send`, and `a send requests persistence, and a new page reports the loss of the database`.

**Cost.** A write that adds, withdraws or removes a send replaces a second file, with two more flushes. Each read opens it.

**Limit.** If the state and the index are both deleted or restored while no client is open, the next one has exactly the inputs of a new or an older wallet.

## Found by testing the fix

An index that a second user could not read failed every call, although the state's mode had been widened. It now counts as missing. Test: `send_index_without_access_rights_is_replaced`, which needs a user other than root to fail.

The removed ids first needed a format 6. An open client of 0.5.0 that could not read it used its last copy, and transmitted a withdrawn send (5 of 5 runs). They are now [stored in format 5](../send-index.md).

A state of an earlier release has no index until this release first writes it. Release 0.4.0 has the same record in its lock file, which now serves as the index if the state is missing,
or is of that release and has another checksum than the lock file names. Test: `lock_file_of_version_4_reveals_a_restore_and_keeps_its_withdrawal`. Release 0.5.0 records nothing outside the state, so its restore is the limit above.

Release 0.5.0 reads the removed ids as withdrawals. When it repaired a restored state, it added 4,096 of them, and so evicted the real ones. The list now takes at most half of the room that the withdrawals leave.
Test: `repair_by_release_0_5_evicts_no_withdrawal`. Cost: beyond 2,048 removals, and in a state that is full of withdrawals, removals are only counted, as in 0.5.0.
