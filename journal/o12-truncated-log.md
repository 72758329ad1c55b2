# O12: a backup with a truncated log passed

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `verify-store` called it valid, with an earlier tip. It has no case.

**Cause.** It read the log as a starting node does, which discards a torn frame and tolerates one damaged copy.

**Fix.** `verify_log` requires both copies of every frame and no other bytes. It reads up to 8 times, because a running node may be appending.
A log that is cut exactly between two frames equals an earlier one. A length that the node records would be copied at another moment than the log, so the
backup's commands record the length of their copy in `chain.log.length`. `verify-store` compares it, and a starting node removes it.

**Still open.** A backup by the earlier commands has no such file. After such a cut it is identical to an older valid backup:
`a_backup_whose_log_is_cut_between_two_commits_has_a_defect` is an expected failure.

**Tests.** `a_backup_with_a_truncated_or_damaged_log_has_a_defect`, `a_log_that_is_cut_between_two_commits_differs_from_its_recorded_length`.

**Cost.** The directory of a node that stopped during a write has a defect until its next start.
