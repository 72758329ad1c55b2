# N62: a repair during a catch-up exceeded the stated memory

Found by a model that tested the node and wrote none of it.

**Symptom.** With four damaged segments and full blocks to download, a node took up to 364 MB against the stated 300. Case: `repair_during_catch_up_exceeds_memory`.

**Cause.** A segment has its records before its transactions, so a writer holds up to 64 MiB of those in memory. Two repairs and a catch-up ran at once.

**Fix.** A repair ends a segment at 16 MiB. That limit for all segments would quadruple the mapped files, and a temporary file would double the writes and the space that a repair needs.

The case's eight trials now peak at 217 to 279 MB.

**Test.** `repair_writes_segments_of_at_most_16_mib_of_transactions`.

**Cost.** A repaired segment becomes up to four, until a merge joins them. The format is unchanged.
