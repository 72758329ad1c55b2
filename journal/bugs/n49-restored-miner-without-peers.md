# N49 (K1): a restored miner reversed a stable payment

Found by a model that tested storage and restores and wrote none of them.

**Symptom.** A miner was restored without its last 36 blocks, 20 hours after them. If it knew no peer and none reached it in 4 s, it filled the gap and outmined those blocks.
If it knew two unreachable peers, two new nodes released it after 60 s. Cases: `restored_miner_without_peers_reverses_payment`, `two_new_nodes_release_restored_miner`.

**Cause.** With no known peer, "all known peers have answered" held at once. And any two ready peers replaced the remembered ones, although their readiness rested on the miner's own tip.

**Fix.** [The rules](../miner-evidence.md) count only evidence that cannot come from the miner. Without known peers it waits for `trusted_tip`, or for the blocks of a peer that was ready without it. Strangers replace no remembered peer, and a miner
remembers no new peer before it has been ready. `restore` leaves the file `node.restored`, with which a miner needs every voter.

**Tests.** `miner_that_knows_no_peer_awaits_the_operator_although_new_nodes_follow_it_and_it_restarts`, `ready_peers_replace_the_majority_unless_the_node_is_a_miner`, `restored_miner_needs_every_voter`.

**Cost.** A miner without peers needs `trusted_tip` whenever it starts or resumes with a tip that is over 10 block intervals old, also on a generated history. So does a restored miner if one voter is dead and no other miner runs.

## Two faults of this fix

Found by a model that tested it and wrote none of it.

**An earlier `trusted_tip`.** It stayed in the configuration, and released the miner 5 s after the next restore of the same backup. A record of used values would be lost with the disk, so the node instead
ignores a value that is set at its first start after a restore, until it has been unset. A miner that is installed again from the history, with its old configuration, has the inputs of its first start, and still mines.
Test: `trusted_tip_from_before_a_restore_counts_only_once_it_is_set_again`.

**Wallets refused beside the waiting miner.** Without known peers it named the unheard tip for as long as it waited. It now stops once a ready peer has no more work, which is more than a node without peers needs if it does not mine.
Test: `miner_that_knows_no_peer_names_the_unheard_tip_only_until_a_ready_peer_shares_its_tip`.

**Still open.** A running miner without known peers also waits for `trusted_tip` after its clock has stepped ahead by over 10 block intervals. A virtual machine that is resumed from an old snapshot sees the same step
against its uptime, and must not mine.

**Open**, found by a model that tested these fixes and wrote none of them. The cases are in `cases/open`.

- A new, empty miner has the inputs of one that has lost its disk, so it waits for every listed peer (N68). 0.5.0 started it with most. The manual now puts the first miner on the machine that has the history.
- `trusted_tip` does not release a miner whose only running peer is a restored miner, and a corrected value needs a start or a reload without it (N68).
- After the loss of its whole disk, a miner obeys a stale `trusted_tip`. A lagging ready peer releases a restored miner that knows no peers. Both reversed a stable payment.
