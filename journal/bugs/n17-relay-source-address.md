# N17: relays stayed broken after the host's address changed

A model that tested the node and wrote none of it changed the local address of four nodes. Their relays reached no peer until a restart.

**Cause.** A relay asks each machine through a connected UDP socket, which keeps the source address of its `connect`. Send errors were
ignored, and a name lookup kept the socket of an unchanged target.

**Fix.** A send error other than a refusal replaces the socket. A send from a stale address need not fail, for example while the host
still has that address. So after two consecutive timeouts, each request also connects a new socket, and adopts it if its source address differs.

**Cost.** The failed datagram is lost, as are replies to the old socket. A request to a silent machine costs one temporary socket.

**Tests.** Case `relay_after_address_change`; `a_send_error_replaces_the_socket`; `timeouts_replace_only_a_socket_with_a_stale_source_address`.
