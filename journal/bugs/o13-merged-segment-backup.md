# O13: a backup did not repair a merged segment

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** With no peer that had the blocks, the manual said to copy the segment from a backup. After a merge the backup had no such file, and the node ignored the others. It has no case.

**Cause.** A local repair read only the file with the damaged segment's name. Each merge and repair changes that name.

**Fix.** It takes the blocks that it cannot read from any segment file that the log does not name, and validates them like a peer's.
Blocks that were still in the backup's log are not used: those need a full restore.

The manual's first command copied each differing file over the node's. A model flipped a bit in another segment of the backup, and the command destroyed the only intact copy.
The copies now get the prefix `backup-`, and replace nothing.

**Test.** `the_segments_of_a_backup_repair_a_segment_that_was_merged_since`, `a_prefixed_copy_repairs_the_segment_of_its_name`.

**Cost.** A directory listing for each failed local repair.
