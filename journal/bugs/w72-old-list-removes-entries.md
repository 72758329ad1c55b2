# W72: a list of 0.4.0 removed a wallet's entries

Found by a model that tested the WebSocket entries and wrote none of it.

**Symptom.** The nodes served a list that release 0.4.0 had signed. An npm wallet verified once, stored the list, and never reached its `ws://` entry again.

**Cause.** Such a list states no roles. The node and the command took the network file's, each with its own code, and the wallet took none.

**Fix.** The wallet and the node use `NetworkFile::select_roles`, as for [T70](t70-replayed-list-removes-monitors.md). A wallet that has stored such a list gets its entries back.

**Test.** `list_of_release_0_4_keeps_the_entries_of_the_network_file`.

**Cost.** None.
