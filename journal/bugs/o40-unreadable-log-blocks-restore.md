# O40: an unreadable log prevented its own restore

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `restore` failed with the log's `EIO`. Case: `unreadable_log_blocks_restore`.

**Cause.** It reads the log to compare the networks, and continued only for a missing or corrupt one.

**Fix.** An I/O error counts as damage, as it does for a segment, unless the process lacks a permission or a resource. The log is kept in `old.N` by a hard link, which reads nothing.

**Test.** `a_restore_replaces_a_log_whose_reads_fail`.

**Cost.** None.
