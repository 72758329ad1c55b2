# W75: an answer by UDP prevented the fallback to the WebSocket

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With UDP open and TCP only to the entry, no send or confirmation succeeded.

**Cause.** Any direct answer ended the search by WebSocket for the whole call, although queries need a connection.

**Fix.** [Each query machine falls back by itself](../carriers.md).

**Test.** The path `UdpAndWebSocket` of `send_leaves_a_faulty_entry` and `confirmation_leaves_a_faulty_entry`.
