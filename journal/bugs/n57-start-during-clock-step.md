# N57 (K19): a miner that started during a step of all clocks stopped the network

Found by a model that tested the node and wrote none of it.

**Symptom.** All clocks stepped 9 hours ahead. The miner restarted meanwhile, or the step lasted over 10 minutes. It filled the gap, and after the correction every node was unready with `future_tip` for 6.5 hours.
Case: `miner_start_during_clock_step_stops_network`.

**Cause.** Only the running process knew of the step, and it followed the whole step after 10 minutes.

**Fix.** The miner saves the difference between its wall clock and the machine's uptime in `mining-clock.json`, with the boot's id. After a step, the time of its blocks advances at twice the real rate.
No block then leads the true time by more than the step has lasted, and nodes accept 2 hours. The miner follows at once if another miner's tip has the new time.
It follows a step of over 12 hours after 10 minutes as before, because if that is a correction, wallets would soon refuse the chain as stale.

**Tests.** `restart_during_a_step_of_all_clocks_leaves_no_block_from_the_future`, `blocks_lead_the_earlier_time_by_no_more_than_a_step_has_lasted`.

**Cost.** After a true correction by up to 12 hours, the blocks of a network's only miner are dated too early for that long again, instead of 10 minutes. The file is written only on Linux.

## What remains

A miner that first starts, or whose machine boots, during the step has the files and clocks of one that returns from an outage of 9 hours. It must fill that gap, or wallets refuse the chain a day later.
Peers that kept running could tell it, but that needs a new message, and fails if all have booted. `first_start_during_a_step_of_all_clocks_leaves_no_block_from_the_future` is the expected failure.
