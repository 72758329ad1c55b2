# L7: the phone's own failure names honest peers as stalled

Found by a model that tested the wallet and wrote none of it. Case: `own_outage_names_honest_peers`.

**Symptom.** A phone lost its route after the claims, beside peers that lagged by 100 blocks. In 3 of 3 syncs, `stalled_peers` had all four current nodes. No tip was wrong.

**Cause.** A failed connect makes a machine slow, also if the failure is local. At the deadline, the claimants of a slow tip are named.

**Fix.** After a local failure, a sync names a peer only with the [evidence of a stall](l4-honest-peers-named-as-stalled.md) that a congested sync needs.

**Cost.** Such a sync gives `deadline` for a staller that has not timed out yet.

**Test.** `a_local_failure_after_the_claims_names_no_peer`.

**Silent outages.** The [window rule](../window-rule.md) closed those. One that ended just before the deadline still named a distant honest peer,
so a sync also needs that evidence if no blocker has kept a request open for 5 s, or for less with a short timeout.
