# W41: a restore silently dropped the repeat of a withdrawn send

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A send was withdrawn, backed up and repeated. After the restore it was not resent, and no call gave `state_recovery`. Case: `restore_drops_repeated_send`.

**Cause.** A repeat reuses its entry, so the lock file's last id showed no later send.

**Fix.** A withdrawal that the copy has and the lock file lacks shows one too.

**Test.** `restore_that_loses_the_repeat_of_a_withdrawn_send_is_reported`.

**Cost.** None.
