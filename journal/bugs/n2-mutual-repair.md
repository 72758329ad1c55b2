# N2: damaged nodes could not repair each other

Found by a model that tested the node and wrote none of it.

**Symptom.** Nodes that each had a different lost segment or flipped bit stayed unready. Case: `damaged_nodes_cannot_repair_each_other`, also with `--bit-flips`.

**Cause.** A node that cannot prove its tip announces a lower one. It answered peers from that shorter chain, and repairs skipped it.
A repair also requested the whole segment, so one unreadable block at the source failed it.

**Fix.** Peers are answered from the stored chain. A repair asks any peer, for only the unreadable headers and bodies. It shortens a refused
request down to one header, and continues with the next peer.

A batch of headers names its parent, so at first a source also had to read the record before the requested one, and adjacent damaged records still needed a third node.
A source now states a hash of zero for such a parent. Released nodes treat that as another chain.

**Tests.** `nodes_that_each_lack_another_segment_repair_each_other`, `nodes_with_different_damaged_records_and_payloads_in_one_batch_repair_each_other` and
`nodes_that_each_need_the_header_after_a_damaged_record_of_the_other_repair_each_other` failed before their fixes.

**Cost.** A repair holds its segment's headers in memory, at most 12 MiB, and requests bodies from one peer at a time.
