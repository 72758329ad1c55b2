# T70: a replayed list removed a wallet's monitors

Found by a model that tested the wallet's tips and wrote none of it.

**Symptom.** A network file had monitors, added with `network-file --monitor`. Hostile peers served an earlier signed list without any. The wallet stored it,
lost the monitors' floor, and adopted the peers' lighter fork in the same call.

**Cause.** Any list at or above `minimum_list_version` replaced the network file's roles, although nothing showed that it was the newer of the two.

**Fix.** `NetworkFile::select_roles` decides for wallets and nodes alike. A list removes all monitors, or all entries, only if its version exceeds a
`minimum_list_version` other than 0. A list that cannot have the kept monitors, because it names one as a peer or lacks signing keys, is stored but not used.
`network-file` refuses to add the first monitors to a file with a `minimum_list_version` unless it gets the last list, because a later list without them may exist.

**Rejected.** Never removing the file's monitors would leave every shipped app unattested once they are retired. A date in the network file is a key that 0.5.0 refuses.

**Tests.** `only_a_list_newer_than_the_network_file_removes_its_monitors`, `list_from_before_a_peer_became_a_monitor_is_not_used`,
`first_monitors_of_a_released_network_file_need_the_last_list`.

**Cost.** An app whose network file has monitors and no `minimum_list_version` keeps them until a list names others.
