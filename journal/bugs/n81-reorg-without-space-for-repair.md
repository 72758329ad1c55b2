# N81: a reorg overtakes a repair that has no disk space

Found by a model that tested the miner and wrote none of the node.

**Symptom.** The trigger of [N76](n76-reorg-overtakes-repair.md), with 20 MiB free beside a segment of 24 MiB, loses 1,500 of 1,500 transactions.

**Cause.** The commit ignores every error of the local repair.

**Not fixed.** The repair checks the space before it reads the segment. So failing the commit would also keep a node with a destroyed segment on the lighter chain. Reading the file without a copy was not tried.

**Expected failure.** `cases/open/n81_reorg_without_space_for_repair.py`.
