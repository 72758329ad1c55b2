# C7d: confirmations beyond 1,152 were cheap to forge

Found by a model that compared the documents with the project's goals, and wrote none of the code.

**Symptom.** Over two syncs without an honest peer, the work of 1,100 blocks bought 3,800 confirmations. The promise allows 2,200.

**Cause.** The reference difficulty falls linearly with the shown work, so 576 blocks lower it to any value.

**Fix.** A count above four half-lives must also hold at the highest difficulty among the proof's headers, which does not decay. Up to that count, lowering the reference costs enough.

**Tests.** `confirmations_beyond_four_half_lives_are_not_counted_at_a_lowered_reference_difficulty`, `more_than_four_half_lives_of_confirmations_are_counted_at_the_highest_difficulty`.

**Cost.** After an honest fall of the difficulty by more than half, a count pauses at 1,152, and then grows more slowly than the depth. An honest rise above the payment [also limits a returning wallet's count](flaky-deep-confirmation-count.md). Each count computes one more score.

## Why the count cannot be exact

After an honest fall of the difficulty, the proof has the same headers as the forgery above, whose late timestamps lower the difficulty in the same way. A wallet that may have reached no honest peer cannot
tell them apart. Any rule that gives the honest chain its depth gives the forger 3,800 confirmations for 1,100 blocks, which breaks the promised cost of a forgery. So the count stays a lower bound, above 1,152.

It falls between calls because it comes from the sampled superblocks of each new proof. Remembering the highest count would need an entry in the state for every payment that `confirm` was ever asked about, and was not built.
Expected failure: `the_count_of_a_deep_payment_is_its_depth_after_a_fall_of_the_difficulty`.
