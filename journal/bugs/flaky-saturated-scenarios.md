# Scenarios refuse syncs on saturated cores (partly fixed)

Found by a model that repeated the tests and wrote none of the code. No run violated a promise.

| test | refusal | failed runs |
|---|---|---|
| `phones_of_the_losing_side_follow_a_healed_partition` | `header_budget`, `close_race` | 8 of 34 on saturated cores; 0 of 71 with 6 at a time on 5 cores |
| `deep_reorg_with_a_paused_node_is_no_close_race`, `load_opens_more_connections_than_its_descriptor_limit` | `deadline` | with 32 test threads on 5 shared cores; not with 2 on 2 cores |

**Causes of the first.** Twenty slow miners fork every few blocks. The table has the refusals of 100 simulated syncs after each fix, with answers that take up to 1 s longer.
Blocks come every 250 ms, and take up to 1.5 s to each peer. In the severe case those times are 1.5 s and 5 s.

| cause | fix | refusals | severe case |
|---|---|---|---|
| | none | 27 | 53 |
| Each new heaviest tip repeated the audit against the stored chain, with 220 or 390 samples. | The plan finishes the first audit, and siblings and extensions [inherit it](../../docs/security.md#the-stored-chain). | 10 | 43 |
| Peers on siblings were no supporters, so that audit did not stop at the ratio. | By default, a ready peer counts if it names one of the winner's last k blocks. | 3 | 12 |
| Once a peer was slow, the sync fetched 33 headers of each sibling. | Unless a peer has been refuted, that stops at a fifth of the budget. | 0 | 6 |

**Tests.** `slow_peers_on_sibling_tips_cause_no_refusal_after_a_close_race_with_the_stored_chain`, and the last four of the verifier's module `stored_chain`.
`blocks_that_arrive_during_an_audit_start_no_other` required the audited ancestor, and now requires the newest tip.

**Result.** With three scenarios on two cores, the returning phones' maximum was 455 to 578 headers in six runs, and 490 to 726 before. No run of either build failed, so the failure rate was not measured again.

**Limit.** Each new heaviest tip still costs its last k headers. That is part of [T13](t13-needless-refusals.md).

**Cause of the others.** Syncs stay slow after a slow start. With 12 busy loops on its core for 25 s, the paused-node scenario had a median of 38 s instead of 16 s.

The tests' limits are unchanged.
