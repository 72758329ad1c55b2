# O17: unfinished segments prevented a start on a full disk

A model that tested the node suspected it from the code, and the fixer's test showed it.

**Symptom.** A node whose unfinished segment had filled the disk failed each start, although that start would have removed the file. It has no case.

**Cause.** Unused files were removed only after the new log was written, because the old one may not be durable.

**Fix.** If that write finds the disk full, the directory is flushed, the segments that the log's checkpoint does not name are removed, and the write is repeated.

**Test.** `a_node_starts_on_a_disk_that_an_unfinished_segment_has_filled`, which needs user namespaces.

**Cost.** None on a disk with space.
