# O50: a restore from a running node's directory installed a corrupt store

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `restore` exited with 0, and the installed log named segments that it had not copied.

**Cause.** Without a manifest, nothing tied the copied log to the one that was verified.

**Fix.** The copy must have the digest that the log had before the verification. Segments never change.

**Test.** `a_restore_from_a_running_node_fails_or_installs_the_chain_that_it_has_verified`.

**Cost.** Such a restore fails if the node commits meanwhile. `backup` is the command for a running node.
