# O49: a key file with a flipped bit passed every check

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** After a flip of one of the five bits that X25519 ignores, the node signed with an unlisted key and gave no warning. `backup`, `verify-store` and `restore --key-file` accepted the file.

**Cause.** The signing key depends on all 256 bits, and the directory recorded only the X25519 key.

**Fix.** `node.public-keys` records both, and every comparison uses both. Earlier releases could not parse a longer `node.identity`. A record whose first half is outdated, as after a downgrade, is ignored.

**Test.** `a_flipped_bit_that_changes_only_the_signing_key_is_detected`.

**Cost.** One more small file. Damage from before this release's first start is not detected.
