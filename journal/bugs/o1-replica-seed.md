# O1: a replica ignored its seed

Found by a model that tested the node and wrote none of it.

**Symptom.** A replica whose only seed had its key was ready on a stale chain, and 8 of 20 wallets verified that tip. Case: `replica_seed_ignored`.

**Cause.** The address book took every seed with the node's key for the node itself, and a node without seeds is ready alone.

**Fix.** If all seeds have the node's key, it dials them. A seed is the node itself if no replica has answered there, and it resolves only to the listening socket, the
advertised one, or one that returned the process's random marker. Such a seed is dialed again every 30 s, because a name or a load balancer can lead
to several machines. A node that has other seeds is unchanged: it already needs a peer's confirmation.

A model then found two gaps. Two replicas that were connected never dialed their primary again, because a key had one outbound connection. Now each address with the node's key
has its own, and a name is dialed again at each rotation. A name with the node's and the primary's address counted as the node itself after one failed dial. Now only
addresses of the other IP version may fail, and only until a replica has answered. Test: `replica_follows_a_primary_beside_a_stale_replica`.

**Failed attempt.** The first fix dialed such seeds on every node. It was undone because a single node that could not reach its own listed address never became ready.
Without `advertise` that is unavoidable: the node has the same files, settings and dial results as a restored backup that is cut off from its primary.

**Tests.** `replica_catches_up_with_a_seed_that_has_its_key` and `unreachable_seed_with_the_own_key_prevents_readiness_unless_it_is_advertised` failed before the fix.
`node_whose_only_seed_is_its_own_host_name_is_ready_without_peers` and `name_is_local_only_if_its_other_address_cannot_be_a_replica` test the marker.
The tests of released files move a node off its listed port, so they now pass `--advertise`.

**Cost.** A single node that can neither reach its listed address nor advertises it reports `no_peers`, and logs the remedy. With `advertise`, if its packets to that address are dropped,
it is ready after the dial's timeout of 5 s. Two replicas that have no other seed need each other, like any network of two nodes.
