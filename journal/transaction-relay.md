# The relay of transactions

## Problem

On 20 nodes, one send of 250 bytes cost 0.4.0 about 1,350 TCP segments and over 100 ms of CPU time, and two sends a second made most of 1,000 nodes unready.

Each node told each of its 16 peers a sequence number, each peer asked for the ids, and the node answered. That is three writes and about one bare
acknowledgement on every connection in each direction, 67 segments per node, to deliver bytes that one segment holds. Each request and response also went
through a blocking thread. At 300 sends a second the 50 ms between lists capped the packets, but the whole pool was ranked again after each change.

**Roofline.** A node must receive the bytes once: one segment, one acknowledgement and one wake-up per send at a low rate, and 52 full segments a second at 300 sends.
The keepalives cost 13 segments a second whatever happens, so anything that fits in them is free.

## Options

`scripts/measure-transactions` on 20 nodes and 3 cores, one run each, with the switches of commit 047d2e56. The figures are per node and second. They include the idle
node, which then took 5 to 7 ms, and at 300 sends 70 segments of the HTTP submissions. The delay is the mean on loopback.

| design | segments at 5 | CPU ms at 5 | segments at 300 | KB at 300 | CPU ms at 300 | delay ms at 300 |
|---|---|---|---|---|---|---|
| 0.4.0 (15 s instead of 20; it saturates the cores at 300) | 354 | 26 | 1,273 | 400 | 123 | 97 |
| batches of short ids to all peers, then a request | 100 | 12.5 | 631 | 210 | 84 | 196 |
| batches of transactions to all peers | 92 | 8.9 | 792 | 730 | 53 | 124 |
| short ids on the push links, then a request | 47 | 7.9 | 319 | 155 | 28 | 322 |
| **transactions on the push links** | 34 | 6.8 | 290 | 226 | 23 | 163 |
| the same, with whole blocks | 34 | 7.5 | 350 | 300 | 28 | 155 |
| the same, in batches of 25 ms | 34 | 6.4 | 376 | 253 | 38 | 45 |
| the same, in batches of 200 ms | 31 | 6.6 | 273 | 241 | 24 | 317 |
| the same, with one selected peer | 23 | 9.0 | 227 | 165 | 32 | 1,023 |

With one selected peer the push links do not connect the network, and each gap waits for a keepalive. With two, a node has four links, and receives a transaction twice.
A request saves those bytes but costs more packets, so only [longer transactions](#a-slow-downlink) use one.

These were rejected on paper:

| option | reason |
|---|---|
| Plumtree's single tree | Each node replaces a peer every 10 s, so a tree of 1,000 nodes would break 12 times a second. |
| Erlay's set reconciliation | It saves the bytes of ids, but needs a round trip on each connection. Ids in a keepalive need no packet. |
| No announcement to a peer that has the transaction | The [fair pool](fair-pool.md) needs every offer. A hostile node could deliver a payment first, and then evict it. Only the bytes are omitted. |
| Short ids of 8 bytes | With thousands of targets, a collision with some payment would take about 2^50 hashes. |

## Results

Commit 3b1e3d98 against 0.4.0, alternately, for the whole network of 20 nodes and per send. The idle cost is included; [other work](large-lists.md) lowered it from 6.5 to 1.9 ms per node and second.

| sends a second | segments, 0.4.0 | now | CPU ms, 0.4.0 | now | mean delay ms, 0.4.0 | now |
|---|---|---|---|---|---|---|
| 5 | 1,340, 1,386, 1,345 | 143, 142, 142 | 127, 108, 116 | 12.7, 12.1, 13.5 | 53, 45, 50 | 49, 44, 51 |
| 300 | 85, 103, 100 | 19.7, 19.7, 22.3 | 11.5, 10.5, 11.7 | 1.3, 1.4, 2.1 | 71, 71, 67 | 190, 202, 213 |
| 300, again | 105, 101, 99 | 19.5, 19.8, 19.1 | 10.7, 12.1, 12.6 | 1.5, 1.4, 1.6 | 68, 71, 73 | 225, 208, 173 |

The second series at 300 also counted the HTTP submissions: 4.7 segments per send in both releases. The runs differ by their random blocks, because a backlog is announced again after each.
Between nodes, a send at 300 a second thus takes 15 segments, against a roofline of 3.5 without acknowledgements. At 5 a second it takes 4.5 per node above the idle rate, against 2.

| mean delay ms at a round trip of 100 ms, 5 sends a second | 0.4.0 | now |
|---|---|---|
| 20 nodes | 370, 380, 382 | 178, 190, 209 |
| half of each release | | 294, 310, 323 |
| 15 of 29 nodes are paused | 468, 488, 528 | 565, 1,259, 1,307 |

At 17 sends a second, a node took 59 segments and 6.7 ms a second among 200 nodes, and 60 and 6.3 ms among 1,000, on 8 cores. None of those became unready in 2 minutes with 3 blocks.
In an earlier run, 7 had been unready at some time; that version of the script also counted the start. The profile is flat: wake-ups and cold caches, two fifths of it in system calls.

In both pool-flood scenarios, with one core and with four per node, all 1,400 payments were mined within 2 blocks. The first version, like 0.4.0 in the same setting,
needed a third block for some in `relayed-pool-flood`.

## A slow downlink

A follower should receive at most 1.2 times the blocks' bytes. With 30 sends of 2,048 bytes a second it received 2.82 times. With 2,049 bytes, which were never pushed, it received 1.26 times,
so the excess was the copies on its push links. Now a node pushes a relayed transaction only up to 512 bytes. The first node still pushes up to 2 KiB, because its push is a first copy.
Updates that have only ids are 500 ms apart. Compared with the run of 2,049 bytes, that saves 30% of the segments and 5% of the network's bytes, but does not measurably lower the follower's ratio.

The ratio is `downlink_ratio` of `scripts/measure-transactions --downlink-kilobits`, which includes packet headers. Each figure is one run on 20 nodes, with development builds on 3 shared cores.

| sends a second, bytes | downlink, Mbit/s | ratio, before | now | segments per send, before | now | mean delay ms, before | now |
|---|---|---|---|---|---|---|---|
| 30, 2,048 | 2 | 2.82 | 1.28, 1.25 | 119 | 85, 83 | 200 | 401, 355 |
| 30, 2,048 | 1 | 1.58 | 1.28 | 156 | 81 | 159 | 385 |
| 4, 16,384 | 2 | | 1.16 | | 582 | | 591 |
| 100, 250 | 1 | 2.85 | 2.92 | 30 | 32 | 168 | 147 |
| 300, 250 | unlimited | | | 19.2 | 19.6 | 193 | 177 |
| 5, 250 | unlimited | | | | 143 | | 40 |

Only the longest transactions meet the target. By calculation, the rest at 2 KiB is 5% for the headers of full packets, 10% for an id from each of 16 peers, and the packets of offers, requests and
block announcements. At 250 bytes the ids alone add 83%, and the fair pool needs each of them. Requests would remove the other copies there, but doubled the delay in the table of options.

## One supplier

The bytes that a follower received at 100 sends of 250 bytes a second on 1 Mbit/s, per byte of transactions. Each column is one run with a packet capture and a log of the messages.

| | before, 20 s | one supplier, 20 s | and salted ids, 60 s | and answered keepalives, 60 s | least with 16 peers, calculated |
|---|---|---|---|---|---|
| transactions | 2.39 | 1.07 | 1.04 | 1.03 | 1.01 |
| announced ids | 0.49 | 0.001 | 0.010 | 0.004 | 0 |
| ids in blocks | 0.071 | 0.072 | 0.016 | 0.016 | 0.016 |
| block announcements | 0.043 | 0.013 | 0.021 | 0.021 | 0.018 |
| Noise frames, keepalives, handshakes, probes | 0.05 | 0.04 | 0.03 | 0.03 | 0.03 |
| packet headers | 0.19 | 0.079 | 0.079 | 0.080 | 0.071 |
| bare acknowledgements | 0.10 | 0.039 | 0.049 | 0.033 | 0.024 |
| **ratio** | 3.34 | 1.30 | 1.24 | 1.21 | 1.17 |

One connection would need 1.08. The rest of the least is a fixed 2.4 kB/s, so no relay with 16 peers reaches 1.2 below about 20 kB/s of such transactions, at a block every 6 s.

- **Only a node on a slow link has one supplier.** If all had, the push links would not connect the network. A miner has none, because the fair pool needs every offer.
- **The spacing of packets shows the link.** At 60% of its rate no queue does. That took 0.8 to 2.2 s, during which the duplicates add up to 0.07 in a run of 20 s.
- **The other peers wait 4 s for the follower's own ids,** and offer the rest. Its uplink therefore carries as many ids as before. Four-byte ids there would save about 0.02, but their receivers could not request them. That was not built.
- **A keepalive answers the follower's,** and so carries the acknowledgement of its three packets.

The first run detected nothing, because the script limited `gso_max_size` too late: older connections passed 12 KB through the limiter as one packet.

Release builds of commit 8167553d's relay, three runs each:

| sends a second, bytes; downlink | ratio |
|---|---|
| 4, 16,384; 2 Mbit/s | 1.18, 1.10, 1.11 |
| 30, 2,048; 2 Mbit/s | 1.12, 1.12, 1.11 |
| 100, 250; 1 Mbit/s | 1.23, 1.29, 1.24 |
| the same for 60 s | 1.20, 1.28, 1.23 |
| the same for 20 s, with half of the nodes on 0.4.0 | 6.3, 4.9, 4.6 |

The runs of 1.28 and 1.29 were not examined. A transaction reached the follower in 0.45 s on average. While 10 of the 20 nodes were paused, the longest delays of three runs were 9.0, 3.5 and 4.9 s.

## A busy network

At 300 sends a second, the duplicates on push links were most of the packets. Above 40 kB/s a node now sends only ids. With updates 250 ms apart, a send took 16.4 segments and 513 ms,
and with 500 ms 14.0 segments and 777 ms, in one run each. The first leaves no margin below a fifth of 0.4.0's best run. The cost is a delay that is four times as long, at over 9 times the chain's capacity.

| per send, alternately | segments, 0.4.0 | now | CPU ms, 0.4.0 | now | mean delay ms, 0.4.0 | now |
|---|---|---|---|---|---|---|
| 5 a second | 1,324, 1,327, 1,382 | 141, 142, 142 | 96, 103, 103 | 11.8, 12.0, 12.4 | 40, 48, 47 | 44, 28, 54 |
| 300 a second | 96, 84, 100 | 14.6, 14.5, 14.3 | 8.0, 8.2, 8.2 | 1.44, 1.42, 1.34 | 79, 77, 84 | 763, 732, 731 |

## Details, each with the case that needs it

- **New offers are ranked against stored shares.** A whole ranking visits 16 offers of up to 2,048 transactions. It now runs after a block, or for over 256 offers at once.
- **The eviction index exists only in a full pool.** It took a dozen tree operations for each offer. Its gain was not measured alone.
- **Only two blocks' bytes are pushed per tip, and none to a peer that lacks several blocks.** A receiver cannot refuse a push. Floods have their own budget, so they cannot use up that of payments.
- **Each peer has 2 ms of a batch.** A pushed transaction that an old block holds costs a read of that block, and the first version let one inbound peer delay every batch.
- **A block of up to 12 KiB travels whole.** Blocks overtake the newest transactions, so short ids often need a second round trip.

## Wrong guesses

The first version (e42ad8c4) kept 0.4.0's requests for anything that was not pushed. With a backlog, their lists of full ids took 155 bytes per transaction and node.
We also expected the bytes not to matter. At 300 sends a second and an MTU of 1,500 they decide the packets, and the second transfer inside the block was a sixth of those.
