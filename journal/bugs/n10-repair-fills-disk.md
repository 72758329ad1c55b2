# N10: a repair source filled the disk

Found by a model that tested the node and wrote none of it.

**Symptom.** An inbound peer made the repair of a 1.2 MB segment write 1 GB. Case: `repair_source_fills_disk`.

**Cause.** Blocks were written before their chain was compared with the segment's last hash.

**Fix.** A repair authenticates all headers before it requests a body or writes.

**Test.** `repair_requests_no_body_of_another_chain` failed before the fix.

**The same mistake elsewhere.** Each of the 8 outbound peers could stage a heavier fork of any size. Now the forks besides the largest may take no more space than remains free,
and beyond that the slowest is cancelled. A fixed limit would let a fast hostile peer cancel the honest download on any disk. Test: `further_branches_take_no_more_space_than_remains_free`.

**Limit.** One heavier fork has no bound but the disk, because a reorg may have any depth.
