# T30: two kinds of claims in queries were ignored

Found by two models that tested the wallet and wrote none of it. Both are gaps in [T21](t21-claims-of-queries.md).

| Symptom | Cause | Fix |
|---|---|---|
| The honest peer reorganized, and delivered a list during the sync. 4 of 4 calls returned the orphaned tip. | Only the queries after the decision recorded their claims. | Those during the sync do too, also if it is cancelled. |
| A resend brought the honest claim. 3 of 3 calls returned a fork with more committed work and less real work. | Only a claim with more committed work made the call sync again. | A claim that names none of the winner's last k blocks does, so the winner is audited against it. |

**Found in the fix**, by a model that tested it and wrote none of it. One peer that mined a far lighter fork restarted `confirm` until 7 of 8 calls refused.
The first remedy ignored gains of at most k blocks, so a winner with less real work than the later claim could pass.

**Tests.** `peer_that_extends_a_far_lighter_fork_does_not_restart_the_call`, `claim_that_arrives_with_a_list_during_the_sync_stands`, `winner_is_audited_against_a_lighter_claim_that_a_resend_brings`,
and `winner_is_audited_against_a_later_claim_that_has_gained_at_most_k_blocks`.

**Cost.** A call syncs twice if a query reaches a stale or forked peer that its sync has not heard.

## Second round

**Fix.** The sync records for each peer the most work that the winner's samples show. A later claim above that makes the call sync again, whatever its gain or readiness.
The next sync audits for up to half of the winner's lead too, within 580 headers, so a peer that mines or catches up does not restart it again. After three restarts the call refuses.

**The same mistake elsewhere**, found by the model that wrote this fix. A heard peer's heavier claim was ignored if it named one of the winner's last k blocks, although it could be a fork of them.
It now restarts the call.

**Tests.** `later_claim_of_a_heavier_fork_of_the_last_k_blocks_stands`, `peer_that_gains_over_k_blocks_in_each_query_causes_an_audit_and_no_refusal`.

**Cost.** A call syncs twice if a forked peer gains a block before its query, or if any peer does before a resend or the download of a list. The margin takes one more round trip.

**Found in the fix**, by a model that tested it and wrote none of it. While a node downloaded 400,000 blocks, 5 of 19 calls refused.
The margin was never requested, because the plan drops an audited rival; its test had passed without it. Both are corrected.
A claim within a beaten known tip of its peer now restarts nothing (`peer_that_downloads_a_beaten_known_tip_does_not_restart_the_call`). That relies on one honest seed of that peer.
A node of commit a475eb0 names no known tips, so its download can still cause such a refusal.

## Third round

**Symptom.** After a call's first sync, a heavier fork of the winner's last blocks restarted nothing. The model that wrote the second fix named that.

**Cause.** A query's claim does not name its parent, and one that passed the pair check counted as an extension.

**Fix.** A restarted call with a heavier claim asks up to three peers in turn for their headers above the winner. Only a claim that those link to the winner, within k blocks, restarts nothing.

**Test.** `heavier_fork_in_a_query_after_the_second_sync_stands`.

**Cost.** One to three more connections in such a call. If none delivers the headers within 2 s, the call syncs again, or refuses if it has no time left.

**Found in the fix**, by a model that tested it and wrote none of it. With a backlog of resends and round trips of 1.15 s, the restarted attempt resent more, got further claims,
and had no time for the headers. 6 of 6 syncs refused (`extension_fetch_misses_deadline`), and none does now. A call that a claim restarts after a resend leaves the other resends to the next call.
The test is `call_that_the_claim_of_a_resend_has_restarted_leaves_further_resends_to_the_next_call`.
