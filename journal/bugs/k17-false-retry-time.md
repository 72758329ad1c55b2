# K17: `retry_after_ms` was a hostile entry's 900 s

Found by a model that tested admission and wrote none of it.

**Symptom.** With 7 of 24 entries that say 900 s, 1 of 72 refusals advised that time.

**Cause.** A refusal believes up to four tickets, and all can be hostile. An earlier retry did not help: it inherited them, and refused without asking anybody.

**Fix.** Beyond 120 s, the advice is 60 to 120 s, and the client keeps only its earliest ticket. The retry thus asks three more machines, and keeps its position if the wait was true.

**Test.** `false_long_tickets_postpone_a_retry_by_at_most_two_minutes`.

**Cost.** During a true wait of over 120 s, an app is refused again every 90 s on average, for three more hellos.

**Limit.** The advice can be too short, if a machine answers a due ticket with another. Nothing tells the wallet of a wait that no machine has named yet, and the retry waits for it.
