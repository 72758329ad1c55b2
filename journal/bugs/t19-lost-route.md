# T19: a lost route or a lack of ports still timed a peer out

Found by a model that tested the fix of T3 and wrote none of it.

**Symptom.** The phone lost its route after the near peers had answered, and adopted their fork in 11 of 12 syncs. With five free ports behind a proxy, 3 of 7 did.

**Cause.** Routes were consulted only when a connection failed, and a pending connect gets no error. They were not consulted behind a proxy. One address with a
route, such as a hostile name's loopback address, hid the outage. One failed `sendto` ended a request's datagrams. `EADDRNOTAVAIL` counted as an unreachable peer.

**Fix.** A session records which addresses have had a route, and checks its open connections before it reads its sockets, at most every 100 ms. A machine without a route
while any earlier route is gone is a local failure, for connections and datagrams. Behind a proxy, all earlier routes must be gone. `EADDRNOTAVAIL` is exhaustion if the device has a source address.

**Tests.** `a_lost_route_is_a_local_failure_of_a_pending_connect_and_of_a_datagram`, `a_remaining_route_does_not_hide_a_lost_one`, `a_connect_without_a_free_port_is_resource_exhaustion`.

**Limit.** An outage after the first answer that keeps the routes and drops the packets is [T43](t43-own-requests-fill-the-uplink.md).

**Cost.** A sync that loses a route for good, and is not told of the network change, refuses at its deadline.

## Second round

Found by a model that tested this fix and wrote none of it. Both adopted the fork in 3 of 3 syncs.

| Symptom | Cause | Fix |
|---|---|---|
| A wallet resumed 0.5 s before its route, with the honest claim in a socket. | The route check dropped the socket unread. | The check marks the connection. The next pass reads it until it is empty, and then fails it. |
| The phone's address changed during the honest connect, with no gap. | The check asked only whether a new socket has a route. | A connection records the local address of each of its routes. A change is a local failure. |

The marking pass cannot fail the connection itself: after a suspension, the runtime may not have seen yet that the socket is readable.

**Tests.** `a_connection_is_read_before_its_lost_route_fails_it`, `a_changed_source_address_is_a_local_failure_of_a_pending_connect`.

**Limit.** A handover that keeps the local address, as behind a router or in a tunnel, is T16.

**Cost.** A new temporary IPv6 address makes a running call reconnect once.
