# T6: a lagging replica answered for its peer

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An orphaned branch won. Case: `lagging_replica_wins`.

**Cause.** One supporting machine ended the windows of the others.

**Fix.** By default each machine has its window. A relayed claim does not answer for a name until that has resolved to one address.

**Test.** `a_replica_on_the_lighter_fork_does_not_answer_for_a_slower_one`, `relayed_claim_of_the_winner_does_not_answer_for_an_unresolved_name`.

**Cost.** A dead replica costs 4 to 6 s in simulation. With a `direct_peer_count` of 1, each peer that is listed by name is also looked up and asked directly.
