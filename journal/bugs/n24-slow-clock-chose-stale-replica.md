# N24: a node with a slow clock changed to a stale replica

Suspected by a model that read the fix of [N22](n22-replicas-at-two-sites.md), and reproduced by the model that fixed it.

**Symptom.** A node and a stale replica of its seed had clocks 8 hours slow. The node left the seed's current machine for that replica, and its `clock_skew` ended.

**Cause.** A probe ranked a future tip last, by the local clock alone. A replica's confirmation of the clock also counted for an hour after the node had left it.

**Fix.** A future tip ranks last only if its machine does not vouch for it, and the connected machine's clock agrees with the node's. A change of machine discards the confirmation.

**Test.** `node_with_a_slow_clock_prefers_the_current_machine_to_a_stale_one_with_the_same_clock`.

**Cost.** A node prefers a ready machine with a fast clock and a heavier chain to a correct one of the same key. If that key is its only seed, it reports `clock_skew`.
