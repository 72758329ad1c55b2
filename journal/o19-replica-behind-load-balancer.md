# O19: a replica took its load balancer for itself

Found by a model that tested the node and wrote none of it.

**Symptom.** A restored replica's only seed was a load balancer, which sent its first dials back to it. It was ready 789 blocks behind its primary.

**Cause.** One returned [marker](o1-replica-seed.md) made the seed local.

**Fix.** That needs 16 markers. A random choice between two machines returns so many in one of 65,536 starts.
Another model found that one failed dial still sufficed. Failures now count only at an advertised address that has never answered, and three are needed.

A load balancer that always selects the dialing machine looks exactly like a single node's port forwarding, so only the operator can tell.
A seed now counts as the node itself only with `no_replicas`, or if the node listens on that socket.
Its address must be an interface's. A tester found that a successful `bind`, the first test for that, accepts every address with `ip_nonlocal_bind`.

With anycast or direct server return, each replica listens on the shared address. A first version required `no_replicas` for every address, which made every single node unready after its upgrade.
But a shared address must not answer ARP, so it is usually on a loopback or dummy interface. On a machine that also has a link, such an address now needs `no_replicas`.
A tester started the replica before its link had an address (`anycast_replica_starts_before_link`), so a link without one counts too. A link that is created later does not.

**No fix exists** for a shared address on the link's own interface. The kernel delivers each dial locally, and no replica can dial in, so the node has exactly the inputs of a single node, which must become ready.
`replica_that_listens_on_a_shared_address_keeps_it_as_a_seed` is an expected failure.

**Tests.** `an_own_seed_on_the_loopback_interface_of_a_connected_machine_needs_no_replicas`, `replica_stays_unready_for_as_long_as_a_load_balancer_selects_itself`, `only_a_listening_socket_is_local_unless_replicas_are_ruled_out`,
`replica_finds_its_primary_although_a_load_balancer_first_selects_itself`, `one_failed_dial_does_not_make_a_load_balancer_local`.

**Cost.** A single node behind NAT or a proxy, or with its public address on a loopback or dummy interface, must set `no_replicas` when it upgrades. Until then it reports `no_peers`, and logs that remedy.
A single node that dials itself is ready about 1 s later. One whose packets to its advertised address are dropped is ready after 15 s instead of 5 s.
