# W101, W104: a WebSocket hid the heavier side of a partition

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With one WebSocket entry on each side, and the monitors on the lighter one, 23 of 56 syncs verified the lighter tip (W101).
So did all 55 first syncs of a phone that had lost UDP, although TCP reached the heavier peer (W104).

**Cause.** A sync that reached only WebSockets asked nobody in place of the peers that are marked as down. And a phone that has used UDP tried the WebSocket before TCP.

**Fix.** If a peer is marked, such a sync asks up to three further WebSocket machines for their tips, or one under load. The first hello by WebSocket leaves with one over TCP.
That costs up to three connections for each such sync while a peer is marked, and one connect for each sync that hears nothing for 0.9 s. If that machine is dead, the sync still takes the WebSocket.

**Test.** `a_sync_that_starts_at_the_lighter_sides_websocket_asks_the_other_entry` and `a_phone_that_has_lost_udp_asks_the_marked_peers_despite_a_websocket_entry`.
