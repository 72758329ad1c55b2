# N74: concurrent forks exceeded the stated memory

Found by a model that tested the operator's tools and wrote none of the node.

**Symptom.** With 1, 3, 5 and 7 heavier forks of full blocks, a node took 83, 242, 377 and 495 MB, against the stated 300.

**Cause.** Each staged fork held up to 64 MiB of transactions for its next segment. The fix of [N62](n62-repair-memory.md) had limited only repairs.

**Fix.** The store counts the bytes of all writers. While they reach 64 MiB, a branch ends its segment at 4 MiB.

With 7 forks it now takes 138 MB, in one run.

**Tests.** `concurrent_branches_share_the_memory_of_one_segment`. `repair_catch_up_and_deep_reorg_together_stay_within_the_stated_limits` checks memory, descriptors and peers of a process with one fork. One run on one core peaked at 170 MB, 56 descriptors and 8 peers.

**The descriptors.** The stated 17,408 omitted the relay's 2,048 sockets, and left 14,336 connections instead of 16,384. The figure is now 19,456: `stated_descriptors_suffice_for_all_connections`.
