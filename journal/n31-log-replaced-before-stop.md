# N31: a log that was replaced just before a stop lost blocks

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** An older `chain.log` was copied into a running node's directory, less than 1 s before a clean stop. The next start lacked 100 saved blocks. Case: `log_replaced_before_stop`.

**Cause.** The node checked the file each second and at commits, but not when it stopped.

**Fix.** It verifies the log's contents when it closes the store.

**Test.** `log_that_is_replaced_just_before_a_stop_loses_no_block`.

**Cost.** A stop reads the log once.
