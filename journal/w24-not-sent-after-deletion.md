# W24: a mined send was not_sent after the state was deleted

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The state file was deleted under an open app, and an offline repeat of a mined send said `not_sent`: in a new process, or in the app if it had not read the send or
another process had created a new file. In the last case the app also dropped its sends silently. Cases: `not_sent_after_deleted_state`, `recreated_state_loses_sends`.

**Cause.** Only a corruption marked the state as having lost ids, and a client restored its sends only into a marked state.

**Fix.** A missing file counts as lost if the client has read one before, or if the lock file shows that the state has held a send. A valid file counts as a replacement
if it has no record of a send that the client has read and that was no longer discardable.

**Limit.** After an older copy of the state file is restored, a new process says `not_sent` for an offline repeat of a later, accepted send.
The expected failure `new_client_never_reports_an_accepted_send_as_not_sent_after_an_older_state_is_restored` shows that.
It does so too if both files are deleted. That case has no expected failure: its inputs equal those of a new wallet, for which `send_is_not_sent_only_if_no_peer_can_have_it` requires `not_sent`.

**Tests.** `open_client_never_reports_a_send_of_a_deleted_state_as_not_sent`, `new_client_detects_the_deletion_of_a_state_that_has_held_a_send`.

**Cost.** A write with sends also reads the lock file. After a deletion, offline sends are always `unknown` and stay stored.
