# The packets of a sync

## Problem

Packets decide a prover's capacity ([admission](admission.md#roofline)). Relaying raised it to 1.5 times that of 0.4.0, but under the fork it stayed at 0.9 times.

`cargo run --release -p superblock-simulator --example measure_packets` counts what a relayed sync costs the honest nodes, in both directions, over 128 tips of a
history of 4 million blocks. Returning phones have been offline for 10 minutes to 30 days. Cells are packets and bytes.

| message | before | now | least |
|---|---|---|---|
| hello | 2; 170 | 2; 170 | 2 |
| 8 relayed claims | 2; 811 | 1; 712 | 1; 570 |
| update, returning | 6.50; 6,051 | 5.50; 5,669 | 4.6; 4,100 |
| update, new | 11.91; 12,539 | 10.60; 12,625 | 8.7; 9,700 |
| fork search | 3.10; 2,033 | 3.01; 2,031 | 2 |
| audit | 32.90; 35,215 | 25.91; 32,883 | 21.5; 27,100 |
| **returning phone** | 10.50; 7,032 | 8.50; 6,551 | 7.6 |
| **new phone** | 15.91; 13,520 | 13.60; 13,507 | 11.7 |
| **returning phone, with a 30% miner's fork** | 46.50; 44,433 | 37.41; 41,619 | 31.1 |

The request for claims now shares a packet with that for the update, and counts there.

The *least* is calculated. It counts 32 bytes for each hash that the verifier cannot compute, 64 for each signature, and nothing for numbers.
A sample is 9.7 tree nodes, 5 interlink entries and a payload root, and the bound needs 54. The packets assume 1,353 bytes each, and one request for each round.

## Changes

Packets saved for each sync, by each change alone. The first two rows are from a history of 300,000 blocks, and the others are differences between the table's columns.

| change | returning | new | fork |
|---|---|---|---|
| A wider margin for the work at the fork point | | | 1.9 |
| Data replies of 1,372 bytes, not 1,200 | 0.6 | 1.0 | 4.4 |
| Requests to one machine share a packet | 1 | 1 | 2 |
| No overlap of k blocks and no interlink in an update | 0.4 | | 0.4 |

**The repeated audit.** A trace of the benchmark showed 96 samples in two rounds, where the bound needs 54. Samples start at an interpolation of the work at the fork point,
and those above the true value do not count. Its margin allowed for a daily swing of the hash rate, and the generator's is weekly. That depends on the history: 0.4.0 has the same
fault, and about one tip in nine has it. The history that I first measured had it in every sync, with 70 packets each. Mean samples on 128 tips, by the margin's share of the distance to the next proof header:

| a 16th (before) | an 8th | a quarter (chosen) | a half | no interpolation |
|---|---|---|---|---|
| 60.6 | 57.7 | 56.7 | 57.1 | 57.9 |

My first guess was the 64 further samples of a leader with a low score. They were not drawn, and are unchanged.

**Large replies** are requested by a `length` that is a multiple of their chunk, so 0.4.0 needs no negotiation. 1,372 bytes fit IPv6 in an MTU of 1,420. On a smaller MTU, a sync loses
its first update but for the last chunk, and then uses 1,200 bytes. The first version repaired every loss in small chunks, which made a lone large chunk worthless.

**Incremental updates** need to know that no reorg reaches below the rounded height. Without the checksum, an ordinary reorg would cost some phones a round trip.

**One large audit in each plan.** The changed timing made two tests of siblings end in `header_budget`. Two tips had got their proofs together, and one plan drew 220 samples for each, before either could
stand in for the other. Now only the heaviest draws. With 150 seeds of `forking_miners`, refusals fell from 2 to 1, and the p99 from 997 headers to 874. Preferring a prompt tip was no better.
The remaining refusal downloads about 50 headers for each new block, because only an update from the stored chain is incremental.

## Capacity

`scripts/measure-overload --quick`, 0.4.0 and this work alternately, three times on 32 AMD EPYC cores, with eight instances at once. This build also has the signed load reports.
Each cell has one run for each history. The host took CPU time from the first run of 0.4.0, so the ratio of the medians omits the first pair. No run had a violation.

| case | 0.4.0 | now | ratio | packets for each sync |
|---|---|---|---|---|
| uniform | 144, 144; 220, 202; 220, 220 | 420, 457; 457, 497; 420, 457 | 2.1 | 28 to 14 |
| Zipf | 144, 171; 202, 260; 220, 220 | 386, 497; 457, 355; 420, 386 | 1.8 | 28 to 15 |
| fork | 55–66; 92; 92–109 | 100–140; 109–118; 109–140 | **1.3**, for a target of 1.5 | 54 to 46 |

These counts include packets between nodes, payments and repeats. Under the fork, three phones in ten enter at an idle fork node and ask five to seven honest peers directly, which costs
about 12 packets more. Under load, those phones also take two more round trips, which decide the p99.

## Not built

| option | gain, calculated unless it says otherwise | why not |
|---|---|---|
| The exact stored height, in place of 15 later hashes | 0.4 packets | It identifies the phone's last sync, and multiplies the node's cache by 16. |
| Bit-packed headers | 2 of 39 bytes | A second encoding of headers. |
| Samples without their parent's duplicate hash, with numbers as differences | 5% of an audit | A second encoding of openings. |
| One opening of 64 blocks | 1.2 packets of an audit | A round's questions would depend on the node's release. |
| Numbering tips at their first sample | 0.3 packets | It changes the proof of the bound. |
| Fewer bytes in relayed claims | none | Eight claims fit in one packet. |
| One system call for a reply | none | Nodes already use segmentation offload and `io_uring`. |
| No early download before half of the peers have answered | measured: 3% of the headers with near hostile peers | One more rule. |
| The rival's proof as the guide of the fork search | measured: none | |

## After a ticket

On 20 one-core provers with 3 monitors, 100 ms links and 2 million phones in 20 s, a sync cost a prover 14.2 packets. The target was 11. Without retries and second hellos, the calculated parts were:

| part | before | now | change |
|---|---|---|---|
| hello and ticket | 2 | 2 | |
| attestations | 2 | 2 | |
| requests for the claims and the update | 2 | 1 | joint bundle |
| the claims and the update | 6.5 | 5.45 | packed claims, -0.4; the tail, -0.65 |
| between nodes, at 2,000 syncs/s for each prover | 0.85 | 0.25 | longer batches |

**The joint bundle.** A sync that had waited did not request the update with the claims, because a new block between the attestations and the claims wastes it: about 7% of the syncs at one block in 5 s, at six packets each.
Now the node holds the update until it has the claims, and sends that of the heaviest claimed tip. The wallet tries a complete answer for whichever tip it needs, since the tip's hash authenticates it.
Only a sync with a ticket does this. For any other, the update's transfer overlaps the relay's wait, and the claims stay in a packet that fits every MTU.

**Packed claims** follow the update's last chunk if both fit 1,372 bytes, which they do in about two syncs of five.

**The tail.** Three attestations took about 750 bytes of their packet. If they agree, their claim is now sent once, and the update's last 900 bytes or so fill the rest. Using the end keeps the other chunks aligned, so a repair is unchanged.

**Longer batches.** Each relay asked 22 machines 20 times a second. While wallets wait in its queue, it asks the peers every quarter of that wait, at most every 250 ms, and the monitors as before.
The answers of such a batch are spread over its interval. Together they would take about 130 ms of the core, which the gate reads as an overload.

**Retries** inherited a ticket but not the knowledge that its machine accepts bundles, so they sent 3.6 packets where a first attempt sent 2.15.

On that cluster, the joint bundle, packed claims and longer batches together gave 13.3 packets. Of those, the update and the claims were 6.1, and the nodes' own traffic 0.3. That run had neither the tail nor the fix of the retries, which were 35% of its phones.

On one machine, `scripts/measure-overload EXECUTABLE overload monitors no-payments --quick --packet-cost 200 --capacity 150 --factor 3` counts the phones' packets, with second hellos and waits.
Its history had 400,000 blocks, and updates of about 7,200 bytes. Other work shared the cores, so these runs compare poorly: in the worse ones the tunnel dropped packets at the onset.

| nodes and wallets | packets from and to phones, for each sync | dropped |
|---|---|---|
| before | 7.0 and 11.1 | 1.0 |
| joint bundle, packed claims and longer batches | 3.8 and 8.9 | 0.1 |
| with the tail, three runs | 3.5 and 8.2; 6.1 and 10.3; 11.1 and 14.0 | 0; 1.6; 5.3 |
| nodes of 0.5.0 and new wallets; the reverse | 8.1 and 13.0; 9.8 and 13.3 | 4.4; 3.2 |

The joint bundle, packed claims and longer batches were not measured apart.

**What failed.** The load's observer attributed a joint answer to the requested tip, and reported 34 false violations of `single_chain_proof` in one run. It now records it for the claimed tip that it ends in, and any other for the requested one.

| not built | calculated gain | why not |
|---|---|---|
| The claims requested with the attestations | 2 | A monitor that sees the draw could mark its honest peers. Drawing again after marks gives it two tries. |
| All peers' claims with the attestations, and the draw afterwards | 1.4 with 20 peers | It grows with the list, discards claims that have arrived, and nonces must derive from the monitors' challenges. |
| The attestations with the ticket | 2 | The marks and the floor would be as old as the wait, and every hello of a surge would wait for a batch. |
| Padding the last chunk, so that the claims share its write | no packet | A small MTU would lose every chunk, and the wallet would not learn why. |
| Numbers coded by their expected size | 0.25 | A second encoding of headers. |
| One hash for the peaks that a path shares with its root | 0.1 | It changes the trusted core. |
| Datagrams of 1,452 bytes | 0.3 | Many mobile paths have an MTU below 1,500. |
