# T7: a peer that was catching up did not prevent a lighter fork

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The only honest peer was downloading the chain or repairing it, and 5 of 5 syncs adopted the fork. Case: `catching_up_honest_peer`.

**Cause.** An unready node claimed only the tip that it could serve, although it knew of more work.

**Fix.** It also names its known tips, signed with the claim. A lighter winner that is not near one is refused, and any other that is not near is audited for that work.

**Rejected.** Naming only the heaviest known tip. A hostile seed could then announce more work with an ancestor on the fork, and so hide the honest
seed's tip. The node names each distinct tip, and merges those that do not fit into one without an ancestor. A second request over Noise would have cost a
round trip or a further response for every claim, so the signal is a two-byte encoding of `Details`, which released nodes decode.

**Found in the fix**, by a model that tested it and wrote none of it. The tips of the seeds that a node had left accumulated and were merged, so one honest node
that caught up for 8 blocks made 15 of 15 syncs refuse. Those tips now only fill the remaining space, and a named block excuses at most 16 blocks of work.
A node with a slow clock ignored its seed's tip as a future one, and 5 of 5 syncs adopted the fork. It now names that tip while it reports `clock_skew`.
In `scenarios/hostile-peers.toml`, a restarted node named its hostile seeds' false tips, and 867 of 28,127 syncs refused. A known tip now expires when its machine
answers as ready, and a sync waits 16 s for that (`a_known_tip_expires_when_its_own_machine_becomes_ready`).
A follower's poll did not ask for known tips. By datagram it now does, and they stand in its sync (`polled_known_tip_stands_in_the_sync_that_it_starts`). A poll over Noise and a query still do not.

**Limit.** An announcement has the hashes of its tip and of the block 8 below it, and of none in between. A fork of those 8 blocks looks like a peer that lags, and is adopted.

**Tests.** The modules `known_tips` of the client's `decision` tests, of the wire's tests and of the node's `network` tests, `only_verified_progress_renews_an_announcement` and
`old_tips_of_disconnected_seeds_are_not_merged_and_hide_no_current_one`.

**Cost.** A hostile peer can cause a refusal with a false known tip, as it can by stalling. A hostile seed of an unready honest node delays the syncs that draw it. It makes them refuse if that node stays unready for 16 s,
until 5 minutes after its last download. An unready node with known tips signs each claim by itself. A claim request over Noise has one more byte.
