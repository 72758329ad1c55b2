# N9: truncated and unreadable segments

Found by a model that tested the node and wrote none of it.

**Symptom.** A node never left an orphaned tip whose segment was truncated, and did not start if a segment or an index gave `EIO`.
Cases: `truncated_orphaned_segment_never_recovers` and `unreadable_file_prevents_start`.

**Cause.** The fork search chose a block whose record was readable, but not its history nodes. Any error of `open` ended the start.

**Fix.** In a damaged segment, a block counts as stored only if the state after it can be loaded. A file that cannot be opened counts as lost,
unless the process lacks a permission, memory or descriptors.

**Tests.** `orphaned_tip_is_replaced_after_a_truncation_in_history_nodes_or_in_its_record`, which failed before the fix, and
`segment_and_index_that_cannot_be_opened_count_as_lost`.
