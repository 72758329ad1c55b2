# O41: a failed start hid a changed key

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A start with a new key failed on a used port, and the next one reported no `identity_changed`. Case: `failed_start_hides_changed_key`.

**Cause.** The first start recorded the new key, and held the warning only in memory.

**Fix.** The warning is saved before the key is recorded, and removed once a start has succeeded. Recording the key later would let a backup of the running node find no key.

**Test.** `changed_key_is_announced_after_a_failed_start`.

**Cost.** One more small write when the key changes.
