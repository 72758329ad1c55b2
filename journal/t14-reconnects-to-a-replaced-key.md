# T14: wallets reconnect at a high rate to a node whose key was replaced

**Open.**

**Symptom.** Connections from one wallet to a mock peer that has another key than the listed one, on a virtual clock, with either transport:

| replaced keys, of 8 | round trip | one sync | 10 minutes of following |
|---|---|---|---|
| 1 | 1 ms | 40 in 4 s | 408 to 488 |
| 1 | 100 ms | 20 in 4 s | 228 to 268 |
| 8 | 1 ms | 80 in 8 s | 347 to 720 |

A `send` makes 2 or 3. With one replaced key, each sync is still verified.

**Cause.** The node cannot decrypt the handshake and closes the connection. The sync repeats that attempt about every 100 ms, with no backoff, until the peer's timeout.

**Test.** Expected failure: `peer_whose_key_was_replaced_gets_few_connections_in_a_sync`, which allows 8 connections.
