# O12: a backup with a truncated log passed

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `verify-store` called it valid, with an earlier tip. It has no case.

**Cause.** It read the log as a starting node does, which discards a torn frame and tolerates one damaged copy.

**Fix.** `verify_log` requires both copies of every frame and no other bytes. It reads up to 8 times, because a running node may be appending.
A log that is cut exactly between two frames equals an earlier one. A length that the node records would be copied at another moment than the log, so the
backup's commands record the length of their copy in `chain.log.length`. `verify-store` compares it, and a starting node removes it.

A copy by other commands has no such file. So a stopping node records its log's id and length in `node.log-length`, which the commands of all releases copy.
`verify-store` refuses a shorter log with that id. Each start writes a log with another id, so an outdated record causes no defect.

**No fix exists** for a copy of a running or crashed node without `chain.log.length`. The log is copied first, and only grows. Cut after commit n, it equals the log that a copy just after commit n would have read,
and the other files can be the same too. That copy is valid, so no check of the files can refuse one and accept the other.
`a_backup_of_a_running_node_whose_log_is_cut_between_two_commits_has_a_defect` is an expected failure.

**Tests.** `a_backup_whose_log_is_cut_between_two_commits_has_a_defect`, `a_backup_with_a_truncated_or_damaged_log_has_a_defect`, `a_log_that_is_cut_between_two_commits_differs_from_its_recorded_length`.

**Cost.** The directory of a node that stopped during a write has a defect until its next start. A backup during which the node commits and stops can fail, and must be repeated.

**A failed attempt.** Commit 8124443 refused every copy without a recorded length, which passes the expected failure. But it called each intact backup of an earlier release corrupt, and each copy of a generated history.
Its remedy recorded the present length, and so accepted a truncated log too. The controls of `backup_without_key_verifies` and `restore_forgets_key_rotation` failed, and it was undone.

**Other formats.** The argument above holds for a log that only grows. Two that do not were rejected without a trial, because each rewrites flushed bytes of the only file that names the chain.

| option | why not |
|---|---|
| The first frame holds the log's length. | A torn update of its two copies loses the whole chain. `tar` reads the size before the bytes, so some valid copies would fail. |
| An empty last frame, which the next commit overwrites. | A reader beside a running node can get that frame and later ones, and so miss a commit between them. |
