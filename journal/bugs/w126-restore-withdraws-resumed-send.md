# W126: a restored state withdraws a resumed send again

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An app withdraws a send, backs up the state, resumes the send, and restores the backup. It repeats the send after `state_recovery`, but that has `is_withdrawn` and transmits nothing.

**Cause.** A withdrawal in the state explained the send in the index, although the index had counted more removals. An open client's old snapshot did the same after a deletion.

**Fix.** A state or snapshot with fewer removals than the index drops the withdrawals that the index has as sends.
An open client's snapshot does not serve as that evidence: after a restore of both files, it would undo another process's new withdrawal.

**Tests.** `lost_state_keeps_the_last_of_a_resumption_and_a_withdrawal`, `open_client_keeps_a_withdrawal_that_follows_a_restore_of_both_files`.

**Cost.** Release 0.5.0 writes no index. If it withdraws such a send between the restore and the next write of a later release, the app's repeat of the send is transmitted. No sync resends it unasked.
