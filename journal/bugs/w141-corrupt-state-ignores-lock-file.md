# W141: a corrupt state of 0.4.0 lost the withdrawals in its lock file

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After a flipped bit in a state of 0.4.0, the repeat of a withdrawn send was transmitted. After a deletion it was not.

**Cause.** The lock file counted only for a missing state, or an earlier one of format 4.

**Fix.** A state without a valid checksum counts as missing. [W97](w97-lock-file-revives-withdrawal.md)'s open case thus follows a corruption too.

**Test.** `lock_file_of_version_4_keeps_the_withdrawal_of_a_corrupt_state`.
