# N2: damaged nodes could not repair each other

Found by a model that tested the node and wrote none of it.

**Symptom.** Nodes that each had a different lost segment or flipped bit stayed unready. Case: `damaged_nodes_cannot_repair_each_other`, also with `--bit-flips`.

**Cause.** A node that cannot prove its tip announces a lower one. It answered peers from that shorter chain, and repairs skipped it.
A repair also requested the whole segment, so one unreadable block at the source failed it.

**Fix.** Peers are answered from the stored chain. A repair asks any peer, for only the unreadable headers and bodies. It shortens a refused
request down to one header, and continues with the next peer. The messages are unchanged.

**Tests.** `nodes_that_each_lack_another_segment_repair_each_other` and
`nodes_with_different_damaged_records_and_payloads_in_one_batch_repair_each_other` failed before the fix.

**Limit.** A batch of headers names its parent, so a source must also be able to read the record before the requested one.
Two nodes that each need, within one segment, the header directly after the other's damaged record still need a third node or a backup.

**Cost.** A repair holds its segment's headers in memory, at most 12 MiB, and requests bodies from one peer at a time.
