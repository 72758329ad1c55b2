# L20: a sync whose entry died during its wait did not report its next ticket

Found in the simulator by the model that fixed it.

**Symptom.** With monitors, such a sync got a ticket at another node. If that was due after its deadline, it refused with `no_verifiable_proof` and a random `retry_after_ms`, so the retry came at the wrong time.

**Cause.** The dead node still counted as an entry that had admitted the sync.

**Fix.** Once a request with a due ticket is lost, the sync counts as queued for its other ticket. It still asks the first node, which may only have paused.

**Test.** `a_sync_whose_entry_dies_during_its_wait_reports_its_next_ticket`. The move costs the live nodes one hello, and the phone 4.4 s.
