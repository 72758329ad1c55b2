# L5: no sync on a network without UDP and IPv6

Found by a model that tested the wallet and wrote none of it. Case: `dead_ipv6_without_udp_never_syncs`.

**Symptom.** With dual-stack names, 8 of 8 syncs gave `no_verifiable_proof` after 45 s, without one connect over IPv4.

**Cause.** Before any answer a sync makes three connects, and chose the oldest requests. Those are all for the first address of a name.

**Fix.** Until a peer answers, connects alternate between even and odd addresses, and the other family gets one at the end of the same backoff. That costs at most one more connect.

**Test.** `a_link_without_udp_and_one_address_family_syncs`.
