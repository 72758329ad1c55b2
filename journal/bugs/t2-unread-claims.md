# T2: unread claims timed out

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Hostile peers kept closing connections, and the honest peer timed out with its claims in the socket. Case: `busy_client_ignores_honest_claim`.

**Cause.** The driver read UDP only when no connection had an event, and timers ran regardless.

**Fix.** The driver reads all sockets in bounded passes, and reports each start. With a backlog, a request expires only if its time was up before the start of the last complete pass. A socket whose buffer overflows still drops datagrams.

**Test.** `closing_connections_hide_no_queued_claim`. Without the fix its sync refuses; only the case shows the fork. Two drafts with only three closing peers passed without the fix.

**Cost.** A yield to the runtime and one more input for each pass. The time is not measured.
