# W126: a restored state withdraws a resumed send again (open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An app withdraws a send, backs up the state, resumes the send, and restores the backup. It repeats the send after `state_recovery`, but that has `is_withdrawn` and transmits nothing.

**Cause.** A withdrawal in the state explained the send in the index, although the index had counted more removals. An open client's old snapshot did the same after a deletion.

**Attempt, undone.** In b82e26fe, a state with fewer removals than the index dropped the withdrawals that the index had as sends. That count is global, so the resumption of any other send erased a real withdrawal.
Another model had a withdrawn send mined in three ways, one of them by a plain sync without a notice. The old fault is visible as `is_withdrawn` and transmits nothing, so it is the smaller one.

**Untried.** The index could list its removals by id. That still loses a later withdrawal by a writer without an index, such as 0.5.0 or a worker.

**Tests.** `lost_state_keeps_the_last_of_a_resumption_and_a_withdrawal` is the expected failure. `resumption_of_another_send_after_a_restore_revives_no_withdrawn_send` and
`open_client_keeps_a_withdrawal_that_follows_a_restore_of_both_files` guard a later attempt.
