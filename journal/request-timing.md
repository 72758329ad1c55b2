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
