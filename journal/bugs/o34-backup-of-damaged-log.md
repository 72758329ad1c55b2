# O34: `backup` certified a damaged log

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** With zeros at the end of `chain.log`, the backup lacked 41 saved blocks, and `verify-store` called it valid and complete. Case: `backup_certifies_damaged_log`.

**Cause.** It read the log as a starting node does, which discards a torn end, and then wrote a new, intact log.

**Fix.** It takes the chain only from bytes that pass the check of `verify-store`. A separate check would not do: a running node can repair the log between the two reads. A source with a manifest must match it.

**Test.** `a_backup_fails_if_the_end_of_the_log_is_damaged_or_cut`.

**Cost.** A node that was killed during a write must start once before a backup.
