# K24: one heavier fork has no bound but the disk

Found by a model that read the journal and wrote none of the node. Examined by reading, and not changed.

A node writes a fork's blocks only after its headers have shown more work than the stored chain. If they do not fit, the write fails and the node stops. It loses no saved block, and its next start removes the staged files.

**No bound exists.** The heaviest chain must be stored whole, and a reorg may have any depth, so any limit below the disk refuses some valid heaviest chain. Whoever can mine such a fork can fill the disk with a plain extension too.

**Discarding the fork and running on was rejected.** The node would download it again without end. Only repeated blocks would arrive, so after 5 minutes its miner would extend the lighter chain, and could
[reverse the fork's stable payments](n50-unready-miner-overtakes.md). A node that cannot store the heaviest chain is safer stopped.
