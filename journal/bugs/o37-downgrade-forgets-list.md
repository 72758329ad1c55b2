# O37: a downgraded node forgot its signed list

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** After the manual's downgrade the node had no list, and adopted one that a retired key had signed. Case: `downgrade_forgets_signed_list`.

**Cause.** `restore` keeps the newer list. Both of its copies had roles, which release 0.4.0 cannot parse.

**Fix.** `node.peer-list` is saved without the roles, by the node and by `restore`. That form has the same version, signatures and rotations. Restoring the backup's older list instead would forget a later rotation.

**Test.** `a_node_and_a_restore_leave_a_copy_of_the_newest_list_without_its_roles`.

**Cost.** A node that loses `peer-list.toml` fetches the roles from its peers again, as after an upgrade from 0.4.0.
