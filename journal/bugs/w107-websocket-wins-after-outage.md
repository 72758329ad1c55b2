# W107, W110: after an outage, a WebSocket entry replaced reachable peers

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A phone lost UDP in an outage of 1 to 3 s. 4 of 21 syncs then used only the WebSocket, asked no marked peer, and verified the lighter side of a partition (W107).
After an outage of 2.5 s that followed the first reply, 28 of 34 sends went only to the entry (W110).

**Cause.** The connects to the peers waited for the kernel's backoff, while a later hello opened a new WebSocket. Only a sync's first such hello came with one over TCP.

**Fix.** Until a WebSocket answers, a hello over TCP precedes each hello by WebSocket. For a query it goes to a machine whose connect is pending, preferably one that has answered by UDP.
Its answer ends the fallback, and the query replaces its pending connects. Without that replacement, a send failed after an outage of 3.25 s, because the next retransmission was later than its round's timeout.

**Cost and limit.** A call that hears nothing makes one more connect with each hello by WebSocket. The entry still replaces the peers if that one machine is dead, or so distant that the WebSocket answers first.

**Tests.** `a_phone_that_loses_udp_in_an_outage_asks_the_marked_peers_despite_a_websocket_entry` and `send_reaches_the_peers_after_an_outage_of_tcp`.
