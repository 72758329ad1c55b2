# T10: dripped bytes stopped the clock

Found by a model that tested the wallet and wrote none of it.

**Symptom.** One peer sent a byte every 1.7 ms, and each sync that drew it took 45 s. Case: `byte_drip_stops_link_clock`.

**Cause.** Each read stops the link clock for the time of a packet's headers too, 61 times that of its one byte.

**Fix.** A message may take 64 reads, and one more for each 64 bytes. Beyond that, its connection ends like one with a broken frame. Refunding the time instead would have let prompt peers shorten the timeout of a slow honest transfer.

**Test.** `a_message_in_tiny_segments_ends_its_connection`.

**Cost.** A path that cuts a long message into segments of under 64 bytes breaks it.

## Second round

Found by a model that tested this fix and wrote none of it.

**Symptom.** A name with 8 addresses dripped 55 bytes on each connection and closed it. Syncs took 18.5 to 25.7 s.

**Cause.** The 64 reads began again with each connection, and a closed one was retried after 100 ms.

**Fix.** The failed connections of all of a peer's machines use up one allowance, down to 4 reads for each message. Beyond it, a connection that
ends after such reads is retried like one with a broken frame. The client's own failures use none of it.

**Test.** `failed_connections_of_all_machines_of_a_peer_share_one_read_allowance`.
