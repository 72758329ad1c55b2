# W106: a distant WebSocket entry was late during its upgrade

Found by a model that tested the wallet and wrote none of it.

**Symptom.** In a partition, the lighter entry was 40 ms away and the heavier one 240 ms. All 7 WebSocket syncs that began at the lighter one verified its tip.

**Cause.** An undrawn machine's claim had 400 ms, and more only after the connect. A WebSocket's connect includes TLS and the upgrade, which take up to four round trips.

**Fix.** A request that opens a WebSocket gets four more timeouts, so 2 s in all. A round about a heavier tip keeps its 2.1 s for retransmissions instead: with both, a staller delayed a sync to 8.6 s instead of 6.2 s.
Extending only the first request to a machine did not suffice: the test still failed at 240 ms, and an entry that relays needs a second connection.

**Cost and limit.** While a peer is marked, a silent WebSocket entry delays each WebSocket sync by 2 s instead of 0.4 s. An entry that needs over 2 s is still late, which by arithmetic is above 500 ms with TLS 1.3.

**Test.** `a_distant_websocket_entry_is_not_late_during_its_upgrade`.
