# The final check of 0.4.0

A model that wrote none of the product listed what the requirements and the manual promise, mended [`audit/`](../audit), and recorded
runs on separate machines at commit **5098203**. [final-check.md](final-check.md) has the method. The client changed once more afterwards,
in 9e63f72, and that has had only a loopback run.

**No run showed a lighter tip against an honest peer that answered in time, a lost block, a mixed proof or a false confirmation.**
But the network collapsed under overlapping faults at half of its capacity, and several checks failed.

## Promises

| promise | checks in `audit/` |
|---|---|
| Promise 1, and a tip within k blocks | `work_of_reachable_peer`, `within_k_blocks`, `stable_tip_is_k_deep` |
| Promise 2 | `work_of_answering_peer` |
| 8 peers are asked, and each has its window | `eight_peers_are_asked`, `silent_peer_had_its_window` |
| No tip without a proof, or below the stored or minimum work | `tip_or_refusal`, `unverifiable_tip_refused`, `wallet_work_rises`, `minimum_work` |
| 999 headers and 45 s; no error or blame from an honest peer | `header_budget`, `deadline`, `no_client_error`, `honest_peer_not_blamed` |
| A killed wallet keeps its state, and reorgs are reported | `state_file_intact`, `previous_tip_is_last_result`, `reorg_*` |
| A confirmation is real, and is not hidden | `confirmation_*`, `payment_status` |
| `not_sent` means that nothing left; any other send is stored, tracked through reorgs and mined at most once | `not_sent_never_left`, `send_is_stored`, `confirmed_send_is_real`, `orphaned_send_is_reported`, `transaction_is_mined_once` |
| A proof is of one saved chain, is small, and is not rebuilt per request | `proof_*`, `served_tip_is_saved`, `one_proof_build_per_tip` |
| Saved blocks and interlinks survive a crash | `saved_blocks_survive`, `disk_*` |
| A node catches up before it vouches, repairs itself and converges | `starts_not_ready`, `catches_up_before_ready`, `vouches_only_when_ready`, `node_recovers_unaided`, `nodes_converge` |

**Not exercised:** the 2^-64 bound; the costs of a forgery and a lockout; the quorum after a skipped peer, because a record lacks the draw; replicas, host names,
proxies, signed lists and key rotation; follow mode, `check_blocks` and the bindings; wrong clocks, full disks and blocked logs; reload, drain, backup and
upgrade; a wallet's power loss; hostile members of the peer network; floods from many addresses, and the limits on memory and connections. The harness's request flood
and hostile nodes accept only loopback addresses, so the floods were `superblock load`, and each client machine ran its own hostile nodes.
The header count is still the client's report.

## What the audit had missed

- It excused a peer from promise 1 after a single reset. Now the recorded traffic must show a whole timeout.
- It took a sync's duration, its direct claims, and the peers for `within_k_blocks` from the client's report.
- It made no `send`, and had no planted fault for 17 checks. Now only `proof_size` has none.
- It left packet times out of the clock correction, and told nodes apart by their port alone.

## Loopback

600,000 blocks, on a machine with a load average of up to 200.

| code | hostile nodes | calls | failed checks |
|---|---|---|---|
| about 401a1a6 | 14 of 24, one fork | 547 | 7, the audit's errors: it allowed a first claim 5 s, and applied `within_k_blocks` to an unready node |
| 401a1a6 | 10 of 30, mixed | 160 | 5 of `one_proof_build_per_tip`. At 4 blocks a second and with a starved recorder, 35 of 36 syncs with the whole list were undecided. |
| 401a1a6 | those of the runs below | 1,932 | 260 of the same; one error because the fault script gave two nodes one directory |
| cd35c90 | 14 of 24 | 1,406 | 39 of `silent_peer_had_its_window`: the recorder saw connections up to 0.7 s late, and now takes the kernel's time |
| cd35c90 | 14 of 24 | 839 | none |
| c06b987, with 9e63f72 | 14 of 24 | 880 | none |

## Separate machines

4 million blocks on 20 one-core provers, half of them mining, with a block every 2 s. Fifteen machines ran `superblock load` on 100 ms links, for
`superblock check`. Three machines, one of them also a generator, ran 360 wallets for the audit. Each client machine had 14 nodes on a 50,000-block
`superblock-fork`, and 3 or 9 stallers and forgers that followed the live chain. Clocks differed by at most 25 ms.

Runs 1 and 2 lasted 430 s. Each had 65 power losses, 20 of them at once; 7 kills; 10 pauses of up to 80 s; 6 damaged segments; 3 or 4 old or empty disks; four disks at
100 IOPS; delays of up to 2 s; a 60 s partition; and reorgs of 6, 40 and 60 blocks. Except in the overloads and the fork, 1% of the calls were payments, and 2% of the phones had an orphaned tip.
Run 2 was added because run 1 collapsed at once.

| seconds | phase | run 1: syncs/s, verified | run 2 |
|---|---|---|---|
| 0 to 60 | faults of single nodes | 18,000, **12%** | 9,000, **46%** |
| 60 to 120 | power losses of four nodes at a time | 9,000, **0.2%** | 4,000, **0.1%** |
| 120 to 180 | the partition | 3,000, **0.2%** | 1,500, **0.1%** |
| 190 to 240 | one machine floods four nodes with 8,000 UDP syncs, 800 TCP syncs and 600 sends a second | 5,000, **1%** | 2,500, **3%** |
| 245 on | overload, for 20 s and 10 s | 30,000, **3%** | 25,000, **8%** |
| 300 to 325 | 7 of 20 peers serve the fork | 5,000, **1%** | 2,000, 99.3% |
| 325 on | overload under the fork, for 15 s and 10 s | 15,000, **2%** | 8,000, **8%** |
| 385 to 430 | after the power loss of all nodes | 7,000, **35%** | 3,000, all |
| throughout | 7 of 27 peers fork, stall or forge | 60, **29%** | 60, **46%** |

| | run 1 | run 2 |
|---|---|---|
| syncs that `superblock check` judged | 3,331,554 | 1,540,630 |
| fork adopted with 13 or more honest peers listed | 0 | 0 |
| with 3 honest peers of 17: syncs; fork adopted; of those by the quorum | 15,351; 1,697; 937 | 15,459; 1,445; 932 |
| audited syncs and confirmations; sends | 18,015; 480 | 19,780; 634 |
| with all 20 honest peers listed: calls; verified; fork adopted | 3,840; 3,222; 1 | 5,257; 4,685; 0 |
| with 1 or 3 honest peers, fork adopted: a heavier one was unheard; overruled | 209; 62 | 155; 74 |
| most headers in a proof; in a sync | 363; 999 | 356; 999 |
| longest repair | 136 s | 140 s |

All 20 disks were valid after each run, and `unchecked_count` was 0. The one adoption with the whole list had asked no honest peer with more work.

The nodes accepted almost none of the flood's sends, so run 3 was a pool flood alone: 600 sends and 150 posts of 16 KiB a second for 50 s, which filled the pool, with a kill and a reorg.
No sync, send or confirmation of a load of 2,800 a second missed. The audit's 4,072 calls and 170 sends passed every check.

## Failed checks

No limit was changed. The same model classified these from the recorded packets, and nobody has reviewed that.

| check | run 1, run 2 | cause |
|---|---|---|
| `work_of_reachable_peer` | 87, 31 | **The wallet adopted the fork while an honest peer was up and answered HTTP probes.** The packets confirm that the peer missed its window or round, so promise 1 does not apply. 79 and 23 were behind the generator's address, whose requests an overloaded node drops first. |
| the same and `silent_peer_had_its_window` | 0, 1 each | Not explained. The record has connection attempts for 3.14 s, and none in the call's last 0.5 s. The recorder was slow then, and the peer had no power. |
| `cause_reported`, of `superblock check` | 1, 1 | A bit flipped in a stopped node was reported after 110 and 103 s. The limit is 10 s. |
| `confirmation_not_hidden` | 4, 4 | In five, the only honest peer died during the query, and the wallet stopped after three resets. Four of those gave `not_found` on the answers of peers on the lighter fork. Three more reached the deadline, and gave `unknown`. |
| `one_proof_build_per_tip` | 2, 3 | A repair adds one or two builds, as in 0.3.0. |
| `eight_peers_are_asked` | 2, 1 | The wallet reported claims that were relayed over Noise, which the recorder cannot read. |
| `silent_peer_had_its_window` | 1, 0 | The wallet sent that peer nothing for 1.3 s, and extended the attempt by as much. |
| `work_of_reachable_peer`, `within_k_blocks` | 1 and 2, 0 | The audit timed a wait across a reset from the last request. The corrected audit passes them. |
| `work_of_answering_peer` | 1, 0 | The probes, which count the supporters, had stopped before that call ended. They now outlast the wallets. |

## Findings that remain open

**Overlapping faults start a collapse that sustains itself.** Run 2 verified every sync for 22 s, through a kill. Then a power loss, a pause, a repair and a reorg overlapped,
and 10 s later it verified 3%. It stayed there, under further faults, at 1,500 syncs a second, and recovered only when arrivals stopped. The audit's wallets, most of them behind quiet addresses, still
verified 84% to 89%; the load came from only 15 addresses. The cause was not isolated, and 0.3.0 was not compared. These controls had no hostile peer and no recorder:

| control | verified | median, p99 |
|---|---|---|
| 18,000 a second for 15 s, a 10 s deadline, no fault | all | 0.25 s, 0.35 s |
| the same with the payments and orphaned tips | 70% | 4.5 s, missed |
| 9,000 a second for 30 s, two kills, a pause and a reorg | all | 0.22 s, 7.6 s |
| the same with the payments and orphaned tips | all | 0.5 s, 10 s |

**"Reaches one honest node" holds only in the form of [security.md](../docs/security.md).** An overloaded honest node does not protect a phone whose other
peers are hostile. Neither does one that has less work than the fork because it is catching up or damaged: 36 and 28 wallets with one honest peer adopted the fork that way.

**Recovery is slow under overload.** An empty disk had not caught up after 210 s in run 1, and took 206 s in run 2.
