# W107, W110: after an outage, a WebSocket entry replaced reachable peers

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A phone lost UDP in an outage of 1 to 3 s. 4 of 21 syncs then used only the WebSocket, asked no marked peer, and verified the lighter side of a partition (W107).
After an outage of 2.5 s that followed the first reply, 28 of 34 sends went only to the entry (W110).

**Cause.** The connects to the peers waited for the kernel's backoff, while a later hello opened a new WebSocket. Only a sync's first such hello came with one over TCP.

**Fix.** Until a WebSocket answers, a hello over TCP precedes each hello by WebSocket. For a query it goes to a machine whose connect is pending, preferably one that has answered by UDP.
Its answer ends the fallback, and the query replaces its pending connects. Without that replacement, a send failed after an outage of 3.25 s, because the next retransmission was later than its round's timeout.
That left 3 lighter tips in 79 syncs, probably because the outage ended between the two connects: a lookup delays the WebSocket's. So a sync that has fallen back also asks the marked peers, over TCP.

**Cost and limit.** While peers are marked, the first sync behind a firewall makes a connect to each one that it asks, and waits 0.4 s for them. A call that hears nothing makes one more connect with each hello by WebSocket. For a send, the entry still replaces the peers if the WebSocket answers before that one machine. After a short outage, 1 of 171 sends had only one acceptance.

**Tests.** `a_phone_that_loses_udp_in_an_outage_asks_the_marked_peers_despite_a_websocket_entry` and `send_reaches_the_peers_after_an_outage_of_tcp`.

**What remains of W110.** With 15% packet loss after an outage of TCP, 5 of 172 sends still went only to the entry, against 0 of 195 before the fallback. All were mined.
