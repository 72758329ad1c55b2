# N49 (K1): a restored miner reversed a stable payment

Found by a model that tested storage and restores and wrote none of them.

**Symptom.** A miner was restored without its last 36 blocks, 20 hours after them. If it knew no peer and none reached it in 4 s, it filled the gap and outmined those blocks.
If it knew two unreachable peers, two new nodes released it after 60 s. Cases: `restored_miner_without_peers_reverses_payment`, `two_new_nodes_release_restored_miner`.

**Cause.** With no known peer, "all known peers have answered" held at once. And any two ready peers replaced the remembered ones, although their readiness rested on the miner's own tip.

**Fix.** [The rules](../miner-evidence.md) count only evidence that cannot come from the miner. Without known peers it waits for `trusted_tip`, or for the blocks of a peer that was ready without it. Strangers replace no remembered peer, and a miner
remembers no new peer before it has been ready. `restore` leaves the file `node.restored`, with which a miner needs every voter.

**Tests.** `miner_that_knows_no_peer_awaits_the_operator_although_new_nodes_follow_it_and_it_restarts`, `ready_peers_replace_the_majority_unless_the_node_is_a_miner`, `restored_miner_needs_every_voter`.

**Cost.** A miner without peers needs `trusted_tip` whenever it starts or resumes with a tip that is over 10 block intervals old, also on a generated history. So does a restored miner if one voter is dead and no other miner runs.
