# N58 (K20): one dead or delisted node held a miner

Found by a model that tested the node and wrote none of it.

**Symptom.** With an old tip and three listed nodes, one dead node stopped the miner for ever. A delisted peer delayed it by 60 s. Cases: `one_dead_node_of_three_stops_miner`, `miner_awaits_delisted_peer`.

**Cause.** A miner had no vote, because its disk might be an old one, and it awaited each remembered peer like a listed one.

**Fix.** A listed miner counts itself, unless `restore` has marked its directory. Once all voters are heard, the other known peers get one pass of polls. [The rules](../miner-evidence.md) give the reasons.
The miner of the first case now starts after 64 s, and that of the second after 4 s.

**Tests.** `one_dead_listed_node_of_three_stops_only_a_restored_miner`, `remembered_peers_and_other_seeds_neither_vote_nor_block_beside_a_list`.

**Cost.** A miner whose disk is replaced by an older copy without `restore` votes for its old tip. It can replace newer blocks if, with it, most listed nodes lack them and the others stay unreachable for 60 s.

## A miner that has lost its chain

A model that tested this fix and wrote none of it deleted a miner's log and segments, as the manual advises. The miner took a lagging peer's tip, voted for it, and reversed a stable payment.
A start now writes `node.restored` if the cached proof has more work than the store, or if a miner has no blocks. So a new network's miner that starts at genesis also needs every voter, or `trusted_tip`.
Test: `miner_that_has_lost_its_chain_does_not_vote_for_the_tip_of_a_lagging_peer`.

## A restored miner's vote

The same model restored one of two miners. It waited, but its answer and the other, lagging miner's own vote were a majority of three. A restored miner now announces that it is behind until it has reached every voter.
A restored node that does not mine still votes, like any lagging one. Test: `restored_miner_votes_for_its_tip_only_once_it_has_reached_every_voter`.
