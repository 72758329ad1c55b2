# W97: the lock file of 0.4.0 revives a resumed withdrawal (partly open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Release 0.4.0 withdraws a send, a later one resumes it, and the state and any index are deleted. The repeated send then has `is_withdrawn`, until it is resumed again.

**Cause.** `STATE.lock` serves as the index if there is none ([W65](w65-restored-state-unreported.md)), and no later release updates it.

**Fix.** Each write of the index deletes a lock file that has the record of 0.4.0. Test: `lock_file_of_version_4_revives_no_withdrawal_of_a_resumed_send`.

**Cost.** A deletion of the state and its index then also loses the withdrawals of 0.4.0, like any others (W65).

**Open.** If 0.5.0 resumes the send and no later release writes an index, the files after the deletion equal those of a withdrawal that still holds. Transmitting such a send is worse than a visible refusal.
Expected failure: `lock_file_of_version_4_revives_no_withdrawal_that_release_0_5_has_resumed`.
