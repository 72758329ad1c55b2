# O28: a peer's list could fail a node's start

Found by the case `restore_forgets_key_rotation`, which broke in some runs.

**Symptom.** A node whose `peer_list` had a retired key usually started, and sometimes exited.

**Cause.** It connected to peers before it read that file, so a peer's rotation could arrive first. It also served before it had saved a new key.

**Fix.** Both now precede all network traffic.

**Test.** `a_node_saves_its_configured_list_and_its_new_key_before_it_listens`.

**Cost.** A first start listens after those files' flushes.
