# W23: a follower never reported a send's confirmation

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A send was stable at its first check. If that call was cancelled or restarted, or another process made it, no update contained the send. Case: `follower_never_reports_confirmation`.

**Cause.** A report had only the sends that its last attempt had checked, and a stable send needs no check.

**Fix.** A client and each follower remember the stable sends that existed when they were created, or that they have returned. A report includes every other stable send.

**Tests.** `send_that_another_call_found_stable_is_reported_once_to_each_client_and_follower`, `restarted_call_reports_the_send_that_its_first_attempt_found_stable`.

**Cost.** An id and a block in memory for each stable send. `follow` reads the state file once. A newly opened app still starts from `list_sends`.
