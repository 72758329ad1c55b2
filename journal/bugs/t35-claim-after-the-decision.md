# T35: a claim that arrived during the queries was ignored

Found by a model that checked recorded calls and wrote none of the wallet.

**Symptom.** The only honest node was paused beyond its window, and answered while `confirm` ran its queries. 3 of 3 calls returned the fork 3.4 s later.
Case: `claim_during_queries_is_ignored`.

**Cause.** Only the sync could authenticate that datagram, and it was gone.

**Fix.** The call keeps the finished sync, and passes it each datagram until the socket closes, the queued ones included.
If the verifier then no longer permits the adoption, the call syncs again with that claim.

**Test.** `claim_that_arrives_by_datagram_during_the_queries_stands`.

**Cost.** The sync's memory stays in use during the queries.

**Found in the fix**, by a model that tested it. Late claims that only extended the winner restarted `confirm`. With one block a second, up to 4 of 12 calls refused.
A claim names three parents, so a longer extension looked like a fork. An exemption by appearance would repeat [T30](t30-unaudited-query-claims.md), whose headers now cover these claims too.
The test is `late_claims_that_extend_the_winner_cause_no_refusal`.
