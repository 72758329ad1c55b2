# O5: a private key was published as a peer

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `network-file` and `peer-list sign` wrote the contents of a key file into their public output. Case: `private_key_accepted_as_peer`.

**Cause.** A private key has 64 digits, like a public key without its signing key.

**Fix.** Such a key must be the canonical form of a point of prime order. New private keys have the top bit set, which X25519 ignores, so none passes.
One in 32 earlier private keys does, so the commands also compare the key with `*.key` and `*/*.key` in the working directory.
Such a key whose file is elsewhere is still accepted, since nothing tells it from a public key:
`an_earlier_private_key_that_is_also_a_valid_public_key_is_refused_without_its_file` is an expected failure.

**Rejected.** Refusing every key of 64 digits breaks released scripts. A new format of key files would stop a downgraded node.

**Test.** `a_private_key_is_not_published_as_a_peer`. Three tests listed invented keys, and now list real ones.

**Cost.** The seed of a new signing key has 255 random bits instead of 256.
