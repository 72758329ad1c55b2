# O7: replaced keys left no seed

Found by a model that tested the operator's procedures and wrote none of them.

**Symptom.** After both nodes of a network had new keys, a reboot of 20 s parted them for good. Case: `replaced_keys_leave_no_seed`.

**Cause.** The procedure changes the signed list and not the seeds. The nodes knew each other only as discovered addresses, which a restart or 8 failures remove.

**Fix.** While every seed fails, the listed peers return to the address book every 2 s. They do not become seeds, so the publisher has no vote on a node's readiness or clock.
The procedure now also updates the network file.

**Test.** `node_whose_seeds_are_gone_dials_the_listed_peers`.

**Cost.** Two nodes without seeds confirm each other only after 60 s.
