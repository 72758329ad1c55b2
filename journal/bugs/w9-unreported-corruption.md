# W9: a corrupt state listed no sends

Found by a model that tested the wallet and wrote none of it.

**Symptom.** `send --list` succeeded with an empty list, and a withdrawal replaced the file without a report. Cases: `corrupt_state_unreported`, `corrupt_state_lists_no_sends`.

**Cause.** Both treated a corrupt file as an empty one, and only the process that replaced it knew of the corruption.

**Fix.** Both fail and keep the file. A write copies a corrupt file instead of renaming it, and stores the notice until a sync or a send reports it.
An open client restores the sends that it had read, also after another process has replaced the file, except one whose first attempt had not ended:
that may have been reported as `not_sent`.

**Tests.** `corrupt_state_fails_a_list_and_a_withdrawal_until_a_sync_reports_it`, `corruption_that_a_cancelled_send_has_replaced_is_reported_once`, `open_client_restores_the_sends_of_a_corrupt_state_that_another_one_has_replaced`, `open_client_does_not_restore_a_send_that_another_one_has_reported_as_not_sent`, `test_corrupt_state_fails_a_list_until_a_sync_reports_it`, `test_async_calls_complete_and_cancel`.

**Cost.** Replacing a corrupt file needs space for its copy.

**Second finding.** A model that tested these fixes and wrote none of them found that a restarted sync erased the notice long before it returned, and that a client's copy of a lost file revived a
send that another process had withdrawn. The notice is now erased as the call returns. Unless the corrupt bytes show that the copy is current, its sends are listed and checked, but resent
only after a repeat, and `state_recovery` says so, also for a deleted file. Tests: `corruption_is_reported_after_a_sync_that_was_suspended_and_then_cancelled`,
`lost_state_does_not_revive_a_send_that_another_client_has_withdrawn`, `client_that_has_read_the_contents_of_a_corrupt_state_goes_on_resending`.
