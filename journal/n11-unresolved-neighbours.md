# N11: forged sources in the node's subnet blocked its UDP replies

A model that tested the node and wrote none of it sent 2,000 requests a second from two unused addresses of the subnet. Other wallets lost 95% of their replies.

**Cause.** A reply that waits for ARP stays charged to its socket for 3 s. Two unresolved neighbours hold more than the whole send buffer.

**Fix.** Once the send buffer has been full, a reply to a request without a valid cookie from a subnet of a local interface leaves through a second socket
on the same port. If that is full, the reply is dropped. A cookie proves that its address is reachable, so those replies keep the first socket and its fair backlog.
A larger buffer is no fix: each further address holds another 208 KiB.

**Cost.** Replies on the second socket are not batched, and do not wait for a full link. One more descriptor.

**Still open.** The first flood of a process blocks replies for about 3 s. Wallets inside the subnet, or behind a proxy there, still lose their first replies during a flood.
An on-link route that is wider than the interface's prefix is not recognised. IPv6 sources take the same path, but were not tested.

**Tests.** Case `unresolved_neighbours_block_udp`; `replies_to_unused_addresses_of_the_subnet_do_not_block_other_replies`.
