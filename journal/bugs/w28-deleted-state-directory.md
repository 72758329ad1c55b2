# W28: an open client never saved again after its directory was deleted

A lead from earlier testing, reproduced by the model that fixed it.

**Symptom.** Every sync gave `save_error`.

**Cause.** Only opening a client created the directory.

**Fix.** Each write creates it if it is missing, and flushes its entry.

**Tests.** `open_client_recreates_a_deleted_state_directory`.

**Cost.** One `stat` for each write.
