# N67: a repair that could not be written stopped the node

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** With a directory that was read-only for 5 s, a repair ended the node, although no block awaited a write and the manual promises a retry.

**Cause.** Only a full disk was exempt from the rule that a failed write fails the store. But no log names a replacement's file yet, so no error there leaves the chain's state unknown.

**Fix.** Each such error is `maintenance_failed`, and the job is repeated with a new file. A failed write of the log still stops the node.

**Test.** `failed_write_flush_or_rename_publishes_nothing_and_stops_the_store_unless_only_a_replacement_segment_failed`.

**Cost.** On a failing disk, a merge is tried again each second until a commit fails too.
