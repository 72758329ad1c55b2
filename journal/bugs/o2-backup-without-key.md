# O2: a backup without a usable key passed

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `verify-store` accepted a backup whose `node.key` was missing or empty, from which no node starts. Case: `backup_without_key_verifies`.

**Cause.** It read only the chain, and `find -exec cp \;` ignores a failed copy. The manual's commands also omitted the key of `deploy/node.toml`.

**Fix.** `verify-store` compares the key with `node.identity`, and has `--key-file`. A node records where its key is in `node.key-path`, so a missing
`node.key` is a defect exactly if the node used it. The manual's commands copy the key, and fail with any copy.

**Rejected.** Requiring a key in every directory would fail each node that sets `key_file`. A second line in `node.identity` would stop earlier releases.
So for a directory that only an earlier release has used, a missing key gives a line of output and status 0, unless `--key-file` is given.

**Tests.** `a_backup_with_a_missing_empty_or_wrong_key_has_a_defect`, `a_key_outside_the_data_directory_is_named_or_checked`.

**Cost.** One more file. A user who cannot read `node.key` gets a defect.
