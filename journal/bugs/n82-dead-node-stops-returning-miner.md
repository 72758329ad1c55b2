# N82: one dead node stops a miner that returns from an outage

Found by a model that tested the miner and wrote none of the node.

**Symptom.** Of three listed nodes, one miner is stopped while another adds 40 blocks and dies. Three hours later the first mines nothing, and its follower is unready too.

**Cause.** A miner that takes over k old blocks [counts as restored](n49-restored-miner-without-peers.md), and announces `Behind` until it has reached every machine.

**Not fixed.** An outdated snapshot has the same inputs, and the dead miner may have further stable blocks. `trusted_tip` ends the wait.

**Expected failure.** `cases/open/n82_dead_node_stops_returning_miner.py`.
