# O39: a repeated `restore` left the key to root

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** After an interruption, the repeated command succeeded, and the node could not read its key. Case: `repeated_restore_leaves_key_to_root`.

**Cause.** The file got its name first and its owner second, and the second run found the key in place.

**Fix.** The temporary file gets its owner before its name.

**Test.** As root, `a_key_file_has_its_owner_and_group_whenever_a_restore_is_killed`.

**Cost.** None.
