# Scenarios refuse syncs on saturated cores (open)

Found by a model that repeated the tests and wrote none of the code. No run violated a promise.

| test | refusal | failed runs |
|---|---|---|
| `phones_of_the_losing_side_follow_a_healed_partition` | `header_budget`, `close_race` | 8 of 34 on saturated cores; 0 of 71 with 6 at a time on 5 cores |
| `deep_reorg_with_a_paused_node_is_no_close_race`, `load_opens_more_connections_than_its_descriptor_limit` | `deadline` | with 32 test threads on 5 shared cores; not with 2 on 2 cores |

**Cause of the first.** Twenty slow miners fork every few blocks. A sync then fetches 32 or 33 headers for each sibling tip, from up to six peers, beside a large audit. That is part of [T13](t13-needless-refusals.md).
The close race is with the stored chain, probably because claimants of siblings are no supporters.

**Cause of the others.** Syncs stay slow after a slow start. With 12 busy loops on its core for 25 s, the paused-node scenario had a median of 38 s instead of 16 s.

The tests' limits are unchanged.
