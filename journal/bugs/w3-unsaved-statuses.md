# W3: an orphaned send stayed confirmed while the state could not be saved

Found by a model that tested the wallet and wrote none of it.

**Symptom.** On a full disk a sync reported the orphaned block and did not resend. After a deep reorg it failed. Cases: `orphaned_send_when_save_fails`, `full_disk_keeps_orphaned_send_confirmed`, `full_disk_and_deep_reorg_fail_sync`.

**Cause.** Statuses were changed only inside a write, and the report was read back from the file.

**Fix.** A call changes the ledger in memory. Reads merge those changes with the file's, and the next write stores them. Resends need no write, with one
exception: a send whose first attempt has not ended, or was cancelled, waits for one, because that attempt could otherwise still return `not_sent`.

**Tests.** `orphaned_send_is_reported_and_resent_although_the_state_cannot_be_saved`, `faulty_sync_loses_no_send_and_keeps_no_false_status`.

**Cost.** A new process on a full disk starts with the file's backoffs, so it can resend earlier than needed.

**Second finding.** A model that tested these fixes and wrote none of them found that the exception held for ever after a kill. It now ends 3 s after the first attempt's timeout, and a later
result is `unknown`, never `not_sent`. That assumes that the wall clock is not set forward and back meanwhile. Tests: `cancelled_send_is_resent_after_its_timeout_although_the_state_cannot_be_saved`,
`send_that_outlasts_its_timeout_is_not_discarded`.
