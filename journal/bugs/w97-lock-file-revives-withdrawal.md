# W97: the lock file of 0.4.0 revives a resumed withdrawal (open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Release 0.4.0 withdraws a send, a later one resumes it, and the state and any index are deleted. The repeated send then has `is_withdrawn`, until it is resumed again.

**Cause.** `STATE.lock` serves as the index if there is none ([W65](w65-restored-state-unreported.md)), and no later release updates it.

**Not fixed.** After a resumption by 0.5.0, the files equal those of a withdrawal that still holds, and transmitting such a send is worse than a visible refusal. After one by this release, deleting the lock file with the first index would help. That was not tried.

**Expected failure.** `lock_file_of_version_4_revives_no_withdrawal_of_a_resumed_send`.
