# T29: a node became ready on a lighter fork while it downloaded the heavier chain

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A new node had a forked seed, and an honest one at 128 kbit/s. The fork was 21,000 blocks deep. The node was ready on it for 20 s, and 17 of 20 syncs adopted it.

**Cause.** Until its headers showed more work, a seed's claim delayed readiness for only 5 s and 10 µs a header. A ready node names no known tips.

**Fix.** From the first full batch on, each validated batch of a seed renews its claim for 12 s. None of the 20 syncs adopts the fork now.

**Open.** The renewals end after 5 minutes. Those headers need no more work than the node has, so without a limit one hostile seed could keep every starting node unready.

**Tests.** `headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_a_bounded_time`, and the expected failure `headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_their_whole_download`.

**Cost.** A hostile seed with a cheap fork can delay a node's start by about 5 minutes instead of 35 s. The syncs that draw that node refuse meanwhile.
