# N1: a copied data directory was never flushed

Found by a model that tested the node and wrote none of it.

**Symptom.** A node installed with `cp -r` served its chain and mined on it. After a power loss its segments were empty. Case: `copied_segments_never_flushed`.

**Cause.** An open flushed only the new log, and the parent directories only if there was no log.

**Fix.** Every open flushes each regular file and the parent directories first. A segment whose flush fails counts as lost, and is repaired.

**Tests.** `copied_directory_survives_a_power_loss_once_opened_even_after_an_interrupted_open` and
`copied_segment_whose_flush_fails_is_not_served_until_it_is_rewritten` failed before the fix.

**Cost.** One flush per file at each start. The first start after a copy waits until the copy is on disk.
At 4 million blocks on 32 virtual cores, in three alternating runs of a475eb0 and 7f224cd, that start took 265 to 308 ms instead of 40 to 46. A restart took 41 to 43 ms, as before.
