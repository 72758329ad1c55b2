# T4: an honest claim was overruled

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The fork won after the honest peer's link failed. Case: `heard_claim_overruled`.

**Cause.** Twelve supporters could overrule a stalled claim.

**Fix.** `supporter_count` defaults to never. The tests of the quorum, and the simulator, set it to 12.

**Test.** `no_number_of_peers_overrules_a_stalled_honest_claim`.

**Cost.** A sync that draws a staller refuses.
