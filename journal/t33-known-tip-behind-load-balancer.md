# T33: another machine's ready answer expired a known tip

Found by a model that tested the wallet and wrote none of it.

**Symptom.** One address balanced two machines of a key. One was catching up, and named the heavier tip. The next request reached the other, which was ready on an orphaned branch.
3 of 3 syncs adopted that branch. Case: `load_balancer_expires_known_tip`.

**Cause.** Any ready answer from the address expired its known tips.

**Fix.** Only a withdrawal does. A node that has named a tip, and becomes ready without it, states that work with its claims for 45 s.

**Rejected.** Never expiring a tip. The hostile seeds of a restarted node then caused 867 refusals in 28,127 syncs ([T7](t7-catching-up-peer.md)).

**Tests.** `another_machine_behind_the_same_address_does_not_expire_a_known_tip`, `ready_node_withdraws_the_tip_that_its_seed_has_not_served`,
`a_known_tip_expires_only_by_a_ready_answer_to_a_request_after_its_arrival`.

**Limit.** If the other machine withdraws a heavier false tip in the same 45 s, that expires the first one's too.
Expected failure: `a_heavier_withdrawal_of_another_machine_behind_the_same_address_does_not_expire_a_known_tip`.

**Cost.** In those 45 s the node signs each claim by itself. A ready node takes one more lock for each signature.

**A failed attempt.** A withdrawal counted only if that peer had named exactly the withdrawn work in this call. That passes the expected failure.
But a node withdraws the most work that it has named to any wallet. In `scenarios/hostile-peers.toml` with 60,000 blocks, 345 of about 28,000 syncs refused with `silent_higher_claim` instead of none.
It also fails if both machines have named the same false tip.

**Untried.** Each reply could identify its process, which takes the space of one of three known tips. The orphaned branch would still win whenever the first request reaches its machine.
