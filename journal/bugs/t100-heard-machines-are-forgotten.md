# T100, T101: a call forgot a heavier machine that it had heard

Found by a model that recorded syncs in partitions and wrote none of the code.

**Symptom.** The lighter side was verified after a heavier machine had answered the call.

| id | trigger | lighter tips |
|---|---|---|
| T100 | A follower's poll reaches one of an entry's four machines. | 13 of 24 |
| T100 | A suspension restarts the sync, and a marked peer has three machines. | 23 of 69 |
| T100 | A new list restarts the sync, and the entry's name has two machines. | 15 of 62 |
| T101 | Without monitors, the hellos for the peers' list versions reach the heavier peer. | 28 of 81 |

**Cause.** T100: the next sync inherited a machine by its index, which each draw and each lookup renumbers. A sibling got the heavier tip, and answered with its own. T101: the list's update kept only the versions of its answers.

**Fix.** A sync inherits keys. Every machine of such a key gets its heaviest tip, and is asked unless the winner beats that. The machines that answer the list's update are inherited too.
Keeping the address was rejected: a proxy resolves names itself, so the client may not have one.

**Cost.** A restart whose inherited tip is not among the winner's last k blocks asks all machines of that key. Without UDP and monitors, a new list costs a claim from each peer that named its version.

**Limits.** A suspension during the list's update loses the answers of that update. A lookup keeps 8 addresses of a name, so the heard machine of a longer one can be missing:
another model saw 2 lighter tips in 25 syncs with 12 addresses. Keeping its address, as a ticket does, is untried.

**Tests.** `heavier_replica_is_asked_again_after_a_restart`, `heavier_peer_that_has_named_its_list_version_is_not_forgotten`.
