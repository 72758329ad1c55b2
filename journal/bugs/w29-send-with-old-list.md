# W29: a send went to delisted peers after a failed save

A lead from earlier testing, reproduced by the model that fixed it.

**Symptom.** A sync had fetched a newer list and could not store it. The next `send` drew from the old one.

**Cause.** `send` waits for no running call, so it read only the file.

**Fix.** The client keeps the list of its last save outside the lock of a call, and `send` takes the newer one.

**Tests.** `send_uses_a_newer_list_whose_save_has_failed`.

**Cost.** One more copy of the list in memory.
