# T30: two kinds of claims in queries were ignored

Found by two models that tested the wallet and wrote none of it. Both are gaps in [T21](t21-claims-of-queries.md).

| Symptom | Cause | Fix |
|---|---|---|
| The honest peer reorganized, and delivered a list during the sync. 4 of 4 calls returned the orphaned tip. | Only the queries after the decision recorded their claims. | Those during the sync do too, also if it is cancelled. |
| A resend brought the honest claim. 3 of 3 calls returned a fork with more committed work and less real work. | Only a claim with more committed work made the call sync again. | A claim that names none of the winner's last k blocks does, so the winner is audited against it. |

**Found in the fix**, by a model that tested it and wrote none of it. One peer that mined a far lighter fork restarted `confirm` until 7 of 8 calls refused.
A heard peer's lighter claim now counts only if it has gained the work of over k blocks, and an unready one only once. The winner is not audited against a smaller gain.

**Tests.** `peer_that_extends_a_far_lighter_fork_does_not_restart_the_call`, `claim_that_arrives_with_a_list_during_the_sync_stands`, `winner_is_audited_against_a_lighter_claim_that_a_resend_brings`,
and the expected failure `winner_is_audited_against_a_later_claim_that_has_gained_at_most_k_blocks`.

**Cost.** A call syncs twice if a query reaches a stale or forked peer that its sync has not heard.
