# T15: one recorded window lasted 3.14 s (not reproduced)

Found by the audit in [the final check of 0.4.0](../final-check-0.4.md).

**Symptom.** One wallet adopted the fork, and the record has its connection attempts to the honest peer for 3.14 s. The audit requires 3.15 s: 3.4 s, less 0.25 s of tolerance.

**Cause.** The audit's limit has no tolerance in this case. The client's timer runs for 250 ms after a refused connect, so a correct window can have its last failure 3.15 s after its first connect.
The audit stops counting at that failure if the call ends over 0.5 s later, as this one did. A recorder that stamps the first packet 10 ms late then shows 3.14 s, and the recorder was slow.
The call has not been reproduced, so that delay is inferred. The peer had no power, so no window could have brought its claim, and the adoption is [T16](t16-unheard-honest-peer.md).

**Fix.** None is needed in the client. `a_window_closes_only_if_its_last_connect_fails_after_at_least_3150_ms` shows that attempts of 3.149 s close no window.
