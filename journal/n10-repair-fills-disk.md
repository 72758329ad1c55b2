# N10: a repair source filled the disk

Found by a model that tested the node and wrote none of it.

**Symptom.** An inbound peer made the repair of a 1.2 MB segment write 1 GB. Case: `repair_source_fills_disk`.

**Cause.** Blocks were written before their chain was compared with the segment's last hash.

**Fix.** A repair authenticates all headers before it requests a body or writes.

**Test.** `repair_requests_no_body_of_another_chain` failed before the fix.

**Not changed.** The staging of an outbound peer's heavier fork has no limit in bytes.
