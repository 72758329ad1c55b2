# W30: a running send reconnected and transmitted after its withdrawal

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A connection stalled after its handshake and closed 2 s after the withdrawal. The transaction was then mined. Case: `reconnect_after_withdrawal`.

**Cause.** An offer looked for a withdrawal only before an upload, and a reconnect repeated the upload.

**Fix.** It also looks after each input during an upload, unless it has looked in the last 50 ms.

**Tests.** `withdrawal_ends_an_upload_before_its_reconnect`.

**Cost.** At most 20 more reads of the state a second during an upload.
