# O3: a restored node forgot the publisher's rotation

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** It accepted a list of the retired key, or did not start with its old `peer_list`. Case: `restore_forgets_key_rotation`.

**Cause.** The rotation is saved only in `peer-list.toml`, which the manual's backup omitted.

**Fix.** The node saves the list as `node.peer-list` too, which existing backup scripts copy as `node.*`. It loads the later copy and rewrites the other,
which also migrates a directory of an earlier release. `verify-store` checks both.

**Rejected.** Changing only the manual leaves existing scripts wrong. Renaming the file would make a downgraded node forget the rotation.
A backup from before a rotation cannot know of it; the manual says so.

**Test.** `a_restored_node_keeps_the_rotation_of_the_publisher`.

**Cost.** A second flushed write for each new list.
