# W36: a state that was briefly missing stopped all resends

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An open client read the state while its directory was renamed. Once it was back, no send was resent, a cancelled one was lost, and no call gave `state_recovery`. Case: `transient_loss_stops_resends`.

**Cause.** The read disabled the resends in the client's cache. The returned bytes matched that cache, so the next write stored it.

**Fix.** A cache that has been changed for a loss is decoded again.

**Tests.** `state_that_was_missing_during_a_read_keeps_its_resends`.

**Cost.** Until the next write after a loss, each read verifies the stored proof.
