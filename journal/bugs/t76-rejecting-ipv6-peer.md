# T76: an IPv6 peer whose firewall rejects blocks syncs without UDP (open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A dead peer's host answered with ICMPv6 "administratively prohibited". Without monitors and UDP, each sync refused. Case: `cases/open/t76_rejecting_ipv6_peer_blocks_syncs.py`.

**Cause.** Linux reports that as `EACCES`. After a permitted connect to the same address class, a denial is a local failure ([T27](t27-local-firewall.md)).

**Tried.** Blaming the peer if the error arrives after the connect has started. It does not tell the two firewalls apart, as this measurement shows:

| rule `reject with icmpx admin-prohibited` | `connect` | `SO_ERROR`, IPv6 | `SO_ERROR`, IPv4 |
|---|---|---|---|
| at the receiver's input | `EINPROGRESS` | `EACCES` | `EHOSTUNREACH` |
| at the sender's output | `EINPROGRESS` | `EACCES` | `EHOSTUNREACH` |

A phone whose firewall starts to reject new connections would time the honest peer out, while hostile peers answer on their open ones. So the refusal stays.
Over IPv4 such a rule already looks like a dead peer, which is [T16](t16-unheard-honest-peer.md).

**Left to try.** A new connect to another peer of that class after each denial would show that the class is permitted. It costs one handshake for each retry.
