# N15: a paused miner used its stale tip

Found by a model that tested the node and wrote none of it.

**Symptom.** It mined on that tip after 7 of 8 pauses. Case: `paused_miner_mines_on_stale_tip`.

**Cause.** The miner read the snapshot's readiness before the watchdog had published the expired lease.

**Fix.** The miner checks the lease before each job. A job that is running when the pause begins still finishes.

**Test.** `miner_does_not_mine_on_an_expired_lease` failed before the fix.

**Cost.** None was measured.
