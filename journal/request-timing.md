# When to ask for the update, and the hedge delay

**Problem.** A returning phone can ask one peer for its update together with the claim, before it knows whether that
peer has the best tip, or it can ask after the claims. The first saves a round trip and may waste a download. The hedge
delay trades repeated requests against waiting for a slow peer. Both defaults were guesses.

**Method.** `cargo run --release -p superblock-testkit --example measure_request_timing` (in 0.2.0 only) ran the real state machine on
the simulator's clock, so the results do not depend on the machine: 200,000 blocks, a phone 4,320 behind, 20 shuffled
peers, round trips of 80 to 120 ms, 4,000 syncs per cell. No sync was refused. The simulator has no congestion window,
and a lost SYN costs it a full second, where the real driver repeats the connect after 300 ms.

## The update first, against after the claims

| peers and link | first: p50 / p99 ms | KB | after: p50 / p99 ms | KB |
|---|---|---|---|---|
| honest | 233 / 242 | 8.8 | 320 / 337 | 9.5 |
| 2% loss | 239 / 1,667 | 9.1 | 472 / 1,884 | 10.3 |
| 400 ms, 400 kbit/s, 2% loss | 1,097 / 3,425 | 9.0 | 1,523 / 4,104 | 12.1 |
| 2 stragglers of up to 2 s | 815 / 2,481 | 9.1 | 908 / 2,567 | 10.0 |
| 2 silent | 3,559 / 4,037 | 9.1 | 3,644 / 4,049 | 9.7 |
| 10 have not seen a 6-block reorg | 287 / 346 | 10.5 | 323 / 349 | 9.5 |
| 7 claim the tip and withhold headers | 237 / 1,658 | 10.6 | 325 / 1,668 | 10.9 |
| 7 serve `superblock-fork` | 627 / 769 | 55.5 | 697 / 780 | 54.4 |
| 7 serve `inflated-work` | 2,687 / 3,123 | 25.3 | 2,744 / 3,160 | 23.2 |

**Decision: the update goes first.** It is faster in every row. We expected it to cost bytes in every row, but it does
so only where peers disagree, by at most 2.1 KB. With honest peers it saves some.

## The hedge delay

Each cell is the p99 in ms and the mean number of connections.

| peers and link | 100 and 200 ms | 400 ms | 800 ms | 1,600 ms |
|---|---|---|---|---|
| 2% loss | 1,600, 9.38 | 1,667, 9.36 | 2,067, 8.95 | 1,485, 8.00 |
| 2 stragglers | 2,432, 10.06 | 2,481, 9.98 | 2,824, 9.56 | 3,338, 8.68 |
| 2 silent | 3,955, 10.26 | 4,037, 10.26 | 4,437, 10.26 | 5,237, 10.26 |
| 7 withhold headers | 1,527, 9.67 | 1,658, 9.67 | 2,457, 9.67 | 4,057, 9.67 |

The delay changed nothing with honest peers on a clean link, in the reorg, or against the two forks. 100 and 200 ms are
equal because the delay is at least twice the time of the first claim.

**Decision: 400 ms stays.** A shorter delay gains at most 131 ms of p99, and on a fast link it could repeat requests to
provers that are only queueing. A longer one lets withholding peers add twice the increase. Under loss alone 1,600 ms
is best, which we did not expect: it opens no replacement connections, whose packets can be lost too.

The large delays are not the hedge's. A sync waits for a silent peer until its claim timeout of 3.5 s, because that peer
could be the only honest one.

## The slowest 1% after admission

**Problem.** Three figures of 0.5 were worse than those of 0.4.0. We logged every packet of each phone, and read the slowest calls.
The runs are single, without link-time optimization, and on a busy machine, where equal runs near the capacity differ by a factor of two.

### Confirmations under floods

It looked like one timer, because the p99 was always 2.5 s. It was a sum. The benchmark's phones read datagrams into 1,200 bytes, which cut every large chunk.
So each sync repeated its first download, and sometimes recorded a delay of the only honest peer. The search then asked that peer after all 7 peers of the fork, 1 s later.

The benchmark now has a larger buffer. A link with a small MTU has the same effect, so a search also starts with an unreliable peer if no reliable one has the verified chain.
We measured the two changes together, with `--cores 1 --kinds update,udp-proof`:

| p99, s | before | after |
|---|---|---|
| sync, four floods | 0.97 to 1.50 | 0.83 to 0.98 |
| confirmation, four floods | 1.36 to 2.53 | 1.18 to 1.56 |
| 5,000 confirmations in 10 s | 3.96, 3.90 | 0.89, 0.89 |

### Monitors

The slowest syncs are of two kinds.

- **A ticket of a cold gate**, in the first 2 s. It removed the hello's tip, so the update followed the claims. In its first 1.2 s, a sync now prefetches the attested tip, which saves that round trip in the simulator.
  On real processes, its gain is below the noise.
- **A new block during the sync**, which the benchmark mines every 2 s. The sync waits for one batch of attestations, one of claims, another while the block propagates, and a second update.
  A strained relay had 200 ms between batches.

| batch interval of a strained node without a queue, at 240 to 250 syncs/s | p99 of each run, s | packets between nodes, per sync |
|---|---|---|
| up to 200 ms | 0.90, 0.92, 1.03, 1.27, 2.50 | 8.3 to 10.6 |
| the same, and 50 ms before a repeated request | 1.30, 1.45 | 9.3, 10.2 |
| up to 100 ms | 0.76, 0.79, 0.82 | 11.8 to 12.5 |
| the same, and 50 ms before a repeated request | 0.80, 0.92 | 11.3, 11.8 |
| 50 ms | 0.84, 2.28 | 13.4, 14.8 |

At 320/s the core was full, and no option was better than another. With 100 ms, the capacity with monitors was 284/s, against 398/s without: their batches take the same core.

**The interval is unchanged.** At six times the capacity, five runs with 100 ms, for nodes without a queue only, took 18 to 24 packets of phones per sync. Three runs without it took 16 or 17.
We suspect the nodes whose queues end first, because they share the core with the others.

### Loss: nothing adopted

At 10% loss, the p99 of a sync is 4.0 to 4.5 s, and was 1.7 s in 0.4.0. A fifth of the hellos fail, so 3.6% of the syncs wait 1.8 s for an entry, and 0.7% wait 3.6 s.
The reported losses also make nodes busy, and each loss at a busy node costs 1.4 s. We gave such a node 250 ms instead of 1.2 s:

| before the call's first ticket, for | p99, s | why not |
|---|---|---|
| every machine | 3.1 | Overloaded peers beside a fork got 889 datagrams, above the test's 640, and false load reports caused a refusal. |
| a busy minority, or the only machine that has answered | 3.7 | 641 datagrams |
| that only machine | 4.0, 4.1 | A sync whose data is dropped sent 49 datagrams instead of 46. |
| that machine, and first transmissions | 4.3 | 48 datagrams, and the population model's burst verified 88% instead of over 99%. |

A wallet cannot tell a first loss from a starved node. A node could, if only a loss above its usual one made it busy. We have not tried that.
