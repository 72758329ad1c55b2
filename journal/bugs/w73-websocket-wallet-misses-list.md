# W73: a WebSocket wallet got a new list late or never

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After most monitors were replaced, its first sync took 37 s. It never got a list that replaced all nodes.

**Cause.** It ignored the version in the entry's hello, because only relayed claims can show that a list is superseded, and then waited for those until its timeout.

**Fix.** Half a window after the draw, an unattested sync ends and fetches that list. The entry must deliver a version that most relayed claims do not exceed.
An entry that omits all claims can thus deliver a superseded list. It could before, with one peer of the old list, and nothing else is left once all old nodes are retired.

**Test.** `entry_delivers_a_list_that_has_replaced_the_monitors_or_all_nodes`.
