# T30: two kinds of claims in queries were ignored

Found by two models that tested the wallet and wrote none of it. Both are gaps in [T21](t21-claims-of-queries.md).

| Symptom | Cause | Fix |
|---|---|---|
| The honest peer reorganized, and delivered a list during the sync. 4 of 4 calls returned the orphaned tip. | Only the queries after the decision recorded their claims. | Those during the sync do too, also if it is cancelled. |
| A resend brought the honest claim. 3 of 3 calls returned a fork with more committed work and less real work. | Only a claim with more committed work made the call sync again. | Any claim that names none of the winner's last k blocks does, so the winner is audited against it. |

**Tests.** `claim_that_arrives_with_a_list_during_the_sync_stands`, `winner_is_audited_against_a_lighter_claim_that_a_resend_brings`.

**Cost.** A call syncs twice if a query reaches a stale or forked peer that its sync has not heard.
