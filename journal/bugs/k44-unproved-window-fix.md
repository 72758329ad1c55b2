# K44: the window rule under a reported load was not proved on real processes

Found by a model that read the journal and wrote none of the product.

**Symptom.** Builds from before 0a2052dd passed the check of that fix too, in 902 syncs. So the check showed nothing about [T43](t43-own-requests-fill-the-uplink.md).

**Cause.** The bug needs one busy peer among idle ones, and an outage that ends in the last part of the honest peer's window. With more busy peers the sync delays its full attempt, which the outage then misses.
We do not know which of these the earlier check lacked.

**Proof.** New wallets had 7 peers on a private fork, 100 ms away, and an honest one 1.2 s away. Proxies set the overload mark in the datagrams of some forked peers.
All datagrams, and the honest peer's TCP packets, were dropped for 2.3 to 5 s, from 0.15 to 3 s after the first packet. Each build ran the same 25 outages.

| build | forks with no busy peer | with one | with two |
|---|---|---|---|
| the parent of 0a2052dd | 0 of 50 | **16 of 100** | 0 of 50 |
| 0a2052dd | 0 of 50 | 0 of 100 | 0 of 50 |
| 0.5.0 | 0 of 50 | 0 of 100 | 0 of 50 |

The 16 were all runs of four outages: from 0.5 s for 2.7 and 3.2 s, and from 1 s for 2.3 and 2.7 s. With 3 or 7 busy peers, the old build adopted no fork in 100 syncs.

**Fix.** None was needed.

**Test.** `an_outage_causes_no_lighter_tip_and_names_no_peer_if_hostile_peers_report_a_load`. The rig was throwaway code.
