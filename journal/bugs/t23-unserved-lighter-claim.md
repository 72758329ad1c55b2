# T23: a lighter honest claim refused a sync

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An honest node claimed an orphaned tip 100 blocks back and then lost its link: `silent_higher_claim` in 3 of 3.

**Cause.** The ancestors that a claim names located its fork only if an earlier sync had heard it.

**Fix.** They do so for every claim. The winner opens them once the rival has stalled. Doing that for every stalled claim spent the header budget against peers with 20 claims each, so it is limited to peers with two claims, and to tips whose work fits the winner's chain.

**Test.** `a_lighter_claim_on_a_short_orphaned_branch_is_beaten_without_its_peer`.

**Cost.** Up to five headers for each such claim. A branch that is orphaned deeper than the named ancestors, 10 to 29 blocks, still needs its peer.
