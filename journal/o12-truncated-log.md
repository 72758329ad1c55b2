# O12: a backup with a truncated log passed

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `verify-store` called it valid, with an earlier tip. It has no case.

**Cause.** It read the log as a starting node does, which discards a torn frame and tolerates one damaged copy.

**Fix.** `verify_log` requires both copies of every frame and no other bytes. It reads up to 8 times, because a running node may be appending.
A log that is cut exactly between two frames equals an earlier one. A length that the node records would be copied at another moment than the log, so the
backup's commands record the length of their copy in `chain.log.length`. `verify-store` compares it, and a starting node removes it.

A copy by other commands has no such file. So a stopping node records its log's id and length in `node.log-length`, which the commands of all releases copy.
`verify-store` refuses a shorter log with that id. Each start writes a log with another id, so an outdated record causes no defect.

A copy of a running or crashed node has neither record. Cut after commit n, its log equals the one that a copy just after commit n would have read, so no check can refuse one and accept the other.
`verify-store` therefore refuses both, and names the height and the command that accepts it. A node's own directory needs no record: `chain.lock` holds its own inode number and creation time, which no copy keeps.

**Tests.** `a_backup_of_a_running_node_whose_log_is_cut_between_two_commits_has_a_defect` was an expected failure. `the_directory_of_a_running_or_crashed_node_passes_and_its_copy_needs_a_recorded_length`,
`a_backup_whose_log_is_cut_between_two_commits_has_a_defect`, `a_backup_with_a_truncated_or_damaged_log_has_a_defect`, `a_log_that_is_cut_between_two_commits_differs_from_its_recorded_length`.
The tests that expect a valid copy of a running node, or valid files of an earlier release, now record the length first.

**Cost.** An intact backup by earlier commands is refused until the operator records its length. So is a copy of a generated history, and the directory of an earlier release until this one has started in it.
The directory of a node that stopped during a write has a defect until its next start. A backup during which the node commits and stops can fail, and must be repeated.
