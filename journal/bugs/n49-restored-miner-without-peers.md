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

## Three more reversals

Found by a model that tested these fixes and wrote none of them. [The rules](../miner-evidence.md#a-directory-that-is-not-the-last-runs) give the options.

| symptom | cause | fix | test |
|---|---|---|---|
| After the loss of its whole disk, or a new installation, a miner obeyed its earlier `trusted_tip`. | The record of the loss was on the lost disk. | A value counts only if `last-start.json` shows that it was set after the first start with this directory. | `trusted_tip_counts_only_if_it_was_set_after_the_first_start_with_the_directory` |
| A lagging ready peer released a restored miner that knew no peers. | One peer's readiness replaced every voter. | That peer names the peers that it knows, and the miner needs all of them. | `miner_that_knows_no_peer_awaits_the_peers_of_a_ready_follower_that_lags` |
| A miner in an older copy of its directory voted for its tip. | Only `restore` marked a directory. | The record has a creation time, which a copy changes. | `miner_in_a_copy_of_its_directory_needs_every_voter` |

**Cost.** A lone miner on a new copy of an old history needs a reload or a second start for `trusted_tip`. A miner whose directory has moved to another file system counts as restored.

## Three faults of those fixes

Found by a model that tested them and wrote none of them.

| symptom | cause | fix | test |
|---|---|---|---|
| An older copy that `rsync` or `cp` put back went unnoticed, and a payment with 40 confirmations was reversed. | The record had the creation time of `chain.lock`, which those keep. | It has that of its own file, which each start replaces, and each minute with a new tip. | `earlier_copy_that_is_written_over_the_directory_is_marked` |
| After the removal of `chain.lock`, one dead node stopped the miner. | The same. | The same. | `renewed_record_new_mode_or_new_lock_file_is_no_copy` |
| A miner without its chain and `proof.cache` obeyed an earlier `trusted_tip`. | Only the cached proof's evidence discarded the value. | Each new marker does. | `miner_without_its_chain_and_cached_proof_ignores_its_trusted_tip` |

**Cost.** Two flushes in each minute with a new tip.

**Still open.** A new copy of the history, a snapshot of the block device, and a copy from the last minute of a run show nothing. Expected failure:
`miner_that_is_installed_again_from_the_history_awaits_the_peer_that_has_its_blocks`. A witness of 0.5.0 names no peer, and still releases a miner that knows none.

## Four more reversals

The first was found by reading the rules. Models that tested the tools and the clients' records, and wrote none of the node, found the others.

| symptom | cause | fix | test |
|---|---|---|---|
| A miner from the history took a lagging peer's 36 blocks, and then voted for them. | Only files showed that a directory was outdated. | A miner that downloads over k blocks and still has an old tip marks its directory. A smaller lag is normal beside another miner. | `miner_that_has_taken_over_k_old_blocks_from_a_peer_awaits_every_voter` |
| A miner that started in a copy of a backup reversed a payment with 34 confirmations. | The store removed the manifest, and nothing marked the directory. | The node marks it first. | `miner_that_starts_in_a_copied_backup_awaits_every_voter` |
| So did one whose directory was overwritten with a copy from 0.5.0. | That copy has no `last-start.json`, so the present one stayed. | The record has the tip's work, which the chain must reach. | `chain_with_less_work_than_the_record_is_marked` |
| A restored miner did not wait for a listed replica of a peer, or of itself. | It counted keys, and skipped its own. | It awaits each listed address. Those of its own key count if there are several, and it answers one of them itself. | `restored_miner_awaits_every_listed_replica` |

**Cost.** If two miners return from a long outage beside a dead node, and one lags by over k blocks, both can wait for the operator. A listed address that the miner cannot reach, as of another IP version,
delays it by 60 s, and a restored one until `trusted_tip`.

**Still open.** One answer stands for all machines behind a name. A plain copy of a directory of 0.5.0 in an empty one has the files of an upgrade.
