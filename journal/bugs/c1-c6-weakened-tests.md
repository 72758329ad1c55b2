# C1 to C6: weakened tests

Found by a model that read the tests' history and wrote none of the product.

**Symptom.** Limits had risen and workloads had fallen after failing runs, so the tests passed while the targets were missed.

**Fix.** Each test has its earlier limit and workload. One that the client misses is an expected failure. It first asserts the looser limit,
so a further regression fails with another message.

| id | test | result |
|---|---|---|
| C1 | `a_pause_that_ends_just_after_a_window_hides_no_claim` | passes |
| C2 | `hostile_peers_delay_no_sync_beyond_the_limit_of_its_link`: the maximum, also with a hostile majority. `simulate delay` exits with 1 again. | fails, T13 |
| C2 | 20 s in `false_claims_at_the_ends_of_two_windows_...`, `peers_that_take_turns_...` and both `stallers_...` of `late_claims.rs` | two pass; two fail, T13 |
| C2 | 1 s for a later close race in `seven_hostile_peers_of_twenty_cause_no_refusal_...` | passes |
| C3 | The phases of `power_losses_a_fork_and_hostile_sources_cause_no_collapse` | passes |
| C3 | The population tests' first loads, in `overloads_and_faults_at_the_target_capacity_cause_no_collapse`. They were set before the model had the costs of real nodes. | four of five fail, C7a |
| C3 | Both pool floods send the second and third batch of payments from one address. | pass on 4 nodes; not run on 24 |
| C4 | `a_remembered_peer_that_has_recovered_prevents_a_lighter_tip`, with 19 hostile peers | passes with default settings |
| C4 | `the_client_reads_only_what_it_requested`: 100 KB | passes by TCP; 317 KB of unrequested datagrams, T13 |

The delays follow from promise 1: each peer that has not failed keeps its timeouts, so seven that claim in turn cost over 5 s each. A phone cannot refuse a datagram
before it has arrived. [T13](t13-needless-refusals.md) has the fixes and the failed attempts.

**C5.** The audit's change had two parts. Probing for longer only adds evidence. Timing a reset from the oldest unanswered request matches the client's timer.
But the reset of an idle stream also started a wait, which could excuse a peer that had missed nothing. It no longer does (`test_reset_is_no_timeout`).
A peer that has answered needs no timing now, since the audit excuses no overruled claim.

**C6.** `distant-honest-peer` and `connection-resets` allow no refusal. `starved-request-flood` allows only `silent_higher_claim`, for at most a third of the phones;
320 of 1,463 refused at 110,000 blocks on 3 shared cores. All of the burst of `reorg-burst` must overlap the reorg. That target needs an idle machine, so
`burst_on_a_slow_link_overlaps_the_reorg` requires it on a slower link.

**Mutants.** Of 166 mutants in the verifier's lines that changed after a475eb0, 50 passed its own tests: only the client's tests covered known tips, standing claims and the new timer rules.
`known_tips.rs`, `standing_claims.rs` and `machine_windows.rs` catch all 50. The pass of `scripts/check-removals` was not repeated.

**Two rules, two runs.** When the default lost its quorum, the tests that assert "never overruled" could no longer fail. The client's decision tests now run
with both settings, and so do the verifier's that need no quorum, and the four scenarios that have one. `hostile-third-default.toml` is the twin of `hostile-third.toml`.
The decision tests take twice as long.

**A test that failed now and then.** The demo's test required a fork point of at least 2,500. The report names a proof header, the history ends at the present time, and so
the headers' heights are random: one of 30 runs had none between 4,236 and 10,000. The test now requires one of the proof's actual headers, from the last one at or below 6,667.

**Release checks**, at 4 million blocks on 3 shared cores, with the dev profile. `connection-resets+quorum` passed. In `hostile-third-default`, 212 of 509 phones refused, all with
`silent_higher_claim`. `reorg-burst` missed its overlap, because the load generator started the burst 2 s late. The whole script was not run. It cannot pass while
`measure-adversaries` misses its targets (T13).
`hostile-third` missed its p99.9 of 20 s with 25.2 s.

At dc92a13, on 6 or 7 cores each, the demo and 21 of the 23 scenarios passed. None had a violation. `hostile-third` missed its p99.9 with 24.0 s,
and in `reorg-burst` only 993 of the 1,000 syncs overlapped the reorg.

**Later changes.** A model that wrote none of the changes read those to existing tests from 0f58631 to b6f45f4, and that to the demo's test. No checker, judge or scenario changed.
Another such model read those from 51852c3 to e50d4e3, whose rows begin at `a_peer_that_knows_of_no_tip_...`. Again no checker, judge or scenario changed.

| test | verdict |
|---|---|
| The demo's fork point | Justified: the bound follows the proof's actual headers. |
| `a_sync_whose_data_is_dropped_makes_few_connects` | Its peers gained the overload mark. Without it, a sync makes 9 connects against a limit of 4. That workload is an expected failure again (L1). |
| `a_link_that_loses_a_fifth_of_its_packets_settles_a_dispute` | Deleted with the first congestion mode. Restored, and passes. |
| `a_send_error_moves_only_the_sent_requests_of_its_machine_to_noise` | Lost the assertion that a claim's timer runs. Restored, and passes. |
| `a_known_tip_near_the_winner_costs_no_round_trip`, and the verifier's test of a heavier known tip | Justified: both required the adoption of less work than a known tip (T7). New tests require a refusal. |
| `hello_of_more_than_one_fragment_is_refused` | An unfinished oversized `Hello` is discarded until its timeout, and no longer penalized at once. Its other cases are stricter. |
| `version_3_opens_with_every_send_...` | Justified: format 3 cannot prove `not_sent` (W8). |
| `a_peer_that_knows_of_no_tip_prevents_a_lighter_fork` | Passed only with a new input. The old one, a node of commit a475eb0, is an expected failure again (T7). |
| The wallet tests' `lock_state` | Gained a tag, so three tests lost their empty lock file. Restored. Two pass unchanged. `strict_timeout_ends_the_wait_for_another_writer` has both inputs, and requires `unknown` with `save_error` instead of an error for the empty file (W24). |
| The manual's `restore_node` | No longer restored a backup that ran beside the miner. Restored, and passes. |
| `unready_node_names_the_tip_of_a_seed_and_not_that_of_a_stranger` | Ignored the answers that name the unheard tip. It checks them too, and passes. |
| `a_known_tip_expires_only_by_a_ready_answer_...`, and `CatchingUpSource` | Justified: expiry needs a withdrawal (T33), and a node's test requires one. |
| `released_files.rs`, `unreachable_seed_with_the_own_key_...` and three tests of `own_key_seeds.rs` | Need `no_replicas` to become ready. Justified: the old input is also a stale replica's (O19). Tests with that input require unreadiness, so the upgrade has a manual step. |
| `replica_finds_its_primary_although_a_load_balancer_always_selects_itself` | Justified: no node could pass. Its replacement covers 32 dials to itself, with and without `advertise`. |
| `sent_payments_are_followed_and_confirmed_together` | Justified: it required `not_accepted` for a mined transaction (W24). |
| `wallet_faults.rs` | Stamps each copied state, which keeps `not_sent` and errors reachable, and requires both. No test injects these faults into a state that counts as a copy. |
| Three tests that pass a key of 64 digits | Justified: they supply the key's file, which the fix of O5 requires. |
| `node_stops_if_it_cannot_write_its_event_log` | As strict, with `EFBIG` instead of `ENOSPC`. |
| The overload detector's test, and the population model | The same rates and limits. Each phone is one source, so the model has no shared addresses. |
| `a_wildcard_search_domain_hides_no_result_...` | Justified: four of its five cases remain. The fifth was an exact match, which the tests of the hosts file and of the first candidate cover. |
