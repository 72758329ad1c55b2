# T22: delisted peers made the quorum

Found by a model that tested the fix of T1 and wrote none of it. That fix caused it.

**Symptom.** A call verified a tip although no peer of its new list had answered, 3 of 3.

**Cause.** The claimants from the earlier list were ordinary candidates of the restarted sync.

**Fix.** They count for no quorum, support or readiness. Their claims stand, and they serve data.

**Tests.** `delisted_peers_make_no_quorum`, `claim_of_a_delisted_peer_stands_until_the_call_ends`.

**Cost.** None.
