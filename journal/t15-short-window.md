# T15: one recorded window lasted 3.14 s (not reproduced)

Found by the audit in [the final check of 0.4.0](final-check-0.4.md).

**Symptom.** One wallet adopted the fork, and the record has its connection attempts to the honest peer for 3.14 s. The audit requires 3.15 s: 3.4 s, less 0.25 s of tolerance.

**Cause.** Not established: the call has not been reproduced. That peer had no power, so no window could have brought its claim, and the adoption is [T16](t16-unheard-honest-peer.md).
The length fits the rule as it is written. The time after a failed connection counts for up to 250 ms, so the recorded attempts can end that much before the timer.
That leaves no tolerance for the recorder, which was slow then.

**Fix.** None. The fixes of [T2](t2-unread-claims.md), [T3](t3-local-failures.md), [T18](t18-outage-at-the-start.md) and [T19](t19-lost-route.md) remove the known ways in which a window was too short.
