# The final check

This is a model's independent check. The model wrote none of the product before it, and did not read the testkit's
checker. It listed what the requirements, the README and `docs/` promise about behaviour, and wrote the recorder and
checker in [`audit/`](../audit).

## Method

The recorder runs `superblock sync --json` and `confirm --json` with state files, and posts four payments a second.
Wallets are long-lived, new, or 10 blocks to 30 days old. They use the whole address book, or are given one, three or no
honest peers among up to 8. 3% of the calls get SIGKILL within 50 ms. It also polls each honest node's status twice a
second, and downloads its proof after each change of tip.

The checker builds a block tree from the generated history and the nodes' `block_mined` lines. It recomputes each mined
block's work and puzzle, and verifies proofs with the Python verifier. It does not take the client's word that a peer was
unreachable: a peer that answered the same machine's probes throughout a sync counts as reached. A hostile chain that is
not valid counts as having no real work. `audit/check` plants 22 faults in a real record and requires each to be reported.

Limits of the method:

- Client connections are encrypted, so the record has each peer's claim as the client reports it, and whole proofs only
  from HTTP.
- A mined block's hash is recomputed only where it appears in a downloaded proof. `verify-store`, which is the product's
  own code, revalidates the rest of the final directories.
- A log line shows that the node says that it has flushed. Only a power loss tests that statement.
- `superblock load` adds traffic, and its syncs are not checked here.

## Promises that a record shows

| promise | checks |
|---|---|
| A client that reaches an honest node never adopts less real work than that node's | `work_of_answering_peer`, `work_of_reachable_peer` |
| The adopted tip is within k blocks of the honest peer's, unless that peer lags or was outmined by more than the close-race margin | `within_k_blocks`, `stable_tip_is_k_deep` |
| Without a verifiable proof the client reports no tip | `tip_or_refusal`, `unverifiable_tip_refused` |
| No tip has less work than the stored one or `minimum_work` | `wallet_work_rises`, `minimum_work` |
| An honest peer is never blamed, and no peer causes an error | `honest_peer_not_blamed`, `no_client_error` |
| A sync takes under 1,000 headers and at most 45 s (1 s is allowed for scheduling) | `header_budget`, `deadline` |
| A reorg is reported exactly when the previous tip is orphaned, with a block of both chains | `reorg_reported`, `reorg_common_block`, `previous_tip_is_last_result` |
| A killed wallet keeps its state | `state_file_intact`, `previous_tip_is_last_result` |
| A confirmation cannot be forged, miscounted or hidden | `confirmation_is_real`, `confirmation_not_hidden`, `transaction_id`, `block_payload` |
| Every served proof is consistent and from one chain | `proof_verifies`, `proof_is_one_chain` |
| Nothing is served before it is saved | `served_tip_is_saved` |
| Proofs stay under 1,000 headers across restarts, and are built once per tip | `proof_size`, `one_proof_build_per_tip` |
| After a crash a node has its acknowledged chain or the commit in progress, with matching interlinks, and needs no repair | `saved_blocks_survive`, `disk_is_valid`, `disk_interlinks`; any error line in a log is a violation |
| A node starts as `syncing`, and catches up before it vouches, also from an old or empty disk | `starts_not_ready`, `catches_up_before_ready`, `vouches_only_when_ready` |
| Nodes save only valid, heavier chains, log the right fork height, and converge after a partition | `mined_block_is_valid`, `saved_tip_is_valid`, `node_work_rises`, `logged_fork_height`, `nodes_converge` |

## Promises that a record does not show

The assertions of each named test were read. *By hand* means run once during this check, on 600,000 blocks.

| promise | evidence |
|---|---|
| The error probability is 2^-64 | No run can show it. [security.md](../docs/security.md) proves it; `the_leader_answers_enough_samples_for_the_security_level` counts the samples, and `a_liar_passes_sometimes_at_a_low_security_level_and_within_the_bound` tests the bound at 2 bits. |
| The superblock fork would win under the papers' rule | `plain_best_argument_rule_picks_the_superblock_fork_but_not_the_private_fork` |
| 1,000 clients on 20 provers during a 6-block reorg | The bounds of `scenarios/reorg-burst.toml`, judged by the testkit's checker |
| A connection, and an HTTP reply, answer from one snapshot | `a_connection_answers_pipelined_requests_from_its_first_snapshot`, `no_http_reply_combines_two_forks` |
| A crash at any operation, torn writes included, leaves the old or the new chain | `crash_at_every_operation_leaves_the_old_or_the_new_chain`, `every_removed_flush_is_detected` |
| A failed write stops the node and loses no saved block | `full_disk_publishes_nothing_and_stops_the_store`; by hand, with a file size limit |
| Corrupt history is not served, and is repaired from peers | `flipped_bit_anywhere_in_a_segment_is_detected_and_never_served`, `corrupt_history_is_repaired_before_the_node_is_ready`; by hand: 500, then 200 and a valid directory |
| A backup of a running node is valid | No test; by hand, 20 of 20 while it mined a block every 20 ms |
| SIGTERM gives status 0, keys are private, HTTP errors are as listed | `key_file_is_private_and_is_never_replaced`, `each_error_names_its_cause`; all three by hand |
| A directory or state that is in use, newer or of another network is refused unchanged | `directory_in_use_is_refused_but_readable`, `newer_version_is_refused_and_unchanged`, `newer_version_and_other_network_are_refused_and_kept` |
| A hostile full node cannot fill the disk, and future blocks are deferred | `low_work_header_flood_writes_nothing`, `future_block_is_deferred_without_penalty`. The audit's hostile nodes serve only clients. |
| Connections are bounded | `idle_connections_are_evicted_for_new_clients`, `each_quota_closes_the_connection_and_releases_its_snapshot` |
| Replies cannot be replayed; peers are uniform and from distinct networks | `a_recorded_response_fails_on_another_connection`, `first_eight_are_uniform`, `keys_and_network_groups_are_distinct` |
| A wrong clock or a suspension gives no wrong tip | `wrong_clock_blames_no_peer_and_adopts_no_fork`, `suspension_in_any_phase_returns_the_tip_after_it`, both with a simulated clock |
| A corrupt state is reported and replaced; two processes can share one | `corrupt_state_is_reported_once_kept_aside_and_replaced`, `state_survives_concurrent_processes_and_kills_during_the_write` |
| Follow mode, cancellation, and no direct connection beside a proxy | `follower_reports_new_tips_reorgs_outages_and_a_frozen_network`, `cancelled_call_closes_its_connections_and_keeps_the_reorg_notice`, `proxy_carries_everything_and_its_failure_causes_no_direct_connection` |
| `generate` is reproducible, `demo` adopts the honest tip and cleans up, `verify` refuses inflated claims | `history_is_reproducible_and_passes_full_validation`, `every_phone_adopts_the_honest_tip_and_no_file_remains`, `inflated_claims_are_not_verified` |
| The systemd unit works; the library works on a phone or through Tor; a wallet's state survives a power loss | Nothing shows these. |

## Rehearsals on loopback

`python -m superblock_audit.loopback` with 8 honest and 14 `mixed` hostile nodes, under kills, pauses, and old and empty
disks.

| run | code | history; fork depth | syncs | violations |
|---|---|---|---|---|
| 1 | 3747c85 | 4,000,000; 50,000 | 1,667 | 0 |
| 2 | 3747c85 | 200,000; 2,000 | 20,731 | 0 |
| 3 | 8583b34 | 200,000; 300, and a 70-block reorg | 12,565 | 6 |
| 4 | 8583b34 | as run 3, with the replaced check; no deep reorg occurred | 13,415 | 0 |

In run 3, six new wallets **with no honest peer** adopted a padded `hidden-fork-point` chain. The check demanded a valid
chain, because security.md said that such a client can adopt "a valid lighter fork". The product checks only the proof in
that case, and a little padding is invisible in a proof. The page was corrected. The check now downloads the adopted proof
and verifies it, and the model that wrote the client reviewed that change. Run 4 had two such adoptions, and both proofs
verified.

The failed write by hand found a wrong file name in its error: `chain.log.tmp` for `chain.log`. 41d83a7 fixes it.

## Runs on separate machines

4 million blocks on 12 mining nodes, each a 2-core virtual machine, with 1.5 live blocks a second. Four disks were limited to
100 IOPS, so that flushes are slow. Three 8-core virtual machines each ran 96 wallets, 60 syncs/s of `superblock load`, and
8 hostile nodes that followed the live chain: 14 strategies in all. A power loss kills the processes and discards unflushed
writes. Clocks were allowed to differ by 50 ms.

| seconds | faults |
|---|---|
| 0 to 130 | A partition of 7 and 5 nodes, both mining; two power losses and a pause |
| 130 to 165 | The heal, with 24 power losses in its first 6 s, the last of all nodes; two old disks, and an empty one that loses power while it catches up |
| 165 to 365 | Every 3 to 7 s, a power loss of 4 or all 12 nodes, or SIGKILL of 4 |
| then, 125 s | Pauses of 4 and of all nodes; a 70 s partition of 6 and 6 that also cuts one client machine off from one side; a power loss of all nodes |

**Run 1, 76689ba: 36,220 syncs, 226 power losses, 3 violations, all caused by the fault script.** It replaced three disks
without killing their nodes, so the new processes logged "Address already in use". All other checks passed, with reorgs of up to
79 blocks. Meanwhile a separate review found a way to make a client adopt a lighter fork, which b0be205 fixes
([security-holes.md](security-holes.md)). **This run had that bug and did not trigger it**: a clean record shows only the
behaviour of the strategies that ran.

**Control.** After run 1, four nodes ran for 12 s with `fsync` and `fdatasync` replaced by empty functions, and then all 12 lost
power. `saved_blocks_survive` failed for exactly those four, which had each lost 18 blocks.

**Run 2, aed7380, with that fix and the same faults: 31,330 syncs, 226 power losses, and 5 violations that a clock offset
explains.** In all five, one client machine saw one node's tip 53 to 55 ms before that node logged it as saved. The 50 ms
allowance had been an assumption. The offsets were then measured apart from the record, from the instant at which each node's HTTP
`Date` header changes: that node was 64 ms ahead of that machine, and the others were between -25 and 30 ms. With every
timestamp corrected by its machine's offset, and the allowance *reduced* to 20 ms, the same record passes all 742,448 checks. The
run was not repeated, and the correction was a one-off script, which a second model read and agreed with.

| run 2 | |
|---|---|
| adopted tips compared with an honest peer that answered; that the probes reached | 56,636; 49,976 |
| recoveries compared with the last acknowledged tip | 254; one found a commit that had not been acknowledged |
| deepest reorg, of a node and of a wallet | 80 blocks; 27 wallet reorgs were deeper than k |
| confirmations | 2,718 |
| most headers in a proof; in a sync | 331; 910 |
| hostile tips adopted | 119, all of valid forks: 109 with no honest peer, and 10 whose only honest peer was unreachable |

### What the passes do not say

- **"Within k blocks" holds only in security.md's form.** 4,946 times a client adopted a heavier chain that had forked from an
  answering honest peer's more than k blocks back, and in run 1 three honest peers lagged by more than k. The requirement, read
  literally, asks for a refusal there. The client refuses only in a close race.
- **Refusals were frequent.** Of 11,071 syncs with the whole address book, 4,025 were undecided: 2,947 met the `close-race` node,
  658 fell in the first partition, and 418 met a silent higher claim, around restarts. Wallets with one honest peer and no
  replacements decided only 29% of their syncs. `superblock load`, which knew only the honest nodes and did not retry, was refused
  in 36% of 88,136 syncs, three quarters of them for `too_few_peers`.
- **Some syncs were slow.** With hostile peers stalling and honest ones restarting, the slowest took 40 s.
- The 80-block reorgs took place in the heal's first second, so few of its power losses can have hit one in progress. The store's
  crash tests cover that case.

## The check of 0.2.0

Another model, which wrote none of the product either, repeated the check after datagram claims, admission, `Resume`, index files
and the proof cache. Payments now have 16 KiB, so that nodes seal segments and write index files, and wallets also confirm
transactions of the generated history.

| added promise | evidence |
|---|---|
| A datagram failure or a resumed connection causes no blame and no lighter tip | The existing checks, now over UDP, with packet loss and 10 hostile datagram faults |
| Admission omits no peer | `given_peers_are_asked` |
| Only a returning wallet's `sync` is `overloaded`, only if its honest peers were busy, and within two thirds of the deadline | `overloaded_only_if_busy`, `admission_time`. The first sees only that a node's `busy` counter is above 0, not each reply. |
| Index files and the proof cache change no answer and fail no start; a damaged index file is replaced | `superblock_audit.derived_files`; `confirmation_not_hidden` and `proof_verifies` after power losses |
| A wallet state of 0.1.0 opens | 4,198 syncs started from one |
| A claim is authentic and fresh, and a replay is safe | Not in a record: `any_altered_request_or_reply_is_rejected`, `a_reply_to_another_request_is_rejected`, `a_replayed_request_gets_another_nonce` |
| A resumed connection answers for the claimed tip or closes | `a_resumed_connection_answers_every_request_for_the_claimed_tip_across_reorgs`, `a_resumption_of_an_unknown_tip_is_refused` |
| A custom dialer sends no datagram | `custom_dialer_sends_no_datagram` |

| run | code | syncs | violations |
|---|---|---|---|
| loopback, 200,000 blocks | 35f46fe; 9782832 | 1,084; 1,035 | 0; 0 |
| 3, separate machines, stopped after 165 s for the fix below | 3ed5e40 | 10,007 | **275** of `one_proof_build_per_tip` |
| 4, separate machines, 139 power losses | 9782832 | 21,256 | 0 in 519,431 checks |

**Run 3 confirmed a fault found by reading:** a node built its proof again after writing an index file, with no new tip. Five
nodes exceeded the check's limit, from their second file on. 9782832 keeps the proof. The limit was not changed.

Run 4 had the machines of run 2 and a shorter schedule. It lost no acknowledged block in 159 recoveries.
The clock offsets were measured before and after it, and interpolated before the check: -9 to 21 ms, with an allowance of 20 ms.
One wallet with an honest peer adopted a hostile tip, while a partition cut it off from that peer. So did one on loopback, whose
peer was paused.

**Derived files.** Four chains (a history, two branches, and the lighter one after its reorg) each got the files of all four, with
9 kinds of damage or none of the files: 148 starts and no violation, on 35f46fe and on 9782832. As a control, a build that took a
damaged bucket for an empty one hid 839 of 3,885 payments.

**Not explained.** Nodes with 100 IOPS logged their first status 7 to 8 s after each start from a cold cache, and so made little
progress between power losses 12 s apart. One stayed in `syncing` at one height for 78 s, mostly during the second partition,
although five nodes were on its side. It vouched for nothing meanwhile. `superblock load`, which did not retry, was refused in 49% of
75,427 syncs: 19,744 times for `close_race` and 13,784 for `too_few_peers`.

### Tests that changed with the product

| test | finding |
|---|---|
| `silent_and_unreachable_peers_are_replaced_in_parallel`, by datagram | Looser: 4,650 ms for a measured 4,366 ms. It is now 4,400 ms. The original 4,000 ms is missed, and TCP takes 3,618 ms: that is the price of a whole claim timeout after the fallback. |
| `blocked_udp_falls_back_to_tcp_after_a_bounded_delay` | It accepts a real slowdown of 100 and 50 ms and one more connection. Its limits equal the simulated times, so they have no slack. |
| the wallet's `admission` tests | They had lost the check of each peer's requests, and did not require the last round to be explicit. Both are asserted now, and a client without that round fails. The refusal's lower bound rose from 15 to 21 s. That bound of 21 s then failed 4% of runs, because the last round ends with its replies. The test now has the exact range, 19.5 to 26 s. |
| `a_stream_has_the_claim_timeout_after_the_first_contact`, removed | It still passes, and `hostile_peers_cannot_shorten_a_handshake_by_delaying_their_claims` contains its case. |

## The check of 0.3.0

A third model, which wrote none of the product, repeated the check on loopback at 4 million blocks. The promises in the first table
still apply, with the two promises of [security.md](../docs/security.md) in place of its first row.

### What changed in the method

The checker had still taken the asked peers and the arrival of their claims from the client's report. Now each wallet process reaches
each node through a relay that records the time and size of every packet.

| added promise | check |
|---|---|
| Promise 1: an honest node whose relay saw no timeout, or that answered the probes over an intact link | `work_of_reachable_peer`, with the tip from that node's event log |
| Promise 2: any honest node whose reply the relay delivered | `work_of_answering_peer`; the probes count the supporters |
| A sync asks 8 peers | `eight_peers_are_asked` |
| An undecided `confirm` is `unknown`, never `not_found` | `payment_status` |
| A removed, truncated or altered segment is reported and repaired, in a running or a stopped node | The run fails without both; `saved_blocks_survive`, `disk_is_valid` |

Between 3% and 60% of the links to honest nodes, by kind of wallet, delay each reply by 0.5 to 6 s, drop everything after 1, 2 or 4
replies, or block UDP. `superblock load` adds 100 unrecorded syncs a second.

Not covered: power loss, which only 0.2.0's runs had; replicas, signed lists, `send`, `check_blocks`, follow mode and proxies, which only
tests cover; and the two costs, which `measure-forgeries` searches.

### Runs

*Mixed* has 20 honest and 10 hostile nodes of 10 strategies. *Fork* has 10 honest nodes and 14 that share one lighter fork, which is enough
to overrule a claim.

| code | network | syncs | violations |
|---|---|---|---|
| a build before 821a25a; 821a25a | mixed | 433; 323 | 0, but the recorder was starved: one event loop per call made Python scan all tasks |
| 821a25a | mixed | 898 | **1**: a payment 1,271,125 deep had 1,153,433 confirmations |
| 821a25a | fork, whose false ancestors refute it | 2,632 | 0, with a 50-block reorg |
| 7614a24 | fork | 3,028 | **3** of `work_of_answering_peer` |
| 8ca8119 | mixed; fork, whose hostile nodes were in a close race with each other | 1,180; 2,698 | 0; 0 |
| **8cc1578, final** | mixed; fork | 1,050; 2,514 | 0; **1** of `one_proof_build_per_tip` |

The last violation stands, and its limit is unchanged. That node's count of builds rose by one with each repair, and a read
during a change of tip added another. The four earlier ones were the audit's errors. The same model corrected them, and nobody has reviewed that.

- The count of a deep payment is limited by shown work, as documented. The check now requires the exact depth up to k, and at least half of it beyond.
- One relay forwarded another node's replies to an earlier user of its port, while its own node was paused. It now checks the source.
- Twice a remembered peer's reply was forwarded within milliseconds of a `confirm`'s decision, whose time the record lacks. A remembered peer has now
  answered only if the client reports its claim, or its reply preceded a `sync`'s decision by 0.25 s.

### Findings

**A wrong tip, found by reading, and fixed in a45c078.** The tuning for overload stopped repeating a failed or hanging connection while requests
were paced, but its window still closed. With UDP blocked, an honest peer with a dead replica or one reset was never heard. A grid of 6,272
simulated syncs adopted the lighter fork 340 times, and never after the fix. Every test had passed, and no recorded run reached that path.

**A remembered honest peer did not recover; 8cc1578 fixes that for a prompt one.** After one verified sync in which it was silent or overruled, its
claim counted as late. Twelve supporters then overruled it at once, and the wallet stayed on the lighter fork although the peer was healthy: 152 times
in 100 s. If its reply was merely the last to arrive, no supporters were needed. `work_of_recovered_peer` now applies promise 1 to such a peer if
it never made its relay wait 0.1 s, and passed 1,030 times. In 14 syncs a remembered peer was slower than that, and a lighter tip was adopted.
security.md allows that; the requirement, read literally, does not.

**Refusals are frequent under faults.** In the final mixed run, 46 of 350 syncs with the whole list were refused, 7 of them for `header_budget`.
Wallets with one honest peer among at most 8 decided 100 of 291.

**Scenarios.** No run had a violation, and `demo` passed on the last two commits. The machine's load average was 40 to 125.

| code | missed bounds |
|---|---|
| 821a25a, before the tuning for overload | none |
| 8ca8119 | `restarts`: p99 5.7 s for 5 s, with crashed and silent nodes. `hostile-third`: 1 refusal in 519. |
| 8cc1578 | `restarts`: 5.4 s |

From the first to the last, p99 rose from 3.6 to 11.6 s in `restarts`, from 14.7 to 18.5 s in `hostile-third`, and from 7.1 to 18.6 s on the slow link of
`superblock-fork`. The run between them agrees. The tuning is the likely cause, but the machine was also busier, and the versions were not timed alternately.

### Tests that changed with the product

| test | finding |
|---|---|
| `random_syncs_*` | 2,000 honest tips had become 1,800. Restored: it measures 2,097. |
| `an_inflated_claim_is_refuted_before_*` | 550 headers had become 600. Restored: it measures 522. |
| `seven_silent_peers_cost_one_window` | **Looser.** 4.4 s became 5 s, for a measured 4.89 s (4.52 s over TCP, which had 4 s): the price of a 4 s window and of pacing. Closed ports had 0.7 s and got 2.5 s; the retries of 1 s need 1.32 s, so it is now 1.5 s. |
| `the_only_honest_peer_is_heard_on_a_slow_link_that_others_fill` | **Looser.** Seven flooding peers now cause a refusal in all 4 seeds, because an unauthenticated frame no longer refutes them. |
| `faulty_forks` | **Looser.** Silent claimants of inflated superblocks may cause a refusal, since their score now counts. |
| `lost_datagram_is_repeated_without_a_stream` | **Looser.** If all 8 first datagrams are lost, the client opens 8 connections, as if UDP were blocked. The test has at most 7. |
| `dead_address_costs_one_delay_*` | **Looser.** Two connects replace three, which congested 16 kbit/s links. |
| the scenario checker | It excused a damaged node from promise 1 for the rest of a run; now only until its repair. A node whose clock was ever stepped may still remove blocks at any later time. The exemptions for a flipped bit and a destroyed tip segment are sound. |
| `a_claim_that_another_key_signed_is_not_heard`, returning phones' round trips, both replaced tests of confirmations | As strict. |
| fuzz target `sync` | The promises now allow an ancestor at most k deep. It also spoils the honest peer's datagrams. |
| `each_quota_closes_the_connection_*` | It waits for the release of the snapshot, which the node now retains by hash. Sound. |
