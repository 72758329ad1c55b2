# N22: sites with a replica of each key never rejoined

Found by a model that tested the node and wrote none of it.

**Symptom.** Four keys each had a machine at two sites. 120 s after a partition of 25 s, one site was 260 blocks behind, and all its nodes were ready.
A node that had connected to a drained machine stayed unready beside a ready machine of that key.

**Cause.** A key gets one outbound connection. Once every key was connected, the node dialed nothing.

**Fix.** Every 5 to 15 s, a node dials another seed address, or the name, of a connected key. The new connection replaces the old one only if its `Hello` has more work, or equal work and a better status.
Replacing it always would move a node to a stale replica half of the time.
Another model found that the first version preferred a machine with heavier future blocks, and then stayed behind. Such a tip now ranks last:
`node_prefers_a_healthy_machine_to_one_of_the_same_key_with_future_blocks`.

**Tests.** `node_changes_to_the_machine_of_a_connected_key_that_has_more_work_and_stays`, `node_changes_from_a_drained_machine_to_a_ready_one_of_the_same_key`.

**Cost.** One handshake every 10 s on a node whose seeds have names or several addresses.
