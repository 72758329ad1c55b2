# L41: a node forgot its calendar during a surge, and booked it again

**Found by** a model that traced the gates of 20 provers in the main job.

**How it showed.** One prover's queue fell from 63 s to 0 within 6 s, and another's from 36 s at once. Their tickets stayed valid, so each later deferred over 1,000 a second. Their short reports also attracted other nodes' phones.

**Cause.** The calendar shrinks if few tickets return. That was to be off in a surge's first 25 s, but the attendance was cleared only after its use. It also shrank when no new call could gain by it.
The second prover's host had become faster, which the gate took for proof of a false congestion.

**Fix.** The calendar shrinks only while first hellos are deferred, and the clearing comes first. A gate that hellos have saturated keeps its limit and its waits while it has tickets.

**A regression.** If apps never retried, an idle node now signed the wait of its abandoned calendar for up to 42 s. A model that tested the change and wrote none of it used those reports at a hostile entry, which refused 45 to 75% of its wallets.
Such a node now reports no wait once it has measured the attendance.

**Tests.** `an_idle_node_reports_no_wait_for_abandoned_tickets`, `unused_tickets_shorten_the_calendar_only_for_new_calls` and `a_node_that_becomes_faster_keeps_its_calendar`.
