# N13: one address filled the address book

Found by a model that tested the node and wrote none of it.

**Symptom.** After 1,024 connections from one address, later nodes found one peer and flooded a third party. Nodes also dialed unroutable addresses that a stranger named.
Cases: `one_address_disables_discovery`, `public_peer_gossips_internal_address`.

**Cause.** Only the eviction from a full book was fair between suppliers, and samples and dials were uniform over addresses. Every range that is not private counted as public.

**Fix.** Samples and dials take one address of each supplier in turn. The inbound peers of one public network group hold 4 addresses, and replace one only after a minute.
A public peer cannot name shared, benchmark, documentation or reserved ranges.

**Tests.** `one_source_cannot_fill_a_sample`, `inbound_peers_of_one_network_group_add_four_addresses_a_minute`, `peers_cannot_direct_a_node_to_a_narrower_network`.

**Cost.** A node learns of at most 4 new inbound peers a minute in one /16.
