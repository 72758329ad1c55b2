# T20: a restart discarded queued claims and drawn peers

Found independently by two models that tested the fix of T1 and wrote none of it.

**Symptom.** The honest claim reached the socket of a suspended wallet, and that peer then failed: 50 of 50 adopted the fork. With a healthy honest peer that had been drawn as a replacement, 7 of 50 did.

**Cause.** The sync ended at its first input after the pause, and a network change dropped it at once. The next sync drew only as far as the last claimant.

**Fix.** A suspended sync reads one whole pass over its sockets before it ends, and sends nothing meanwhile. A network change lets it read them too. The next sync draws every peer that the last one drew.

**Tests.** `claim_that_is_queued_at_a_restart_stands`, `peer_that_was_drawn_before_a_restart_is_asked_again`.

**Cost.** A sync that had widened its sample asks all those peers again.
