# N48 and K4: a node stayed ready on a lighter fork

N48 was found by a model that tested partitions, and K4 by one that read the journal. Neither wrote the node.

**Symptom.** A listed peer that could only connect inbound proved a heavier deep fork. The node stayed ready on its own for the whole download. Case: `inbound_proof_leaves_node_ready`.

**Cause.** A proof ended readiness only while an outbound listed peer claimed that work. An inbound peer has no key.

**Fix.** The condition is gone. Valid headers cost the same work whoever sends them. The node is now ready for 0.0 s of that download of 11.7 s.

**Tests.** `proof_of_an_inbound_peer_delays_a_start_and_ends_readiness`, `ready_node_becomes_unready_for_an_inbound_fork_that_has_stable_blocks_of_its_own`.

**Cost.** A stranger that has outmined the network and withholds its blocks makes nodes unready, as a listed peer already could.

## What remains of K4

| the node is ready on a lighter fork | why no rule can prevent it |
|---|---|
| until the heavier one is proved | Before the proof arrives, an honest claim and a false one are the same bytes. Believing it would let any peer keep every node unready. |
| after 3 minutes without a valid block of it | The only holder may be gone for good, or may never have had the bodies. Waiting would stop the network until it has mined that lead again. |
| if all its outbound peers lie, and no other peer connects | It has no input that an honest network would not give. |

`unproved_heavier_fork_ends_readiness` is the expected failure. Its inputs are those of `unproved_claim_costs_one_wait_although_it_rises_reconnects_or_new_blocks_arrive`, which requires the opposite.
