# T29: a node became ready on a lighter fork while it downloaded the heavier chain

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A new node had a forked seed, and an honest one at 128 kbit/s. The fork was 21,000 blocks deep. The node was ready on it for 20 s, and 17 of 20 syncs adopted it.

**Cause.** Until its headers showed more work, a seed's claim delayed readiness for only 5 s and 10 µs a header. A ready node names no known tips.

**Fix.** From the first full batch on, each validated batch of a seed renews its claim for 12 s. None of the 20 syncs adopts the fork now.

That did not fix a second model's case: two restarted nodes shared 300 kbit/s, and confirmed each other on a lighter fork for 66 s.
So the discovery of a deep fork point, which precedes the first batch, renews the claim once too. The case then passed, but one node still ignored the claims for 27 s.
So unready peers also confirm nothing for 60 s while most connected seeds are ready and claim more work.

**Tests.** `one_settled_seed_confirms_a_tip_against_two_ready_ones_only_after_the_minority_timeout`, `a_deep_fork_point_renews_the_claim_of_a_seed_once`.

## Ready nodes, and downloads of over 5 minutes

**Cause.** The renewals ended after 5 minutes, and a ready node ignored them. A seed that waited for another peer's download saw none of its blocks below the stored work.

**Fix.** A seed's verified progress prevents and ends readiness: a batch of a deep fork's headers, or a new block of a heavier chain that forks or leads by over k blocks. Other peers end no readiness.
Headers that show no more work yet count without a time limit only while most seeds claim more work, or half of them for a starting node. A survey finds that number, because hostile seeds can dominate the connected ones.
A minority shares one grace a day: 60 s, or 5 minutes for a starting node. In any case a seed's headers count up to three times its longest attempt, until a reorg of over k blocks or a day without progress.
The miner continues, because otherwise one hostile seed could stop all honest miners with a cheap fork, and overtake them.

On real processes that was not enough. The seed's pool held the orphaned transactions of its reorg, and their responses preceded the first headers: by 11 s at 128 kbit/s.
A peer's transactions now wait for its chain: `transactions_of_a_peer_are_requested_only_after_its_deep_fork`.
At 24 kbit/s a node was still ready for 6 s in one run. Requests for headers left in random order, so the next batch could wait behind 96 KiB of later ones.
They now leave in order, and fill at most about 6 s of the link: `requests_get_their_slots_in_order`, `slow_link_gets_the_requests_of_six_seconds`.

**Tests.** `starting_node_awaits_the_whole_download_if_half_of_its_seeds_claim_more_work`, `ready_node_becomes_unready_while_a_seed_delivers_the_headers_of_a_deep_fork`,
`headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_a_bounded_time`, `ready_miner_names_a_deep_fork_and_mines_nothing_during_its_download_and_is_then_ready_on_it`. Case: `ready_during_deep_fork_download`.

| node | link | ready on the fork after its first 5 s, before | now | syncs that adopted it, before | now |
|---|---|---|---|---|---|
| ready | 128 kbit/s | 79 of 84 s | 0 of 75 s | 79 of 79 | 0 of 4 |
| starting | 24 kbit/s | 370 of 380 s | 0 of 380 s | 370 of 370 | 0 of 22 |

The ready node became unready after 0.8 s. Both were then ready on the heavier chain.

A model that tested this fix and wrote none of it found three gaps.

| symptom | fix |
|---|---|
| The node was ready once its growing fork passed the work that the first headers had shown. | Later blocks count like headers that show no more work yet. |
| After a restart of the seeds, it was ready until the download passed its earlier position. | Repeated blocks count while half of the seeds claim more work. |
| A pause of 4 s gave a hostile seed a new grace. | The grace outlasts a fault. |

Tests: `blocks_from_most_seeds_count_although_the_tip_passes_the_proven_work_or_the_download_restarts`, `fault_renews_no_fork_grace`.

Two later gaps were found by another model, and by a model that read the fix.

| symptom | cause | fix |
|---|---|---|
| A node stayed ready for the 17 s of a fork of 200 blocks, and 13 of 13 syncs adopted its own (`ready_during_short_deep_fork`). | The depth was inferred from the last staged block, and the first response ended within k blocks of the tip. | The import records a block that replaces over k stored ones. The node is unready after 1.4 s. |
| In a unit test, a node became ready during an honest seed's download, after a hostile leader had paused three times and left. | The headers of the download for which a seed waited counted as its own attempts, and again each time that it rejoined. | They have a separate bound of 8 downloads, and count once. |

Tests: `ready_node_becomes_unready_although_the_first_bodies_of_a_fork_end_near_its_tip`, `leaders_that_abandon_a_deep_fork_do_not_end_the_claim_of_a_waiting_seed`.
The second fix lets a hostile majority of the seeds repeat its fork 11 times instead of 3.

**Failed attempt.** At first one seed's headers counted without a time limit. By that rule, one hostile seed with a fork of 50,000 blocks could keep every node unready for 29 minutes, and with 4 million cheap blocks for 39 hours.
Test: `minority_that_drips_the_headers_of_a_fork_gets_one_grace`.

**Cost.** A hostile seed can make the nodes that dial it unready for 60 s a day, and a hostile majority for those longer times. Wallets that draw such a node refuse. The `catching_up` message names the seed.

**Still open.** If only a minority has the heavier fork, the node is ready from the end of the grace until the headers show more work. Until its last batch, a lighter fork gives the same inputs,
so any rule that awaits the heavier one also gives a hostile seed that time. `headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_their_whole_download` is an expected failure.

Nor can the time before the first headers, or a stall of 12 s, be covered. The node then has only the seed's claim, which costs a hostile seed nothing.
A rule that stays unready for t seconds without verified data lets one such seed make every node unready for t seconds, and a longer stall still defeats it.

## After the headers have proved more work

Found by a model that tested the fixes above and wrote none of them. Case: `ready_after_headers_prove_more_work`.

| symptom | cause | fix |
|---|---|---|
| The node was ready while a minority's interrupted download repeated its blocks. | The new attempt lost the proof, and only blocks above the earlier ones counted. | The proof outlasts the attempt. Repeated blocks count for eight restarts. |
| Below about 175 kbit/s it was ready between full blocks. | A block counted for 12 s. | It counts for 3 minutes, the longest time that the timeouts allow a response. |
| It was ready until the first block. | Only staged blocks showed the depth of a short fork, and counted as progress. | The headers show the depth, and the first KiB of an attempt's bodies counts like a block. |

All three apply only to a chain with proved work that forks over k blocks deep or leads by over k. On real processes, one of three seeds had a heavier fork that was 40 blocks deep:

| download | ready on the lighter fork, before | now |
|---|---|---|
| three full blocks at 128 kbit/s | 95 of 122 s | the first 0.4 of 74 s |
| 40 at 2 Mbit/s, and the seed stops for 15 s | 29 of 85 s | the first 0.4 of 84 s |

**Tests.** `interrupted_download_of_a_minority_keeps_the_node_unready` and `blocks_that_take_20_s_keep_the_node_unready` were expected failures, and pass unchanged.
`ready_node_is_unready_from_the_first_bytes_of_a_deep_fork_whose_blocks_take_16_s`, `first_bytes_of_the_bodies_of_a_distant_chain_end_readiness_for_a_bounded_time`,
`proof_of_a_distant_chain_outlasts_the_repeated_download_of_its_headers`, `distant_chain_that_the_tip_has_reached_is_not_awaited_after_a_removal_of_blocks`.

Two tests required readiness 12 s after the last new block of a seed that repeats its blocks, which is the bug. They now assert the new bound exactly:
`new_blocks_of_a_heavier_chain_end_readiness_if_it_is_over_k_blocks_from_the_tip` and `repeated_blocks_of_a_heavier_chain_renew_the_claim_of_a_seed_for_a_bounded_time`.

**Cost.** If the only seed with such a chain fails during the download, the node is unready for 3 minutes instead of 12 s. A hostile seed that has mined one gets 3 minutes for each block, in up to nine attempts.
For a minority, that ends when the node's tip passes the proved work, and a running miner continues meanwhile. A seed that sends no byte of the bodies gains nothing.
