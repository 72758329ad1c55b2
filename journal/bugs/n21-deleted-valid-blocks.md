# N21: a slow clock deleted valid blocks

Found by a model that checked clients' histories and wrote none of the node.

**Symptom.** Three seeds started with a clock 8 hours slow, and two of them lagged by two days. The third deleted 78 blocks, one of them with over 40 confirmations, and no node had them afterwards.
Case: `history-6`.

**Cause.** The lagging seeds deferred the blocks beyond their clock and became ready. The third took that as proof that its blocks came from a wrong clock, and removed them without a copy.

**Fix.** A seed whose tip is on the node's own chain is no evidence. That is not enough, because lagging seeds can mine, and the two situations are then identical.
So before it removes blocks, the node shares its chain into a `future-chain-*` directory. It restores that chain when the clock reaches its tip, and deletes the copy once the stored chain has as much work.

**Test.** `valid_blocks_outlast_a_slow_clock_on_the_node_and_all_its_seeds` failed without either half of the fix.

**Cost.** A node keeps a chain from a wrong clock, and stays unready, until its seeds mine on another, and while it cannot write the copy. The copy consists of hard links, and keeps merged segments on the disk.
While all clocks are slow and the seeds mine, the node still serves less work than it had.

## Three more ways to lose the kept blocks

Found by a model that tested that fix and wrote none of it. Case `kept_future_chain_not_restored` showed all three.

| symptom | cause | fix |
|---|---|---|
| After damage to an old segment, the chain was never restored. | The copy kept the damaged file, and the search for the fork took unreadable blocks for different ones. | The search descends from the tip and connects to the stored chain, so it needs no common block of the copy. If a kept block itself is damaged, those before it are restored. |
| With only its own clock corrected, a node neither restored nor named the chain. | The seeds had to confirm the clock. | The local clock decides, as for a peer's blocks. Until the chain is restored, an unready node names its work and stays unready. |
| A backup lacked the chain, and passed. | The manual omitted the directory. | It is copied, and `verify-store` reads it. An empty `node.future-chain-*` file, which the old commands copy too, shows its absence. |

**Tests.** The five `kept_chain` tests of `readiness.rs`, and `a_backup_without_a_chain_that_was_set_aside_has_a_defect`.

**Cost.** A backup with a kept chain has up to twice the size. Without free space for twice the kept blocks, the restoration waits with `disk_full`.
A node cannot tell its corrected clock from one that is wrong again, so a second jump ahead restores a rejected chain. Wallets that hear that node refuse until its clock is corrected.

## A second jump has no safe fix

Take a node whose clock is 8 hours fast, then right, then fast again, with correct seeds. Subtract 8 hours from every clock: it is now right, then slow like its seeds, then corrected.
The node's files, messages and clock readings are the same in both histories. In the second, the kept chain is the heaviest valid one and no other node has it, so a node that hid it would let wallets adopt less work.
`kept_chain_is_restored_while_the_clocks_of_the_seeds_are_still_slow` requires that restoration.

`second_clock_jump_restores_no_block_of_the_first` is the expected failure for the first history. It also checks that the node is unready meanwhile, and first vouches for the network's chain after the correction.

## Nor has serving less work under slow clocks (K15)

Take a node whose blocks are from a clock that was 8 hours fast, with correct seeds that mine another chain. Subtract 8 hours from every clock: its blocks are now valid, and all clocks are slow. The node again has the same inputs.
In the first history it must serve the seeds' chain, as `chain_from_a_wrong_clock_is_not_vouched_for_and_is_removed_once_the_seeds_reject_it` requires. Otherwise one wrong clock keeps it unready, and the wallets that hear it refuse, until the
clock reaches the blocks. The machine's uptime does not separate the two, because both have one step back by 8 hours.
`node_vouches_for_no_less_work_than_it_has_saved_while_all_clocks_are_slow` reproduces the second history, as an expected failure.

A wallet's clock is a third input, but decides nothing either. If the node named the kept chain with its timestamp, a wallet that ignored it as a future one would adopt less work whenever its own clock is slow too.
One that refused instead would do so until the clock reaches the blocks, which is the outage that the removal ends. The first would protect wallets with a correct clock, needs a new field in the claim, and was not built.
