# T16: an unheard honest peer (open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Nothing arrives from the only honest peer, and the fork wins.

**Cause.** The phone's inputs are the same as if that peer were dead and the fork were the heaviest chain. A rule that refuses in one case refuses in the other, and so whenever any drawn peer is down.

**Fix.** None is possible while a sync tolerates a dead peer.

**Test.** `an_unreachable_honest_peer_prevents_a_lighter_fork`, an expected failure.

**Cost.** None.
