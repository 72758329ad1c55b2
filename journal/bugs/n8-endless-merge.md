# N8: a merge that never ended

Found by a model that tested the node and wrote none of it.

**Symptom.** After a burst of small transactions an idle node rewrote the same segments for ever, which also restarted the scrub. Case: `merge_loop_never_ends`.

**Cause.** The selection counted a transaction's index entry as 6.4 bytes, and the writer as 64. The writer split the run again.

**Fix.** The selection uses an upper bound on the writer's count, so each merge yields one segment.

**Test.** `every_merge_of_segments_with_small_transactions_lowers_the_segment_count` failed before the fix.
