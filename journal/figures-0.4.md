# Figures of 0.4.0

This was the manual's page on performance. The manual keeps the main figures.

Twenty one-core provers verify 19,500 plain syncs a second with a p99 of about 1 s. **Bold** marks a missed target.
Unless a section names another commit, its figures were measured up to a475eb0, whose default was a `supporter_count` of 12,
and which had no overload marks.

## Faulty peers

```sh
superblock generate --blocks 4000000 --output-directory history && scripts/measure-faulty-peers history
```

Each run has about 1,500 syncs with default settings and a round trip of 100 ms, on 32 virtual AMD EPYC cores. The ranges cover three alternating
runs of commit 05b1860 and of a475eb0, which refused none. A p99 includes the refusals.

| of 24 peers | refused | p99 s | p99 s at a475eb0 |
|---|---|---|---|
| none is faulty | 0 | 0.21 | 0.21 |
| 7 serve a 50,000-block `superblock-fork` | 0 | 0.42 | 0.42 |
| 1 claims more work and stalls | 31–34% | 12.8 | 6.2 |
| 7 do that | 96–97% | 12.9 | 7.5–7.6 |
| 1 is dead | 0 | 4.3–4.4 | 4.2–4.4 |
| 1 has a dead replica | 0 | 4.3 | 0.32–0.33 |
| each second, 1 crashes and 1 restarts | 0 | 2.4–2.6 | 1.2–1.3 |

## A node's CPU time

```sh
cargo bench -p superblock-cli --bench prover_load -- --history-directory "$PWD/history" --nodes 8 --cores 1 --zipf-exponent 0 \
  --round-trip 100ms --rates 3000,4000,5000,6000 --phase-duration 3s
```

Eight nodes share one core, in the same alternating runs.

| offered syncs/s | syncs per CPU second | at a475eb0 | p99 s | at a475eb0 |
|---|---|---|---|---|
| 3,000 | 3,632–3,774 | 3,682–3,747 | 0.23 | 0.22–0.23 |
| 6,000 | 6,019–6,379 | 5,999–6,330 | 0.23–0.27 | 0.24–0.31 |

## Separate machines

The provers are virtual AMD EPYC machines with default settings and 4 million blocks. User-space tunnels connect them, with an MTU of
1,500. At capacity these leave a node a seventh of its core, so packets decide the figures. Machines differ by up to a factor of 2.

A block is mined every 5 s, and a run has a 6-block reorg. Phones arrive in an open loop from 20 eight-core generators, a tenth of them
new. Every answer is verified, and a refusal is a miss. The runs follow [these steps](../docs/testing.md#a-run-across-machines); the
[journal](relay-capacity.md) has their commits.

```sh
superblock load --network network.toml --chain chain --rate "$RATE" --duration 30s --round-trip 100ms --zipf-exponent 0
```

### Capacity

| three runs of 30 s | syncs/s | p99 s | KB per sync | target, with a p99 under 1 s |
|---|---|---|---|---|
| uniform | 19,500 | 0.79, 0.81, **1.15** | 11 | 19,500 |
| `--zipf-exponent 1` | **14,000** | 0.85, 0.91, **1.05** | 11 | 20,000 |
| 7 of 20 peers serve a 50,000-block `superblock-fork` | 6,000 | 0.79, 0.90, 0.93 | **46** | 6,000, at 45 KB |
| `--direct-peers 1` | **36,000** | 0.91, **1.30, 1.47** | 9 | 40,000 |

On these machines, 0.3.0 carries 13,000 and collapses at 15,000. A prototype without a chain carries 26,000. Hostile nodes run on each
generator's loopback, so nobody relays them. Nodes send through `io_uring`; where a container forbids that, the capacity is lower.

![The p99 rises from 0.25 s at 6,500 syncs per second to 1.15 s at 19,500](latency-0.4.svg)

The plot shows each load's worst run. Release 0.4.0 has its data and the example `plot_latency` that draws it.

| one run of 8 to 60 s, without a refusal | syncs/s | p99 s | target |
|---|---|---|---|
| a third of the capacity | 6,500 | 0.25 | 0.3 |
| `--loss 0.02` | 6,500 | **0.74** | 0.6 |
| the tenth without UDP: new phones | 9,800 | 0.98 | 1 |
| returning ones, without `notify_network_change` | 9,800 | **7.3** | 1 |
| those that know it | 9,800 | 0.69 | 1 |
| 150 ms between provers | 19,000 | **1.5** | 1 |
| 11 power losses in a minute; no reorg | 9,750 | **9.7** | 6 |
| 20 peers of two machines: two lose power, two are cut off | 31,000 | **1.6** | 0.7 |
| those 40 upgrade from 0.3.0, one a second, undrained; no reorg | 24,000 | **4.1** | 0.7 |
| 20 provers of 4 cores, 43 generators | 95,000 | 0.74 | 1 |
| `--send-share 0.02 --confirm-share 0.1` | **3,000** | 0.41; confirm 0.77, send 1.0 | 11,700/s |
| the same | 6,000 | 2.1; confirm 2.7, send 8 | |

That mix collapses at 8,000. With 80 provers, 48,000 to 66,000 syncs/s had medians under 0.5 s, but **6% to 9%** exceeded a 4 s deadline.
Blocks reached every honest node within 1.8 s, except **3.3 s** in the upgrade; the two rows with power losses were not timed.

### Overload

The target is 99% verified, and a normal p99 within 5 s of the backlog's end. No run adopted a wrong tip.

| offered syncs/s | verified | new syncs are normal again |
|---|---|---|
| 29,250 for 20 s | 99.6%, p99 43 s | before the backlog ends |
| 97,500 for 2 s | all, p99 30 s | the same |
| 5,000 for 10 s on 10 Mbit/s links | 99.9%, p99 41 s | the same |
| 29,000 for 20 s; 7 peers omit claims and withhold data | **30%** | the same |
| 29,250 for 20 s; 7 peers serve the fork | **1%** | **not within 100 s, at 1,000/s** |
| 2 million phones in 20 s, with one retry | **42%** | not measured |

In the last three rows the generators lagged by up to 1.8 s.

With overload marks, 20 peers on one machine recover from 20 s of trouble at about half of their capacity. The table gives the time after its end
from which 95% of new syncs verify within 10 s, in three runs at commit 13448c2. [The journal](bugs/l1-lasting-collapse.md) has further runs and the costs.

| trouble | recovery |
|---|---|
| Four times the load | 0 s |
| The same, while 7 peers serve the fork | 20–30 s |
| Four power losses, a pause, an empty disk, a lost segment and a reorg | 10–20 s; on a busy host, with the current code, 30 s to **over 60 s** |

The last row's nodes share one core, and carry 500 syncs/s without faults. At commit 1815e4d and 300 syncs/s, they recovered after 40, 10 and 10 s. At 400 syncs/s the collapse can last.

### Sizing a network

Divide the expected peak by its workload's rate, and add machines for failures. Keep the load below half of the capacity, so that the network recovers from overlapping faults. One overloaded machine delays every sync that draws it.

| workload | syncs/s per honest prover | packets per sync, received and sent |
|---|---|---|
| uniform, one core | 950 | 9, 14 |
| uniform, four cores | 4,700 | 9, 15 |
| Zipf exponent 1 | 700 | 10, 14 |
| `direct_peer_count` 1 | 1,700 | 3, 9 |
| a fork that a third of the peers serve | 460 | 9, 40 |
| 2% sends and 10% confirmations | 150 | 24, 25 |

Spread the syncs that a push message triggers: 2 million take these 20 provers 105 s, or 60 s with `direct_peer_count` 1.

## One machine

`cargo bench -p superblock-cli --bench main_job` gives the medians of 150 syncs on three histories, here at commit 05b1860:

| phone | headers | KB | round trips |
|---|---|---|---|
| new | 315 | 16 | 2 |
| 4,320 blocks behind | 164 | 11 | 2 |
| new, 7 of 8 peers serve a valid fork | 379 | 63 | 6 |
| new, 7 of 8 serve `inflated-work` | 556 | 63 | 11 |

The last row below predates the node's use of `io_uring`.

| measure | figure | command |
|---|---|---|
| a proof against `ergo-nipopow` 0.15.0 | 31–37 times smaller, verified 27–33 times faster (0.57 ms) | `cargo run --release --manifest-path benchmarks/ergo/Cargo.toml` |
| `verify`, a new phone's `sync`, `confirm` | 4, 9, 12 ms | `scripts/measure-interfaces HISTORY` |

[Catch-up, block propagation and restarts](performance-0.2.md) were last measured with 0.2.0.

### Floods

`scripts/measure-floods` sends a node with 4 million blocks each kind of request as fast as it can, from 1 address and from 100. During each of
these 54 floods, 100 new phones on 100 ms links sync, 100 confirm and 100 send. The node is their only honest peer, and 7 others serve a fork that wins
without it. Each row has the worst figures of one run, at the default priority on a virtual AMD EPYC. The limit on a p99 is 2 s.

| node | sync p99 s | `confirm` p99 s | `send` p99 s | floods over the limit | block s | private MB | descriptors |
|---|---|---|---|---|---|---|---|
| one core | 1.04 | 1.46 | 0.39 | 0 | 0.04 | 168 | 16,234 |
| four cores | 1.44 | **2.25** | 0.39 | **1**: relay requests by UDP from 100 addresses | 0.02 | 210 | 16,425 |
| a quarter of a core (`--busy-threads 3`) | **2.68** | **3.60** | 0.97 | **6**, all by UDP | 0.37 | 97 | 2,327 |

No call failed, no phone adopted the fork, and no flood grew the disk. After a pause of more than k blocks, no ready claim was behind.

Those nodes had `CAP_NET_ADMIN`, which Linux 7.3 needs to filter connects. The shipped unit and the script drop it. With 400,000 blocks and
`--kinds handshake,join-peer-network`, that changes no sync's or confirmation's time on one core. On a quarter of a core, the worst `confirm` p99 rises from 3.5 to 7.1 s, and in an overload up to a third more phones fail.

Without a flood, 5,000 phones that sync and confirm within 10 s have a p99 of 0.62 s, behind one address as behind 5,000. They overload a
quarter of a core, where up to 31% fail. Under a flood, one address gets one share: in `starved-request-flood`, 20% of its phones refused.

`scripts/check-pool-floods` fills the pools of 24 nodes from up to 100 prefixes. All 1,400 honest payments were mined within 2 blocks.

| CPU µs per request on one flooded core | UDP | TCP |
|---|---|---|
| claim | 8 | 3 |
| relayed claims | 14 | 67 |
| invalid cookie | 10 | |
| update of a new phone | 16 | |
| update from a random height | 33 | 47 |
| whole proof | 21 | 50 |
| ancestry | 19 | 12 |
| opening of 32 of the last 50,000 blocks | 141 | |
| opening of any 32 blocks; by TCP with 64 prefixes | 318 | 558 |
| handshake with a claim | | 151 |
| joining the peer network | | 123 |
| details | | 2 |
| argument | | 31 |
| inclusion in a full block, cached | | 14 |
| inclusion in any of 500 full blocks | | 261 |
| 63 pending ids | | 38 |
| peer list, of a node without one | | 2 |
| unknown tip | | 28 |
| offer of an invalid list of 50 KB | | 1,220 |
| offer of a known transaction of 16 KiB | | 63 |

Eight claims and an update cost a one-core node **2 to 8% more** than in 0.3.0: 946 against 920 µs at 1,000 claims/s, 423 against 414 at
8,000, and 186 against 173 at 30,000. These are means of 6 alternating runs of 2 s on loopback, which vary by up to a third.

## Simulated delays, headers and overloads

These have no monitors. `delay` and `many-forks` are for `--supporter-count 12` at commit a475eb0.

`simulate delay --syncs 500` combines random strategies and timings against phones without memory. Every sync should take less than 20 s at 100 ms, and end
before its deadline at 400 ms. **That target is missed.** Cells give the p99.

| round trip | 1 of 32 hostile | 7 of 32 | 7 of 20 |
|---|---|---|---|
| 100 ms | 14.1 s | 19.5 s | **20.2 s** |
| 400 ms | 17.0 s | 28.6 s | 27.7 s |

Up to 4.4% refused, all with `close_race`. With 90 of 100 hostile, 91% refused. None adopted a wrong tip.

The target is 600 in 99% of the syncs, at 4 million blocks. These are each experiment's worst rows, with `--syncs 1000`.

| experiment | p99 | most |
|---|---|---|
| `many-forks`: a third of 100 peers serve distinct chains; none refused | 584 | 737 |
| `partition`: a losing branch of 3,700 blocks; only close races refused | 525 | 569 |

`simulate population` models 20 nodes that carry about 12,000 syncs a second. The target is 99% verified.
Real machines can do worse. These figures are of a model whose nodes sent no overload marks.

| syncs a second | verified | p99 | verified with `--no-relays` |
|---|---|---|---|
| 18,000 for 20 s | **90.5%** | 45 s | 1.0% |
| 60,000 for 2 s | 100% | 26 s | 1.5% |
| 6,000, with power losses | 100% | 9.7 s | 56% |
| 5,000, with a fork | 100% | 22 s | 61% |
