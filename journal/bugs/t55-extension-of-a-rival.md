# T55: a rival's extension blocked a sync

Found by a model that checked recorded calls and wrote none of the wallet.

**Symptom.** Honest nodes were on three branches, and a lighter one had two tips. The heaviest claim arrived last. 12 of 12 syncs refused at their deadline, and named a healthy peer.
Case: `rival_extension_blocks_sync`.

**Cause.** The plan drops the extensions of an audited tip from its ranking, also if that tip has become a rival. The winner was never audited against them.

**Fix.** A heavier tip with a proof is examined against them too.

**Test.** `a_late_heavier_branch_is_audited_against_the_extension_of_an_audited_rival`.

**Cost.** None in 6,000 simulated syncs.
