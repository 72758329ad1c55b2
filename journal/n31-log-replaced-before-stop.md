# N31: a log that was replaced just before a stop lost blocks

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** An older `chain.log` was copied into a running node's directory, less than 1 s before a clean stop. The next start lacked 100 saved blocks. Case: `log_replaced_before_stop`.

**Cause.** The node checked the file each second and at commits, but not when it stopped.

**Fix.** It verifies the log's contents when it closes the store. A model that tested that found that a removed segment was still lost, so the node rewrites those too.

**Limit.** On a full disk it cannot write the log again, and exits with an error. It then needs its peers for those blocks.

**Test.** `files_that_change_just_before_a_stop_lose_no_block`.

**Cost.** A stop reads the log and each damaged segment once.
