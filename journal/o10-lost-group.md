# O10: a replaced file lost its group

Found by a model that tested the commands and wrote none of it.

**Symptom.** The service could not read a replaced file. Case: `replaced_file_loses_group`.

**Cause.** Only the mode was copied to the new file.

**Fix.** The group and the owner are copied too, as far as the process may set them. Open: the wallet's state file has its own replacement, which copies only the mode.

**Test.** `a_replaced_file_keeps_its_owner_and_group`, which needs root.

**Cost.** Two system calls.
