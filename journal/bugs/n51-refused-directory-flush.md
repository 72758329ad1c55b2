# N51, K14: a refused flush of the directory counted as done

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** With `EINVAL`, `EACCES` or `EPERM` from the directory's `fsync`, a miner served blocks, and after a power loss on ext4 without a journal `chain.log` was gone. Case: `refused_directory_flush_counts_as_saved`.

**Cause.** The store and the atomic writer ignored those errors, in order to run on file systems that lack the operation. The store also skipped an ancestor that it could not read.

**Fix.** After a refusal they flush the whole file system with `syncfs`, and fail if that is refused too. Failing at once, as 0.4.0 did, would have stopped the nodes and wallets that run on such file systems now.

**Test.** `nothing_counts_as_saved_if_neither_the_directory_nor_its_file_system_can_be_flushed`.

**Cost.** On such a file system, each new segment or saved file waits for other programs' writes too. Other Unix systems have no `syncfs`, so a refusal is an error there.
