# O20: a retired replica kept its primary unready

Found by a model that tested the node and wrote none of it.

**Symptom.** Two machines had one name as their only seed. After one was removed from the name and stopped, the other reported `no_peers` until a restart.

**Cause.** The node never forgot that a replica had answered at that seed.

**Fix.** The first lookup after a reload removes the replicas that the name no longer has. Other lookups do not, because a name server may omit an unreachable primary.

**Test.** `reload_retires_a_replica_only_once_the_name_lacks_it`.

**Cost.** None.
