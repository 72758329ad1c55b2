# W127: a WebSocket wallet shows a lost send as pending

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The nodes that had accepted a send crashed. The npm wallet reported `pending`, and resent it after 60 s. The command needed 2 s.

**Cause.** Only `not_found` ended `pending`, and a search through WebSocket entries erased their denials.

**Fix.** Those denials still give no `not_found`, but they make a pending send `unknown`, so that the short backoff applies.

**Test.** `send_that_the_entry_has_lost_is_unknown_and_is_resent_after_2_s`.

**Cost.** An entry that falsely denies a send gets it again, with the doubling backoff.
