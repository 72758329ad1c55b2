# Checking the promises of 0.5 on real processes

A model that wrote none of the code recorded wallets while links and nodes failed. It found three ways to a lighter fork, which are fixed, and two causes of refusals, which are open.
On the final code (e109a923), a fork won only without monitors, within the two limits that [security.md](../docs/security.md#timeouts) states.

## Method

The network had 17 honest peers, 7 on a fork or stalling, 3 monitors, and one entry with 3 machines and a WebSocket. The chain had 20,000 blocks, and a new one every 2 s.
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

## Bugs

In the first three, 7 of 8 peers are on a fork.

| trigger | result | state |
|---|---|---|
| No monitors. After the hello, the phone's firewall denies only the honest peer for 1 to 3 s. | The denied time counted towards its window: 8 forks in 53 calls, and none with 0.4.0. | Fixed: 0 of 44. |
| No monitors or UDP, and a silent resolver. The route to the honest peer is missing from 2.5 to 6.5 s. | A query for the NAT64 prefix counted as a pending connect, so no SYN was ever sent: 3 forks in 8 calls, and none with 0.4.0. | Fixed in 22091bc2: 0 of 23. |
| Compromised monitors. All routes are missing from 0.15 to 9.3 s. | Listed IP addresses stayed unresolved, so the floor replaced the honest peer's window 17 s later: 2 forks in 539 calls with random or similar faults. | Fixed in 0084cb04: 0 of 60. |
| The list has no entries. A hostile first entry replays valid load reports that are 12 s old. | A report of 0 s confirms a wait of 8 s, and one of 11 s a wait of 40 s. One of 35 s gave `overloaded` in 15 of 15 calls, on an idle network. | Open. Forged, stale and future reports have no effect. |
| With monitors, three or four hostile entries in a row give tickets, and then no attestations. | The sync asks no other machine for up to 20 s, and ends in `no_verifiable_proof`: 5 of 145 calls whose first entry was hostile. | Open. |

The last two were measured shortly before the final commit. The tunnel signed those reports with the honest nodes' keys.

## The final code

| run | calls | lighter forks | other violations |
|---|---|---|---|
| 7 of 8 on a fork, 33 kinds of link faults, no monitors | 369 | 11, each with loss between the phone and only the honest peer | 0 |
| The same faults with monitors or entries | 189 | 0 | 0 |
| Outages, queues and denials of 1 to 3 s, the first two bugs, and replayed attestations | 384 | 4, each with an outage of 1.5 s and an honest round trip of 3.2 s | 0 |
| Compromised monitors and lost routes | 60 | 0 | 0 |
| Kills, pauses, partitions, old and empty disks, and reorgs, beside 40 calls a second and bursts of 500 | 428 | 0 | 0 |
| A rolling upgrade from 0.4.0 with reorgs, and old and new wallets | 890 | 0 | 0 |

On 329 cases of the third row, 0.4.0 adopted the fork in 49, and the final code in 4. The other 45 became refusals at their timeout of 10 s.
In the fifth row, 56 of 249 syncs with monitors refused, and 42 of 60 without, because three peers stalled. In an earlier such run, nearly all refusals with monitors began while two of them were failing or had just restarted.
All 703 syncs of the upgrade verified, and every send that was not `not_sent` was mined in both runs.

Not checked: `wss`, browsers, IPv6, signed lists, `supporter_count`, power loss, and the contents of proofs that no wallet adopted.
