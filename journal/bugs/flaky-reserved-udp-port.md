# Another socket took a node's reserved UDP port

Found by a model that repeated the tests and wrote none of the code.

**Symptom.** `burst_on_a_slow_link_overlaps_the_reorg` failed once in about 2,400 runs of the command tests: a node exited with "UDP: Address already in use".
Every devnet and scenario could fail so, at a start or a restart.

**Cause.** A reservation held an ephemeral port with a UDP socket on 127.0.0.2. The kernel still gave that port to sockets that bound `127.0.0.1:0`.
With 100 reservations, 28 of 10,000 such sockets got one.

**Fix.** Reserved ports are between 20,000 and 32,767, below the default ephemeral range. The relay's restart test reserves its port too.

**Tests.** `no_ephemeral_socket_on_loopback_gets_a_reserved_port`, `a_reserved_port_admits_a_node_and_no_second_reservation`.

**The same in the node's tests.** Those that restart a peer used an ephemeral port on an address of their own, which a wildcard socket took in 4 of 12 runs beside the command tests. They reserve it now.
So does `every_request_beyond_the_queue_timeout_is_shed`, which once counted 111 connections too many, probably of nodes that still dialled its ephemeral port.

**Limit.** The race remains on a machine whose `ip_local_port_range` includes those ports.
