# O10: a replaced file lost its group

Found by a model that tested the commands and wrote none of it.

**Symptom.** The service could not read a replaced file. Case: `replaced_file_loses_group`.

**Cause.** Only the mode was copied to the new file.

**Fix.** The group and the owner are copied too, as far as the process may set them. The wallet's state file, which has its own replacement, shares that function, and opens a lock file of another user for reading.

**Test.** `a_replaced_file_keeps_its_owner_and_group` and `saved_file_keeps_its_owner_and_group`, which need root.

**Cost.** Two system calls.
