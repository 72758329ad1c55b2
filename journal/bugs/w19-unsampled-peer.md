# W19: one slow answer kept a peer out of every sample

Found by a model that tested the network and wrote none of it.

**Symptom.** With 1 honest and 7 forked peers, a mined send stayed `unknown` in 40 syncs.

**Cause.** The sample of three took remembered peers last, so it never had one.

**Fix.** Memory only orders the sample. `confirm` still skips a remembered peer once 12 others have denied a payment for the verified tip.

**Test.** `follower_samples_a_peer_that_was_slow_once`.

**Cost.** A peer that withholds its answers delays a follower with an unmined payment by up to 8 s whenever it is sampled.
