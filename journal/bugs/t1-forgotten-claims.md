# T1: a restarted sync forgot its claims

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After a suspension, wallets adopted the fork. Case: `suspension_forgets_honest_claim`.

**Cause.** Each restart had a new verifier and a new draw.

**Fix.** A call passes its claims and its draw to the next sync. A lighter claim is beaten through the ancestors that it names. A follower's poll passes its claim too, if its signature is valid or it came over Noise, and its peer is asked in addition to the draw.

**Test.** `heavier_claim_stands_after_a_suspension_or_a_network_change`, `lighter_claim_from_before_a_restart_is_beaten_without_its_peer`, `claim_of_a_delisted_peer_stands_until_the_call_ends`, `polled_claim_stands_in_the_sync_that_it_starts`.

**Cost.** Not measured.
