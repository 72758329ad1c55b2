# W22: a discarded fork was stored, and confirmed a send

Found independently by two models that tested the wallet and wrote none of it.

**Symptom.** A heavier claim arrived with a resend, and the call ended with `close_race`. `list_sends` then showed a send as `confirmed` and stable on the refused fork,
and the next sync had that fork as its `previous_tip`. Cases: `discarded_fork_confirms_send`, `discarded_fork_is_stored`.

**Cause.** [T21](t21-claims-of-queries.md) withheld the chain from the state, but the ledger of [W2](w2-frozen-stable-send.md) had taken it before the queries, and every write stores the ledger.

**Fix.** An attempt keeps its chain and statuses in its own `LedgerChanges`, and merges them after its last query unless the tip is discarded. Only a resend's attempt count and backoff are stored earlier.

**Rejected.** Undoing the early write: another process can have read it, and a kill or a full disk prevents the undo.

**Tests.** `tip_that_the_claim_of_a_resend_discards_is_not_stored_and_confirms_no_send`. `deep_reorg_reaches_a_send_that_an_interrupted_sync_found_stable` required the early write.
It now requires that the interrupted sync stores neither the status nor the chain, and its checks after the reorg are unchanged.

**Cost.** A call that is cancelled or killed during its queries keeps the earlier chain and statuses, so the next one downloads the update again.
