# W102: a confirmation panicked if the entry led the peers

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The listed entry led the peers by over k blocks, and answered slowly. 17 of 60 confirmations panicked, and 2 were unknown.

**Cause.** The search had the entry twice, as the listed one and as a peer of the sync. The second round replaced the first, whose attempt stayed open. The search also gave up a late entry, although no peer had the block.

**Fix.** It has the entry once, and waits for one whose tip the sync has verified. A new round ends the attempts of the last.

**Test.** `slow_entry_that_leads_the_peers_confirms_a_payment`.
