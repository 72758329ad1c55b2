# O5: a private key was published as a peer

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `network-file` and `peer-list sign` wrote the contents of a key file into their public output. Case: `private_key_accepted_as_peer`.

**Cause.** A private key has 64 digits, like a public key without its signing key.

**Fix.** Such a key must be the canonical form of a point of prime order. New private keys have the top bit set, which X25519 ignores, so none passes.
One in 32 earlier private keys does, so the commands also compare the key with the key files in the working directory, its subdirectories and the directories of their arguments.
A key file is named `*.key` or is readable only by its owner; any other file with 64 digits may hold a public key.
Such a key whose file is elsewhere is still accepted, since nothing tells it from a public key:
`an_earlier_private_key_that_is_also_a_valid_public_key_is_refused_without_its_file` is an expected failure.

**Found in the fix**, by a model that tested it and wrote none of it. Under umask 077, a public key in `node.pub` was refused. Files named `*.pub` are now skipped, and so is a key that a nearby key
file derives: `a_public_key_in_an_owner_only_file_is_accepted_if_its_extension_or_its_key_file_identifies_it`. A public key of 64 digits in any other owner-only file is still refused, and the error names the file.

**Rejected.** Refusing every key of 64 digits breaks released scripts. A new format of key files would stop a downgraded node.
Only a handshake with the node can tell the two apart, and lists are signed offline. `peer-list check` does that, and reports such a peer as `dead`.

**Tests.** `a_private_key_is_not_published_as_a_peer`, `an_earlier_private_key_is_refused_if_its_file_has_any_name_or_is_beside_an_argument`. Three tests listed invented keys, and now list real ones.

**Cost.** The seed of a new signing key has 255 random bits instead of 256.
