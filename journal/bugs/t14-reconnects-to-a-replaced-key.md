# T14: wallets reconnect at a high rate to a node whose key was replaced

**Symptom.** Connections from one wallet to a mock peer that has another key than the listed one, on a virtual clock, with either transport:

| replaced keys, of 8 | round trip | one sync | 10 minutes of following |
|---|---|---|---|
| 1 | 1 ms | 40 in 4 s | 408 to 488 |
| 1 | 100 ms | 20 in 4 s | 228 to 268 |
| 8 | 1 ms | 80 in 8 s | 347 to 720 |

A `send` makes 2 or 3. With one replaced key, each sync is still verified.

**Cause.** The node could not decrypt the handshake and closed the connection, as an overloaded or restarting node does. The sync repeated that attempt about every 100 ms until the peer's timeout.

**Fix.** The node sends one byte before it closes such a connection, and the wallet then waits 500 ms. One sync makes 8 connections instead of 40, with either transport.
The wallet's error no longer names an overload as a possible cause. Both sides need the new release.

**Rejected.** An exponential backoff after any reset: a timer runs between the attempts, so an honest node that recovers within its window could go unheard.
An invalid frame as the signal: released wallets would wait 2 s, but report a captive portal once most keys are replaced.

**Cost.** The byte is not authenticated. Whoever forges it delays a reconnect by 400 ms, and could as well drop the packets.

**Test.** `peer_whose_key_was_replaced_gets_few_connections_in_a_sync`, which allows 8 connections.
