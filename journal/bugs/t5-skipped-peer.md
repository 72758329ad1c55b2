# T5: an honest peer was skipped

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A healthy peer was not asked for a day. Cases: `skipped_honest_peer`, `honest_peer_ahead_is_skipped`.

**Cause.** The draw skipped remembered peers.

**Fix.** It does so only with `supporter_count`.

**Test.** `a_remembered_honest_peer_is_heard`.

**Cost.** Each sync that draws a dead peer waits for its window.
