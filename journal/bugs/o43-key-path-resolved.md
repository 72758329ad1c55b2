# O43: `backup` failed after an update of the key's secret

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** Kubernetes replaced the secret's version, with the same key, and `backup` no longer found the key. Case: `backup_fails_after_secret_update`.

**Cause.** The node recorded its key's path with the links resolved, which named the deleted version.

**Fix.** It records the absolute path as it was given.

**Test.** `a_backup_finds_a_key_whose_link_has_got_another_target`.

**Cost.** None.
