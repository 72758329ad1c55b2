# N11: forged sources in the node's subnet blocked its UDP replies

A model that tested the node and wrote none of it sent 2,000 requests a second from two unused addresses of the subnet. Other wallets lost 95% of their replies.

**Cause.** A reply that waits for ARP stays charged to its socket for 3 s. Two unresolved neighbours hold more than the whole send buffer.

**Fix.** A reply to a request without a valid cookie leaves through another socket on the same port, if its address is on a local link and the kernel has not resolved it.
If that socket is full, the reply is dropped. Each address family has one. A thread copies the kernel's routes every 10 s, and its neighbours every 50 ms, while such requests arrive.

**Failed attempts.** A larger buffer is no fix: each further address holds another 208 KiB. The first fix used one socket for the whole subnet, once the send buffer had been full.
The first flood still blocked all replies for 3 s, and wallets of the subnet shared the flooded buffer. Another model then found that one IPv6 request bound that socket
to IPv6, so that a dual-stack node no longer answered its IPv4 subnet.

**Cost.** Replies to unresolved addresses are not batched, and do not wait for a full link. Two more descriptors, and one table lookup for each reply without a cookie.

**New wallets.** During such a flood, a wallet of the subnet got no first reply if it had the node's link-layer address, but the node's kernel had dropped the wallet's. Its request equals a forged one.
So while that socket is full, each address still gets 4 datagrams in 3 s through a spare socket, which is replaced when it is full. That costs up to two more descriptors, and 4,096 queued datagrams in 3 s.
`a_flood_blocks_no_wallet_that_is_missing_from_the_neighbour_table` was an expected failure, and now also floods from 250 addresses.

**Still open.** The spare socket serves 1,024 addresses in 3 s, so a flood from more still blocks such a wallet. It also fills the kernel's neighbour table, which has that size by default, and no program can then resolve a new address.
`spare_datagrams_are_limited_for_each_address_and_interval` shows the limit.

**Tests.** Case `unresolved_neighbours_block_udp`; `replies_to_unused_addresses_of_the_subnet_do_not_block_other_replies`, the three `the_first_flood_*` tests,
and `a_flood_in_one_address_family_blocks_no_unresolved_wallet_of_the_other`.
