# N31: a log that was replaced just before a stop lost blocks

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** An older `chain.log` was copied into a running node's directory, less than 1 s before a clean stop. The next start lacked 100 saved blocks. Case: `log_replaced_before_stop`.

**Cause.** The node checked the file each second and at commits, but not when it stopped.

**Fix.** It verifies the log's contents when it closes the store. A model that tested that found that a removed segment was still lost, so the node rewrites those too.

**Test.** `files_that_change_just_before_a_stop_lose_no_block`.

**Cost.** A stop reads the log and each damaged segment once.

## On a full disk

Found by the second of those models.

**Symptom.** The node could not write the log again, and restarted without 61 saved blocks. Case: `file_lost_before_stop`.

**Fix.** Before each commit, the store preallocates the space of a new log in a file without a name, which no copy can replace. That file becomes the new log.
Another model removed the log twice, and the second reserve did not fit (`log_removed_twice_on_full_disk`). A new log now frees its excess space: `restored_log_keeps_no_excess_space`.

**Test.** `a_log_that_is_replaced_on_a_full_disk_loses_no_block`, which needs user namespaces.

**Cost.** One descriptor, about 2 MiB of disk at most, and one `fallocate` for each commit that extends the log by a page. A disk that fills stops the node that much earlier.

**Limit.** A file system without `O_TMPFILE` or `fallocate` has no reserve. A segment that is deleted on a full disk is not written again. The next start reports it, and repairs it from peers or a backup.
