# N12: one address exceeded the memory limit

Found by a model that tested the node and wrote none of it.

**Symptom.** One address took a node to 372 MB. A request of 37 bytes made it read 266 MB.
Cases: `inbound_peers_exceed_memory`, `one_address_exceeds_memory_limit`, `headers_request_prefetches_payloads`.

**Cause.** Each of 256 connections could buffer 272 KiB of an unfinished `Hello`. A peer that did not read held three responses, one of them also encoded and encrypted.
A request for headers prefetched all their transactions.

**Fix.** A `Hello` of 16 KiB or more is not buffered. A peer holds two responses, and each is encrypted one fragment at a time.
A request for headers prefetches only records, and one for bodies at most one message's transactions.

The largest case now peaks at 210 MB.

**Tests.** `oversized_hello_is_not_buffered`, `prefetch_of_several_segments_shares_one_payload_limit`. Only the cases measure the responses' memory.
`hello_of_more_than_one_fragment_is_refused` tests a real node. It bans the peer at the first full fragment: `hello_of_more_than_one_fragment_is_refused_before_it_ends`.
It then ends its own stream, and discards up to 288 KiB for 5 s, so that the sender gets no reset. So it does for a banned address. Such connections count among the 256.

**Cost.** A full block takes 17 writes instead of one.
