# N5: stale nodes confirmed each other

Found by a model that tested the node and wrote none of it.

**Symptom.** Two nodes on a slow link were ready while behind. Case: `two_stale_nodes_ready_while_behind`.

**Cause.** A seed's claim expired during a slow download.

**Fix.** It lasts while new blocks of a heavier chain arrive.

**Test.** `stale_seed_does_not_confirm_a_node_during_a_slow_download`.

**Cost.** Not measured.
