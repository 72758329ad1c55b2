# O19: a replica took its load balancer for itself

Found by a model that tested the node and wrote none of it.

**Symptom.** A restored replica's only seed was a load balancer, which sent its first dials back to it. It was ready 789 blocks behind its primary.

**Cause.** One returned [marker](o1-replica-seed.md) made the seed local.

**Fix.** That needs 16 markers. A random choice between two machines returns so many in one of 65,536 starts.
Another model found that one failed dial still sufficed. Failures now count only at an advertised address that has never answered, and three are needed.

A load balancer that always selects the dialing machine looks exactly like a single node's port forwarding, so only the operator can tell.
With anycast or direct server return, each replica even listens on the shared address. The kernel delivers each dial locally, and no replica can dial in, so the node has exactly the inputs of a single node.
A seed now counts as the node itself only with `no_replicas`, or if it is a loopback socket on which the node listens.

**Failed attempts.** To spare single nodes that setting, earlier fixes accepted an address that `bind` accepts, and then one on a link's own interface. Models that tested them defeated them with `ip_nonlocal_bind`, with a link that had no address yet
(`anycast_replica_starts_before_link`) or did not exist yet, and with the shared address on the link itself.

**Tests.** `an_own_seed_needs_no_replicas_unless_it_has_a_loopback_address` covers the last three. It replaces an expected failure that used a loopback address, which no machines can share.
`replica_stays_unready_for_as_long_as_a_load_balancer_selects_itself`, `only_a_listening_socket_is_local_unless_replicas_are_ruled_out`,
`replica_finds_its_primary_although_a_load_balancer_first_selects_itself`, `one_failed_dial_does_not_make_a_load_balancer_local`.

**Cost.** Every single node whose only seed is its own public address must set `no_replicas` when it upgrades. Until then it reports `no_peers`, and logs that remedy.
A single node that dials itself is ready about 1 s later. One whose packets to its advertised address are dropped is ready after 15 s instead of 5 s.
