# T33: another machine's ready answer expired a known tip

Found by a model that tested the wallet and wrote none of it.

**Symptom.** One address balanced two machines of a key. One was catching up, and named the heavier tip. The next request reached the other, which was ready on an orphaned branch.
3 of 3 syncs adopted that branch. Case: `load_balancer_expires_known_tip`.

**Cause.** Any ready answer from the address expired its known tips.

**Fix.** Only a withdrawal does. A node that has named a tip, and becomes ready without it, states that work with its claims for 45 s.

**Rejected.** Never expiring a tip. The hostile seeds of a restarted node then caused 867 refusals in 28,127 syncs ([T7](t7-catching-up-peer.md)).

**Tests.** `another_machine_behind_the_same_address_does_not_expire_a_known_tip`, `ready_node_withdraws_the_tip_that_its_seed_has_not_served`,
`a_known_tip_expires_only_by_a_ready_answer_to_a_request_after_its_arrival`.

**Cost.** A ready node takes two more locks for each batch of signatures.

## Withdrawals of another machine

**Symptom.** If the other machine withdrew a heavier false tip in the same 45 s, that expired the first one's too.

**A failed attempt.** A withdrawal counted only if that peer had named exactly the withdrawn work in this call.
But a node withdraws the most work that it has named to any wallet. In `scenarios/hostile-peers.toml` with 60,000 blocks, 345 of about 28,000 syncs refused with `silent_higher_claim` instead of none.
It also fails if both machines have named the same false tip.

**Fix.** Each list of known tips ends with a random id of the node's process. A withdrawal expires only the tips that came with the same id.

**Tests.** `a_heavier_withdrawal_of_another_machine_behind_the_same_address_does_not_expire_a_known_tip`, which was an expected failure, and `only_the_process_that_named_a_known_tip_withdraws_it`.

**Cost.** The id takes 23 bytes, which a claim of usual size leaves free. If a node names a false tip and restarts, the running calls that heard it refuse.

**Limit.** A wallet cannot tell the machines behind one address apart before it asks. If its first request reaches the one on an orphaned branch, it does not hear the other.
