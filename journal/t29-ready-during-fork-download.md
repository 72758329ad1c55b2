# T29: a node became ready on a lighter fork while it downloaded the heavier chain

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A new node had a forked seed, and an honest one at 128 kbit/s. The fork was 21,000 blocks deep. The node was ready on it for 20 s, and 17 of 20 syncs adopted it.

**Cause.** Until its headers showed more work, a seed's claim delayed readiness for only 5 s and 10 µs a header. A ready node names no known tips.

**Fix.** From the first full batch on, each validated batch of a seed renews its claim for 12 s. None of the 20 syncs adopts the fork now.

That did not fix a second tester's case: two restarted nodes shared 300 kbit/s, and confirmed each other on a lighter fork for 66 s.
So the discovery of a deep fork point, which precedes the first batch, renews the claim once too. The case then passed, but one node still ignored the claims for 27 s.
So unready peers also confirm nothing for 60 s while most connected seeds are ready and claim more work.

**Open.** The renewals end after 5 minutes, or after 12 s without a batch. Those headers need no more work than the node has, so without a limit one hostile seed could keep every starting node unready.
A node that is already ready stays ready during such a download while one seed confirms its tip.
The expected failure `ready_node_becomes_unready_while_a_seed_delivers_the_headers_of_a_deep_fork` shows that in the readiness tracker.

**Tests.** `one_settled_seed_confirms_a_tip_against_two_ready_ones_only_after_the_minority_timeout`,
`a_deep_fork_point_renews_the_claim_of_a_seed_once`, `headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_a_bounded_time`, and the expected failure `headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_their_whole_download`.

**Cost.** A hostile seed with a cheap fork can delay a node's start by about 5 minutes instead of 35 s. The syncs that draw that node refuse meanwhile.
