# T10: dripped bytes stopped the clock

Found by a model that tested the wallet and wrote none of it.

**Symptom.** One peer sent a byte every 1.7 ms, and each sync that drew it took 45 s. Case: `byte_drip_stops_link_clock`.

**Cause.** Each read stops the link clock for the time of a packet's headers too, 61 times that of its one byte.

**Fix.** A message may take 64 reads, and one more for each 64 bytes. Beyond that, its connection ends like one with a broken frame. Refunding the time instead would have let prompt peers shorten the timeout of a slow honest transfer.

**Test.** `a_message_in_tiny_segments_ends_its_connection`.

**Cost.** A path that cuts a long message into segments of under 64 bytes breaks it.
