# Checking the promises of 0.5 on real processes

Models that wrote none of the code recorded wallets while links and nodes failed. The first check found three ways to a lighter fork, which are fixed, and two causes of refusals, which are open.
The last check ran ec52111d at 4 million blocks, and samples on c38145c8 and 79984319. It found no lost block. A lighter fork won only against an unheard honest peer, without correct monitors, as [security.md](../docs/security.md#threat-model) states.

## Method

The network had 17 honest peers, 7 on a fork or stalling, 3 monitors, and one entry with 3 machines and a WebSocket. The chain had 20,000 blocks in the first check and 4 million in the last, and a new one every 2 s.
Each call of the command ran in its own network namespace. An IP tunnel recorded every packet, and dropped, delayed, duplicated, corrupted or replaced some.
Firewall rules, routes and signals changed inside the namespace. The rig was throwaway code, and is not in the tree. Its cores were shared, so it judges answers and not speed.

The checker verified each claim in a datagram with the Python verifier, and compared each result with the nodes' event logs and the final chain.
It cannot read Noise, so the wallet's report could add a drawn peer or a claim, but remove none.

| promise | check |
|---|---|
| 1 | The tip has the work of each asked honest peer. |
| 2 | It has the work of each honest claim that was delivered. |
| 3 | With monitors, it has the work of a ready one. A replayed attestation attests nothing. |
| Nodes | A claimed tip was saved, and saved work survives a kill. After an old or empty disk, readiness follows the catch-up. |
| Blame | No honest peer is refuted or marked faulty. |
| Wallets | A call ends in time and under 1,000 headers. Stored work never falls, and each reorg is reported. |
| Payments | `confirmed` names a block of the tip's chain that has the payment. `not_found` is true, and `not_sent` is never mined. |

As a control, two lighter forks, a mined `not_sent`, a false `confirmed`, a false `not_found` and a fall of a node's work were planted in a record. Each was reported.

## Bugs of the first check

In the first three, 7 of 8 peers are on a fork.

| trigger | result | state |
|---|---|---|
| No monitors. After the hello, the phone's firewall denies only the honest peer for 1 to 3 s. | The denied time counted towards its window: 8 forks in 53 calls, and none with 0.4.0. | Fixed: 0 of 44. |
| No monitors or UDP, and a silent resolver. The route to the honest peer is missing from 2.5 to 6.5 s. | A query for the NAT64 prefix counted as a pending connect, so no SYN was ever sent: 3 forks in 8 calls, and none with 0.4.0. | Fixed in 22091bc2: 0 of 23. |
| Compromised monitors. All routes are missing from 0.15 to 9.3 s. | Listed IP addresses stayed unresolved, so the floor replaced the honest peer's window 17 s later: 2 forks in 539 calls with random or similar faults. | Fixed in 0084cb04: 0 of 60. |
| The list has no entries. A hostile first entry replays valid load reports that are 12 s old. | A report of 0 s confirms a wait of 8 s, and one of 11 s a wait of 40 s. One of 35 s gave `overloaded` in 15 of 15 calls, on an idle network. | Open. Forged, stale and future reports have no effect. |
| With monitors, three or four hostile entries in a row give tickets, and then no attestations. | The sync asks no other machine for up to 20 s, and ends in `no_verifiable_proof`: 5 of 145 calls whose first entry was hostile. | Open. |

The last two were measured shortly before e109a923, and not again. The tunnel signed those reports with the honest nodes' keys.

## The final code

The executable was a release build of ec52111d. The forks were 50,000 blocks deep, with 30% of the hash power; two peers had a superblock fork, or one with 15%. Each row is one run unless it says otherwise.

### Failing nodes

Peers, monitors and entries had 152 kills, 84 pauses, 96 partitions, 42 old disks and 11 empty disks, counted by node, beside 42 reorgs of 2 to 12 blocks. Up to two of the three monitors were faulted at once.
The tunnel recorded calls of the command, a tenth of them of 0.4.0. The other syncs came from `superblock load`. For those, a script checked only that an honest node had saved the tip, and how far it lagged.
In the bursts of 10 s the generator lagged too, by up to 51 s at p99, so those rows show safety and not capacity.

| run | recorded syncs | refused | syncs of the load | refused | wrong tips |
|---|---|---|---|---|---|
| Monitors, 4 peers on forks and 3 stalling, 60 a second | 449 | 166 | 11,391 | 1,798 | 0 |
| Monitors, 7 on forks, all honest nodes on 1 core, 100 a second and bursts of 700 | 375 | 67 | 28,157 | 7,799 | 0 |
| The same on 2 cores, 250 a second and bursts of 2,500 | 705 | 17 | 85,996 | 33,052 | 0 |
| No monitors, 7 on forks, 1 core, 50 a second and bursts of 400 | 637 | 3 | 15,260 | 0 | 0 |
| The same, 150 a second and bursts of 1,300 | 629 | 4 | 47,624 | 4,061 | 0 |
| A rolling upgrade from 0.4.0 with reorgs and 7 on forks, then monitors and entries (2 runs) | 2,506 | 0 | 16,781 | 0 | 0 |

In the first row, 99 of the recorded refusals were among 133 syncs that knew no monitors. In the upgrades, 7,494 of the syncs were of 0.4.0, and all 650 sends were mined.

### Failing links

Seven of 8 peers were on a fork, and the honest one's round trip was up to 3 s. Timeouts were 16 to 45 s.

| run | syncs | refused | lighter forks |
|---|---|---|---|
| Random link faults and altered hellos, no monitors | 315 | 87 | 4 |
| The same with monitors | 163 | 46 | 0 |
| Random faults, half of the honest nodes on 0.4.0, no monitors | 206 | 53 | 6 |
| The same cases with the wallet of 0.4.0 | 205 | 58 | 9 |
| All three monitors compromised | 248 | 231 | 3 |
| Outages, queues, denials and pauses while the hostile peers report a load (9 runs) | 1,178 | 542 | 0 |
| Outages and queues on one core with 300 and 900 other syncs a second (2 runs; 364 syncs saw a real overload mark or wait) | 1,019 | 3 | 0 |

Of this release's 13 forks, 9 had an honest peer whose packets were all dropped. One was behind a proxy: the honest link failed for 9 s, and TCP's backoff outlasted the window of 20 s.
In the last 3, the honest peer's name did not resolve, so only the compromised monitors' floor applied. The altered hellos had a false work or tip, which drives the skipping of stale entries and the prefetch.

**The sixth row does not prove the fix of the window rule under a reported load.** Two builds from before that fix adopted no fork either, in 902 syncs with such faults. Only the simulated tests reproduce that bug.
In one of those runs the hostile relays omitted the honest claim, and the honest peer's datagrams were lost until the wallet connected to it. In the traces it connected late or never, and 44 of 45 syncs ended in `deadline` at 28 s. The older build had 42.

### The second checker

[`audit/`](../audit) ran with 16 peers, 4 of them on a superblock fork, and 3 monitors. It also damaged 29 segments, which were all repaired.

| blocks | syncs with an honest peer | refused | lighter forks | violations |
|---|---|---|---|---|
| 200,000 | 951 | 65 | 9 | 1 of `eight_peers_are_asked` |
| 4 million | 529 | 96 | 12 | 3 of `silent_peer_had_its_window` |

The table omits 558 syncs with monitors, of which 75 refused. Each fork won against an honest peer that was not heard. Three more syncs adopted an honest tip with less work than such a peer's.
The packets point to the checker in all four violations, but it was not changed, and both runs count as failed:

- One sync contacted 7 peers directly, and reported 4 more claims. A connection had a request and a reply of a relay's size, which the checker cannot read.
- Two syncs sent hellos to undrawn nodes and connected to them, while looking for an entry. The checker takes such a connect for a request of a claim. All 8 drawn peers answered.

### Verdicts

| promise | verdict |
|---|---|
| 1: the work of a timely honest peer, within k blocks | Held. On ec52111d a lighter fork won 34 times against an unheard one, so the promise does not extend to a peer that is merely running. |
| 2: the work of a delivered claim | Held. |
| 3: the work of a correct monitor | Held. |
| A served proof is of one saved chain | Held for 43,643 claims under node faults, and for the 384 proofs that the second checker verified. |
| Saved blocks survive a crash | Held for 220 restarts, and 30 disks were revalidated. A kill does not drop unflushed writes. |
| A node with an old or empty disk catches up first | Held. |
| No tip without a verifiable proof | Held. |
| Under 1,000 headers | Held: at most 315 in a proof, and 999 in a sync. With two forks and a slow honest peer, some syncs refuse with `header_budget`. |
| One proof build for each tip | Held for 3,167 checks. |
| No honest peer is refuted or marked faulty | Held. |
| Payments and reorgs are reported truly | Held, with 2,287 confirmations in the first table's runs. |
| A call ends in time | One `confirm` under overload took 32.2 s of 30 s. Its last packet left at 30.0 s, and the cause was not traced. |
| An upgrade gives no wrong tip or refusal | Held. |

### After the WebSocket fix

A build of c38145c8, which changes only syncs through a WebSocket entry, ran a sample.

| run | syncs | refused | lighter forks |
|---|---|---|---|
| Failing nodes with monitors and 7 of 24 on forks, recorded | 712 | 23 | 0 |
| Its load of 60 a second | 6,337 | 47 | 0 |
| Random link faults, 7 of 8 on a fork | 411 | 79 | 13 |
| Only the WebSocket entry is reachable, 7 of 8 on a fork (2 runs) | 77 | 77 | 0 |

Of the first row's syncs, 77 reached only the WebSocket entry, and 21 of those refused. On the last row's cases ec52111d also refused, in 20 of 20: monitors exclude no peer from a list of 8.

All 13 forks won without monitors. In 12, every packet of the honest peer was dropped. The other had 30% loss and an honest round trip of 3 s, and shows two details that the manual now states:

- Its full attempt lasted 3.7 s, not 4 s. The rule needs 3.4 s of it, and 4 s since the first request.
- Four SYN-ACKs of the honest peer arrived meanwhile, but for connects that the wallet had closed. So "nothing arrives" means no answer to an open request.

The checker reported no other violation.

### After the ticket fix

Another model ran the rig on 79984319 at 4 million blocks, with 7 peers on forks, and without the checker's exemptions for a dead honest peer, a pause or unready monitors. Each row is one run of 200 s unless it says otherwise.

| run | recorded syncs | refused | syncs of the load | refused | lighter forks |
|---|---|---|---|---|---|
| Failing peers, monitors and entries, 60 a second | 1,075 | 101 | 11,716 | 711 | 0 |
| 1 core, 100 a second and bursts of 700; each burst kills 1 to 3 entry machines and 3 peers for 22 s | 2,417 | 34 | 47,038 | 435 | 0 |
| The same on 2 cores, 250 a second and bursts of 2,500 | 2,430 | 9 | 147,618 | 142 | 0 |
| 1 core, one burst of 900 that kills 2 or 3 entry machines and 4 peers (4 runs of 20 s) | 1,202 | 51 | 43,414 | 3,166 | 0 |
| 1 core, 100 a second, no faults because of an error in the rig (4 runs of 50 s) | 6,391 | 0 | 19,134 | 0 | 0 |
| Hostile tickets of up to 900 s, failing monitors and entries | 1,705 | 39 | | | 0 |
| Random link faults, 7 of 8 on a fork | 1,116 | 265 | | | 29 |

All 29 forks won without monitors, and no packet of the honest peer was delivered: 26 times it was cut off throughout, and 3 times for 9 s. The checker reported nothing else, and saved blocks survived 108 restarts.
In the first three rows, 64 of 116, 31 of 254 and 8 of 284 syncs that reached only the WebSocket entry refused.

**The runs show no gain from the ticket fix, and it may cost refusals behind listed entries.** In the fourth row, half of the recorded wallets were of c38145c8:

| wallets | c38145c8 refused | 79984319 refused |
|---|---|---|
| Monitors, no listed entries | 2 of 596 | 0 of 592 |
| Monitors and listed entries | 36 of 565 | 51 of 610 |
| Of those, `no_verifiable_proof` in each run | 4, 3, 4, 6 | 13, 14, 7, 0 |

Each `no_verifiable_proof` held a ticket of a machine that was killed during the wait. Four were traced, two of them in the second row: they contacted only entry machines until the timeout of 45 s, although most peers were running. That is open.

Not checked: `wss`, browsers, IPv6, signed lists, `supporter_count`, power loss, hostile entry machines, and more than one host.
