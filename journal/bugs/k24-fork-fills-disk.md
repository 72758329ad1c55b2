# K24: a heavier fork that did not fit stopped the node (partly fixed)

Found by a model that read the journal and wrote none of the node.

**Symptom.** The write of the fork's segments failed, and the node exited, at each start again. Wallets then heard nothing of the heavier chain from it.

**Cause.** Every failed write failed the store, although no log names a fork's unfinished files.

**No bound exists.** The heaviest chain must be stored whole, and a reorg may have any depth, so any limit below the disk refuses some valid heaviest chain.

**Fix.** A full disk fails only the fork. The node removes its files, reports `disk_full`, and downloads it again after 30 s. Its proof keeps the node unready, and is named to wallets.
Running on had been rejected, because repeated blocks let a miner resume after 5 minutes and [overtake the fork](n50-unready-miner-overtakes.md). So each such failure makes the blocks count as new.

**Tests.** `a_fork_that_does_not_fit_keeps_the_node_unready_and_is_adopted_once_space_is_free`, `fork_that_does_not_fit_on_the_disk_stops_a_miner_although_its_blocks_are_repeated`.

**Cost.** The repeated download, which fills the disk for a moment. Another write that fails in that moment still stops the node, as does a full disk during a write of the log or a plain extension.
