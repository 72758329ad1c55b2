# T75, T80: a marked staller delayed every sync (partly fixed)

Found by the simulator and by models that tested the fix of [T69](t69-partition-hides-heavier-chain.md) and wrote none of it.

**Symptom.** With a target of 2 s, marked stallers cost a busy network 6 s, a sewn chain cost an idle one 5.8 s, a slow entry cost an unattested sync 23 s, and seven flooding peers gave a p99 of 2.95 s.

| cause | fix | test | before | after |
|---|---|---|---|---|
| Wallets could not tell a staller that the monitors reach from the other side of a partition until its third failed audit, after 28 s. One that lies only to wallets never had three. | An attestation names it as faulty after one, while it answers every probe. A faulty entry gets no time for a load. | `one_failed_audit_keeps_wallets_from_asking_…`, `an_entry_that_corrupts_its_data_on_a_busy_network_…` | p99 6.1 s | under 2 s |
| Twelve samples bought 5 s a round. A sewn chain answers all samples with one block of its own. | They count only over k blocks' work after the fork. | `a_down_peer_with_a_sewn_chain_delays_no_sync_by_2_s` | 5.8 s | under 2 s |
| An unattested sync gave each round 5 s. | Without a report of a load, the rounds share them. | `the_rounds_of_a_slow_entry_share_one_timeout_…` | 25.6 s | under 8.6 s |
| The link check's reply refunds a flood's time, so the link time jumped. That looked like an outage, and restarted every request three times. | An outage must show in the run time too. | `seven_hostile_peers_of_24_meet_the_targets_with_monitors` | p99 2.95 s | 1.84 s |

The busy network's test had listed its stallers as *down*. It now has the marks that monitors give them, and the earlier form remains as an expected failure.

**Undone.** The first three fixes gave honest peers less time than before, so each weakened the rule. An honest peer and the staller send the same bytes until the deadline, and a wrong tip is worse than a delay.

| fix | the honest peer that lost | now | cost |
|---|---|---|---|
| Faulty after one audit | one behind an MTU black hole ([T83](t83-honest-peer-attested-faulty.md)) | three audits | A staller delays a busy network for its first 28 s instead of 8 s. |
| Samples count only over k blocks' work | the heavier side of a young partition, whose proof takes 3 s: `a_short_heavier_fork_gets_5_s_for_its_proof` | They count unless the tip is at most k blocks on top of the winner, which the promises allow anyway. | 6.1 s for a sewn fork of 16 mined blocks. One sewn block stays under 2 s. |
| Shared rounds without attestations | a heavier entry that takes 2 s a round: `the_rounds_of_a_slow_heavier_entry_may_exceed_5_s_in_an_unattested_sync` | 5 s for each round | 25.6 s |

The tests of the last two keep their limits, as expected failures.

**Open.** A staller that drops the monitors' probes, or is a listed entry, [equals a swamped side of a partition](../advisory-tips.md#what-cannot-be-told-apart).
Seven marked peers with random delays give a p99 of 2.6 to 2.8 s. In the three slowest syncs, a hostile entry answered only over TCP after 0.55 to 0.8 s, and the sync then took the link for one without UDP.
