# N15: a paused miner used its stale tip

Found by a model that tested the node and wrote none of it.

**Symptom.** It mined on that tip when it resumed. Case: `paused_miner_mines_on_stale_tip`.

**Cause.** The watchdog had not yet published the expired lease.

**Fix.** The miner checks the lease.

**Test.** `miner_does_not_mine_on_an_expired_lease`.

**Cost.** Not measured.
