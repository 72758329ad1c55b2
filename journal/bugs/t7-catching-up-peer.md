# T7: a peer that was catching up did not prevent a lighter fork

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The only honest peer was downloading the chain or repairing it, and 5 of 5 syncs adopted the fork. Case: `catching_up_honest_peer`.

**Cause.** An unready node claimed only the tip that it could serve, although it knew of more work.

**Fix.** It also names its known tips, signed with the claim. A lighter winner is refused, and any other that is not near one is audited for that work.

**Rejected.** Naming only the heaviest known tip. A hostile seed could then announce more work with an ancestor on the fork, and so hide the honest
seed's tip. The node names each distinct tip, and merges those that do not fit into one without an ancestor. A second request over Noise would have cost a
round trip or a further response for every claim, so the signal is a two-byte encoding of `Details`, which released nodes decode.

**Found in the fix**, by a model that tested it and wrote none of it. The tips of the seeds that a node had left accumulated and were merged, so one honest node
that caught up for 8 blocks made 15 of 15 syncs refuse. Those tips now only fill the remaining space, and a named block excuses at most 16 blocks of work.
A node with a slow clock ignored its seed's tip as a future one, and 5 of 5 syncs adopted the fork. It now names that tip while it reports `clock_skew`.
In `scenarios/hostile-peers.toml`, a restarted node named its hostile seeds' false tips, and 867 of 28,127 syncs refused. A known tip now expires when its machine
answers as ready, and a sync waits 16 s for that (`a_known_tip_expires_when_its_own_machine_becomes_ready`).
A follower's poll did not ask for known tips. By datagram it now does, and they stand in its sync (`polled_known_tip_stands_in_the_sync_that_it_starts`).

**Tests.** The modules `known_tips` of the client's `decision` tests, of the wire's tests and of the node's `network` tests, `only_verified_progress_renews_an_announcement` and
`old_tips_of_disconnected_seeds_are_not_merged_and_hide_no_current_one`.

**Cost.** A hostile peer can cause a refusal with a false known tip, as it can by stalling. A hostile seed of an unready honest node delays the syncs that draw it. It makes them refuse if that node stays unready for 16 s,
until 5 minutes after its last download. An unready node with known tips signs each claim by itself. A claim request over Noise has one more byte.

## Second round

The model that wrote the first fix named the first three, and the one that wrote this fix found the last by reading. Tests show them, and no case with real processes does.

| Symptom | Cause | Fix |
|---|---|---|
| A lighter fork of a known tip's last 8 blocks won. | An announcement has no hashes of those blocks, so the fork looked like a peer that lags. | No winner may have less work than a known tip. Lagging peers are asked again. |
| A poll over Noise had no known tips. | It asked only for the claim. | Its first message asks for both. |
| A resend reached a node that was catching up, and the fork won. | A query gets no known tips. | An unready claim of a peer that the sync has not heard makes the call sync again. |
| A known tip vanished. | Any ready claim of its machine expired it, also an older one that a relay had delayed. | Only the answer to a request from after its arrival does. |

**Rejected.** Naming the 8 hashes takes 160 bytes for each tip, and a reply has 100 for all.

**A failed attempt.** A node without a chain or a seed knows of no tip. Refusing whenever an unready peer names none stops the fork, but of 5,000 simulated syncs, 1,576 refused instead of 1,142.

**Tests.** `a_catching_up_peer_prevents_a_lighter_fork_of_the_last_blocks_of_its_known_tip`, `polled_known_tip_stands_in_the_sync_that_it_starts`,
`known_tip_of_a_peer_that_a_resend_reaches_prevents_a_lighter_fork`, `a_known_tip_expires_only_by_a_ready_answer_to_a_request_after_its_arrival`.
Two tests required the adoption of a tip below a known one. They now require the opposite, with `peers_that_lag_behind_a_known_tip_are_asked_again`.

**Cost.** A sync widens its sample, and can wait 2 s, if an unready peer learns of a block before the ready ones do. If none gets it within 16 s, the sync refuses.
A poll over Noise has about 100 more bytes.

## Third round

**Symptom.** The only honest peer had no chain or an old one, and had heard no seed. 10 of 10 syncs adopted the fork.

**Cause.** Its answer equalled that of a drained node that has caught up.

**Fix.** The node tells them apart. It names the entry `KnownTip::UNHEARD` until it has heard the network's tip, and again after 5 minutes of isolation.
The sync asks it directly every 2 s, and refuses after 16 s. Any machine of that key that has heard the tip ends the wait.

**Tests.** `a_peer_that_knows_of_no_tip_prevents_a_lighter_fork`, whose peer now names that entry, `node_names_the_unheard_tip_until_it_has_heard_a_seed`,
`a_sync_waits_until_a_starting_peer_has_heard_a_seed`, `a_starting_machine_with_a_ready_replica_blocks_no_sync`, `the_tip_is_unheard_until_the_seeds_have_answered_and_after_a_long_isolation`.

**Cost.** A sync that draws a starting node waits for it. A listed node that reaches no ready seed blocks each sync that draws it, and the refusal names it.
In one run of `scenarios/restarts.toml`, with 42 restarts, 79 of 2,129 attempts refused instead of 70 of 2,146. The p99 of the rolling restart rose from 0.7 to 5.4 s.

**Found in the fix**, by a model that tested it and wrote none of it.

| Symptom | Fix | Test |
|---|---|---|
| An isolated node's known tip expired 10 s before it named the unheard one. 15 of 15 syncs in that gap adopted the fork. | The unheard tip replaces an expired one at once. | `an_isolated_node_names_an_unreached_tip_or_the_unheard_one_at_all_times` |
| With 128 machines, the wait used up the call's budget, and the refusal named nobody. | It asks at most six of the winner's claimants again. | `the_wait_for_a_known_tip_does_not_use_up_the_budget_with_many_machines` |
| A wallet whose network newly blocked UDP drew the whole list, and so that node, in every retry. | That refusal stores that UDP is blocked. | `sync_that_one_peer_blocks_stores_that_udp_is_blocked` |
| If the nodes relayed no claims, those retries still drew the whole list, because each omitted peer counted as silent. 4 of 4 wallets refused six times. | Without UDP, omissions draw further peers only once a claim has been relayed or a request is overdue. Those wallets verified in their second or third call. The first still draws the whole list. | `sync_without_udp_draws_no_further_peers_if_no_node_relays` |

## Nodes that name no known tips

**Symptom.** The only honest peer ran commit a475eb0, and was catching up. 5 of 5 syncs adopted the fork.

**A failed attempt.** The sync waited for each unready peer that named nothing and was not near the winner.
But of 6,000 simulated syncs, 2,030 refused instead of 1,496, and 394 needlessly instead of 2. It also broke the controls of two tests.
The reply of such a node equals that of an upgraded one which has just lost its seeds, and is the same whether the other peers are honest or forked.

**Fix.** An upgraded node marks each unready claim with its [process id](t33-known-tip-behind-load-balancer.md), and signs those claims in batches.
An unmarked one counts like the unheard tip, unless its peer claims the winner or more work. None of 5 syncs adopts the fork.
The simulator's altered peers dropped the request's marker, and so looked like old nodes. They now keep it.

**Tests.** `an_unready_peer_of_release_0_4_0_prevents_a_lighter_fork`, which was an expected failure, `a_drained_peer_without_known_tips_costs_no_time_unless_it_lags`,
`an_unready_claim_without_known_tips_*`, `batches_with_known_tips_are_valid_and_amplify_no_request`.

**Cost.** An old node that catches up for over 16 s makes the syncs that draw it refuse. A drained one that lags by a block costs a [refresh](t37-refusals-during-restarts.md#the-delay-after-a-restart) and a wider sample.
Eight nodes were upgraded from a475eb0 in turn, each after 4 s of draining, with about six blocks a second. None of 1,235 syncs refused, and the p99 rose from 0.24 to 0.26 s. With a refresh only every 2 s it was 2.0 s.
An unready node's claim reply has no stripe.

**The last case.** If the other peers served exactly the old node's stale tip, its answer equalled that of a drained node, and that tip was adopted.
Release 0.5 supports only nodes from 0.4.0 on, which mark their claims. So an unmarked one now blocks every winner: `an_unready_peer_without_known_tips_prevents_the_adoption_of_its_own_stale_tip`.
