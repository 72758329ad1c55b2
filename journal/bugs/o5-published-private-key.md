# O5: a private key was published as a peer

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `network-file` and `peer-list sign` wrote the contents of a key file into their public output. Case: `private_key_accepted_as_peer`.

**Cause.** A private key has 64 digits, like a public key without its signing key.

**Fix.** Such a key must be the canonical form of a point of prime order. New private keys have the top bit set, which X25519 ignores, so none passes.
One in 32 earlier private keys does. So a key of 64 digits must also be known as public: from the network file, the replaced list, another flag with all 128 digits,
or a key file or `*.pub` file in the working directory, its subdirectories or the directories of the arguments.

**Failed attempt.** Refusing only a key that equals a nearby key file. That published one whose file was elsewhere, and refused a public key in an owner-only file.

**Rejected.** A new format of key files would stop a downgraded node. A handshake with the node tells the two apart, but lists are signed offline.

**Tests.** `a_private_key_is_not_published_as_a_peer`, `an_earlier_private_key_that_is_also_a_valid_public_key_is_refused_without_its_file`,
`a_key_of_64_digits_is_accepted_if_the_network_file_or_the_last_list_has_it`. Three tests listed invented keys, and now list real ones. Two of them also write `*.pub` files.

**Cost.** A script that adds a remote node by 64 digits must give all 128. The seed of a new signing key has 255 random bits instead of 256.
