# O51: an edit of the list dropped the network file's monitors

Found by a model that tested the fix of [T70](t70-replayed-list-removes-monitors.md) and wrote none of it.

**Symptom.** After `network-file --peer-list --monitor`, the next `peer-list sign --add` printed only the new peer, and its list removed every wallet's monitors.

**Cause.** The commands had their own rule for the roles that apply with a list. `network-file --peer-list` and `peer-list check` used it too.

**Fix.** They use `NetworkFile::select_roles`, as wallets and nodes do. Without a `minimum_list_version`, nothing says whether the list or the file is newer, and the list's roles still apply.
A first attempt used the wallets' rule there too, and so undid a deliberate `--remove` of the only entry.

**Test.** `monitors_that_the_network_file_has_added_to_the_last_list_outlast_the_next_release_and_edit`.

**Cost.** None.
