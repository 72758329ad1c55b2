# A new wallet counted too few confirmations after a rise of the difficulty

Found by CI: `sync_and_confirm_explain_their_results` got 2,688 confirmations at a depth of 2,901.

**Symptom.** A devnet's history ends at the current time, so its hashes differ each second. Of 400 such histories of 3,000 blocks, 149 gave block 100 fewer confirmations than its depth,
1,848 at worst. At a475eb0, none did.

**Cause.** The fix of [C7d](c7d-cheap-deep-confirmations.md) counts beyond 1,152 at the highest difficulty of the proof, because an earlier sync may have lowered the reference.
It did so also for a wallet without an earlier sync. The generated hash rate grows fourfold, which put the limit close to the depth, and the shown work is random.

**Fix.** Without a stored reference, only the headers below the payment give that difficulty. A forger mines those above it himself. The failing test is unchanged.

**Tests.** `a_rise_above_the_payment_limits_the_count_only_with_a_stored_reference`, `a_new_client_counts_more_than_four_half_lives_at_the_highest_difficulty_below_the_payment`.
