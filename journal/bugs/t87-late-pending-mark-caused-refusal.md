# T87: a late pending mark made a sync refuse for one paused peer

Found by a model that tested the holds on real processes and wrote none of them. No release had it.

**Symptom.** With a hostile entry's marks from 9 s on and a timeout of 20 s, 6 of 6 syncs ended in `deadline`.

**Cause.** A mark restarts the full attempt. A hold leaves 5 s for that, but a machine that completes connects needs up to 13 s.

**Fix.** A mark holds an attempt that is under way only if that time remains after the hold.

**Test.** `a_late_pending_mark_restarts_no_attempt_that_would_miss_the_deadline`.

**Open.** Within the timeout, such an entry can still restart the attempt twice: L18.
