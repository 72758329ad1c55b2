# N75: a backlog of POSTs stopped a node's blocks

Found by a model that tested the operator's tools and wrote none of the node. The pool's journal had caused it.

**Symptom.** With flushes of 20 ms and 150 POSTs a second for 30 s, a miner added 2 blocks in the 80 s from the tenth second on, and reported no problem.

**Cause.** Each request took a blocking thread to wait for its turn, and outlived its connection. Commits queued behind 512 of them.

**Fix.** A request waits for its turn without a thread, so a closed connection leaves no job.

**Test.** `cancelled_submissions_leave_no_job`.
