# The figures of 0.2.0

These were measured at that release. Some commands and flags have changed since.

## Separate machines

These figures are from virtual AMD EPYC machines connected by user-space tunnels: 20 provers of 4 cores or up to 80 of
one, and 50 load generators of 8. The tunnels use the machines' own cores, and speeds vary between runs and by up to a
factor of 2 between machines.

The chain has 4 million blocks and gains one every 5 s. Clients arrive in an open loop on emulated 100 ms links without
loss, a tenth of them new. Every answer is verified, and a refusal is a miss. Each figure is from one run of 10 to 60 s,
with the [steps for a run across machines](../docs/testing.md#a-run-across-machines) and this share of the load in each of 200
generator processes:

```sh
superblock load --network network.toml --chain chain --rate "$RATE" --duration 30s --round-trip 100ms \
    --zipf-exponent 1 --history load.jsonl
```

The wallet chooses its peers uniformly, which is exponent 0. The [journal](cluster-load.md) lists every run,
among them those on other machines, where one slow prover kept the capacity below 26,000.

| measure | figure | target |
|---|---|---|
| 10,000 syncs/s, Zipf, through a 6-block reorg | p99 249 ms, at most 321 in any 2 s; no miss in 240,638 syncs | 500 ms |
| the same while 2 provers are killed and 2 paused | p99 4.79 s; no miss in 219,319 syncs | 5 s, no wrong tip |
| 33,400 syncs/s, uniform, through a 6-block reorg | p99 421 ms, at most 461 in any 2 s | 500 ms |
| highest load that held, uniform | 40,000 syncs/s, p99 458 ms | 10,000 required, 33,000 the goal |
| the same, Zipf | **15,000** syncs/s, p99 449 ms. At 20,000 the most popular prover saturates and the p99 is 7.7 s. | the same |
| the same, uniform with 7 of 20 nodes hostile | 10,000 syncs/s, p99 1.15 s. 15,000 collapses. | |
| syncs per CPU second of the node process | 939 at 10,000 syncs/s, **1,360** at 33,400, **1,442** at 40,000 | 800 required, 2,000 the goal |

`superblock check` found no violation and nothing unchecked in the 3,125,272 syncs of the runs with reorgs and faults.
The hostile nodes serve seven `superblock-fork` chains 50,000 blocks deep from each generator's machine, so nearly every
phone audits an honest prover.

### Overload

Each run offers the higher load for 10 s. The target is 80% of the peak, with blocks still propagating and recovery
within 5 s.

| nodes | offered syncs/s | completed | recovery | a block to all nodes |
|---|---|---|---|---|
| `--admission-rate 750`, which carries 16,700 syncs/s | 8,400, then 33,400 | 18,300 a second | p99 238 ms from 2 s after the end | 0.06 s, one block |
| default, which carries 40,000 | 10,000, then 66,800 | **under 10%** from the fifth second on | **none** in 12 s | at most 0.14 s, four blocks |

With the rate, nearly half of the burst waited for up to 29 s, and 12,957 of its 335,000 syncs ended as `overloaded`. In the second
run the generators saturated too, but smaller networks with spare generators collapsed in the same way.

A node refuses syncs when its own queues grow. That fails when the provers differ: the faster ones keep admitting, the
slower ones go silent, and their clients then repeat requests, fall back to TCP and contact up to 20 peers. Here a packet
also costs about as much as a key exchange, so even refusals are expensive. The [journal](overload.md) has
the designs that we tried, and [one core](#overload-of-one-core) has the default on loopback.

### Scaling

Provers of one core, uniform choice. A sync makes one request of each of 8 peers, or of all 5. The target is 90% of linear.

| provers | syncs/s offered | requests/s served per prover | p99 | p99 at 1,800 requests/s per prover |
|---|---|---|---|---|
| 5 | 1,400 | 1,385 | 421 ms | **16 s** |
| 20 | 3,500 | 1,406 | 328 ms | 460 ms |
| 80 | 14,000 | 1,400 | 348 ms | **9.2 s** |

Scaling is linear at 1,400 requests a second per prover. Only 20 provers held 1,800, so the limits of the other sizes are
between 78 and 100% of linear: a network saturates with its slowest prover, and on 5 provers a larger share of the requests are downloads.

### Roofline

A returning phone's sync is about 22 packets: a probe, 7 claims and one TCP connection. At 33,000 syncs/s the provers
were 69% busy:

| the provers' CPU time per sync | µs |
|---|---|
| the node processes, with their system calls | 730 |
| the tunnels' processes | 360 |
| the rest of the machines, such as interrupts and kernel threads | 470 |
| time that the hosts withheld | 110 |
| total | 1,670 |
| the most that 33,000 syncs/s on 80 cores allow | 2,420 |

With Zipf exponent 1, the most popular prover is in 96% of the syncs and sends 28% of the downloads. A client waits for
every peer that it contacted, so that prover bounds the whole network.

## One machine

These figures are from release builds on an otherwise idle 32-core virtual AMD EPYC (family 25), over loopback, at
4 million blocks unless stated. A pair such as 24 (27) is the median and the maximum, and a range covers three runs.
Runs of version 0.1.0, which uses TCP only, alternated with the current ones.
`HISTORY` is the output directory of `superblock generate --seed 1`.

### The main job

`cargo bench -p superblock-cli --bench main_job`: real processes, 3 histories, 50 syncs per history and row, totals
over all 8 peers.

| measure | figure | target |
|---|---|---|
| new phone | 334 (336) headers, 16.4 (16.8) KB, 2 round trips | 400 headers, 20 KB |
| phone 4,320 blocks behind | 171 (188) headers, 8.9 (9.6) KB, 2 round trips | 200 headers, 10 KB, 2 round trips |
| new phone, 7 of 8 peers serve `private-fork` | 433 (451) headers, 64 (66) KB | 550 headers, 100 KB |
| the same, `superblock-fork` | 428 (433) headers, 64 (66) KB | 550 headers, 100 KB |
| the same, `inflated-work` | 390 (439) headers, 58 (99) KB | 550 headers, 100 KB |
| returning phone, any of the three forks | at most 471 headers and 69 KB | 550 headers, 100 KB |
| verifying a full proof | 0.65 (0.85) ms | 1 ms |
| generating the history | 10.9 (11.1) s | 30 s |
| node start to readiness and first proof | 23 (27) ms | 250 ms |
| private memory per node | 2.7 (3.0) MB | 50 MB |
| disk of 20 nodes against one | 1.002 | 1.2 |

Proof sizes depend on the chain's luck: a returning phone exceeds 200 headers on 1 or 2 chains in 100, and reaches
10 KB at about 196. On other chains, `inflated-work` has cost a new phone **103** KB.

`superblock demo --json`:

| | 0.1.0 | now | target |
|---|---|---|---|
| the whole demo | 11.7 to 12.1 s | 11.5 to 12.4 s | 60 s |
| each of its three syncs | 53 to 66 KB, 5.7 to 7.8 ms | 55 to 67 KB, 5.5 to 10.3 ms | 100 KB |

### Prover CPU

`cargo bench -p superblock-cli --bench prover_load -- --history-directory HISTORY --nodes 8 --rates 2000,5200,6300
--phase-duration 2s`, with `--zipf-exponent 0` for uniform choice. The nodes share 4 cores. The figures are syncs per
prover CPU second, of which 800 are required. **The goal of 2,000 is missed.**

| nodes | choice | load | syncs/s offered | now | syncs/s offered to 0.1.0 | 0.1.0 |
|---|---|---|---|---|---|---|
| 8 | Zipf | moderate | 2,000 | 1,215 to 1,310 | 2,000 | 669 to 708 |
| 8 | Zipf | below saturation | 5,200 | 1,466 to 1,492 | 2,700 | 733 to 767 |
| 8 | Zipf | saturated | 6,300 | 1,469 to 1,555 | 3,200 | 678 to 839 |
| 8 | uniform | moderate | 2,000 | 1,179 to 1,214 | 2,000 | 690 to 706 |
| 8 | uniform | below saturation | 5,200 | 1,417 to 1,497 | 2,700 | 722 to 754 |
| 8 | uniform | saturated | 6,300 | 1,438 to 1,602 | 3,200 | 683 to 773 |
| 20 | Zipf | moderate | 2,200 | 1,106 to 1,171 | 2,200 | 610 to 692 |
| 20 | Zipf | saturated | 4,900 | **785** to 1,173 | 2,500 | 626 to 698 |

Twenty nodes on 4 cores completed only 2,695 to 4,074 of the 4,900 syncs/s, and the worst run reached the generator's
descriptor limit. X25519 is 42% of a saturated prover's CPU time and the kernel 28%. The
[journal](prover-speed.md) has the profile and the roofline.

### Overload of one core

`cargo bench -p superblock-cli --bench prover_load -- --history-directory HISTORY --nodes 8 --cores 1 --zipf-exponent 0
--round-trip 100ms --phase-duration 2s --rates RATES`. `RATES` has one phase at a quarter of the overload, five at the
overload and eight at a quarter again. The targets are 80% of the peak, and normal latency for new syncs within 5 s.

| | round trip | peak | offered | completed, of the peak | slowest block | p50 normal after | p99 normal after |
|---|---|---|---|---|---|---|---|
| now | 100 ms | 1,650 | 2,782 | 93, 90, 94% | 0.12 s | 0 s | below 0.56 s after 2 s |
| now | 100 ms | 1,650 | 3,300 | **35** ‡, 84, **70**% | 0.16 s | **8**, **8**, 0 s | **12 s to over 16 s** |
| now ‡ | 0 | 1,751 | 3,502 | **37, 33, 34%** | 0.15 s | **8 to 10 s** | **8 to 10 s** |
| 0.1.0 ‡ | 100 ms | 860 | 1,720 | 93, 97, 94% | 1.55 s | 4 s | 4 s |
| 0.1.0 ‡ | 0 | 909 | 1,818 | 90, 96, 96% | 1.04 s | 4 s | 4 to **6** s |

‡ The generator reached its descriptor limit (`ulimit -Hn` 20,000) and did not start 7,600 to 15,600 syncs. That sheds load
which real phones would send, so these runs show neither version's behaviour under the full offered load.

- **Twice the peak is not handled reliably.** In the collapsed runs the core stayed busy, and 5,000 to 11,400 syncs ended
  undecided, most with `too_few_peers`. The other two runs at 3,300 refused 3,772 and 5,029 syncs as `overloaded`.
- At 2,782 syncs/s, 1.7 times the peak, one run refused 209 syncs and two refused none. Phones that back off wait up to 25 s
  and keep the core busy for the remaining 16 s. The p99 before the overload was 320 to 417 ms.
- A peak is the highest completed rate in a series of offered rates that rise by 11%. The current version's series on 100 ms
  links stopped at 1,391, so its peak is taken from the best overloaded phases instead.
- Two measurements ran at a time, on separate cores. Version 0.1.0 was measured with the current `prover_load.rs`.
  No run violated a promise.

### Packet loss and blocked UDP

`superblock load --network network.toml --chain HISTORY --zipf-exponent 0 --rate 150 --duration 12s --round-trip 100ms`
against a `devnet` of 20 nodes, with `--fresh-share 1` for new phones and `0` for returning ones. No sync was undecided.

| link | phone | p50 ms | p99 ms | 0.1.0 p50 ms | 0.1.0 p99 ms |
|---|---|---|---|---|---|
| no loss | new | 206 | 209 to 214 | 307 | 334 to 336 |
| no loss | returning | 205 | 209 to 212 | 205 | 228 to 233 |
| `--loss 0.02` | new | 207 to 208 | 1,204 to 1,211 | 334 to 606 | 2,016 to 2,116 |
| `--loss 0.02` | returning | 206 to 207 | 1,206 to 1,207 | 207 | 1,634 to 3,205 |
| `--block-udp` | new | 960 to 961 | 974 to 984 | as with no loss | |
| `--block-udp` | returning | 460 to 461 | 466 to 501 | as with no loss | |

The emulator charges a lost SYN its full retransmission timeout of 1 s, which sets the p99 under loss.

### Client CPU

`crates/superblock-ffi/scripts/measure_sync.py NETWORK_FILE STATE_FILE`, with a `devnet` of 20 nodes and a state 4,320
blocks behind from the `write_client_state` example. Each run is 1,000 syncs of 166 headers through Python.

| measure | median | 99th percentile | target |
|---|---|---|---|
| CPU time of a sync, the state write included | 3.1 to 3.9 ms | 4.5 to 4.9 ms | 5 ms |
| the same with 0.1.0, on a chain that needed 196 headers | 3.6 to 4.5 ms | 5.1 to 6.0 ms | |
| CPU time of opening the client before it | 0.7 to 0.9 ms | 1.1 to 1.2 ms | |
| time that the binding adds | 0.3 to 0.4 ms | 0.6 to 0.8 ms | 1 ms |

The stripped x86-64 library has 2.3 MB, against a target of 3 MB.

### The node

`cargo run --release -p superblock-harness --example measure_node -- single`, beside three peers.

| measure | figure | target |
|---|---|---|
| block flushed to new proof published, 200 blocks | 0.21 (0.69) ms | 2 ms |
| catch-up from an empty directory | 9.1 to 9.3 s, then 7 to 8 MB of private memory | 30 s on 8 cores |
| start on a 50,000-block fork to ready on the honest chain | 188 to 211 ms | 5 s |

Publication is CPU time on one thread, so it takes longer when all cores are busy.

### 1,000 nodes

`cargo run --release -p superblock-harness --example measure_node -- network --partition-duration 30s`, one run on a
family 26 machine: 1,000 processes on 50 ms links. Each of 10 blocks reached 99% of the nodes in 0.61 to 0.67 s, against a
target of 2 s. After a partition, the last node had adopted the heavier side's branch in 2.3 s.

### Against ergo-nipopow 0.15.0

`cargo run --release --manifest-path benchmarks/ergo/Cargo.toml`: m = 15, three seeds, medians of 101 alternating runs.
The [journal](ergo-comparison.md) says what each time covers.

| | superblock | ergo-nipopow | ratio | target |
|---|---|---|---|---|
| proof size | 12.1 to 12.4 KB | 382 to 440 KB | 31 to 37 | 20 |
| verification | 0.44 to 0.47 ms | 13 to 14 ms | 28 to 32 | 20 |

### 40 million blocks against 4 million

The target is a ratio of 1.3. The proof at 40 million blocks had 319 and 384 headers on two histories, against a target of
460. Each figure is the median of three runs of 7 alternating rounds, on an idle 32-core virtual AMD EPYC of family 25.

A real node, with `cargo run --release -p superblock-store --example measure_process -- EXECUTABLE HISTORY_4M HISTORY_40M`.
The `confirm` rows were measured with the claim sent over TCP.

| | 4 million | 40 million | ratio |
|---|---|---|---|
| restart: process start to first proof | 12.7 ms | 14.0 ms | 1.10 |
| first start, without a cached proof | 16.0 ms | 19.6 ms | 1.22 |
| node CPU per `confirm`, with its connection | 666 µs | 701 µs | 1.05 |
| the same for an unknown id | 533 µs | 555 µs | 1.04 |

The library calls alone, with `cargo run --release -p superblock-store --example measure_store -- HISTORY_4M HISTORY_40M`:

| | 4 million | 40 million | ratio |
|---|---|---|---|
| update request | 5.8 µs | 5.9 µs | 1.02 |
| full proof request | 6.9 µs | 7.8 µs | 1.13 |
| audit request, last 50,000 blocks | 107 µs | 121 µs | 1.13 |
| audit request, whole chain | 182 µs | 245 µs | **1.35** |
| the same with a cold page cache | 52 ms | 65 ms | 1.26 |
| payment request, random depth | 9.7 µs | 12.8 µs | **1.32** |
| payment request, unknown id | 0.2 µs | 0.2 µs | 1.0 |
| append and flush | 227 µs | 225 µs | 0.99 |
| proof build for a new tip | 61 µs | 78 µs | 1.27 |
| store open and first proof | 1.8 ms | 2.9 ms | **1.65** |
| the same read-only, with a cold page cache | 1.4 ms | 2.9 ms | **2.1** |
| without a cached proof: proof build | 0.43 ms | 0.71 ms | **1.7** |
| without a cached proof: store open and first proof | 3.5 ms | 6.3 ms | **1.8** |
| the same read-only, with a cold page cache | 59 ms | 109 ms | **1.85** |

Audits and payment proofs are logarithmic: a whole-chain audit needs 1.21 times the records and history nodes, and they
lie in ten times the memory. Opening maps each segment, of which there are 17 and 154, for about 10 µs. A build without a
cached proof makes 1.36 times the reads ([journal](chain-length.md)).

### Commands and HTTP

`scripts/measure-interfaces HISTORY`, in ms: each run gives the median of 51 calls, or one call of `verify-store`.
A command's time includes 2 to 3 ms of process start. The last column is from one run of an earlier build, with claims over TCP.

| | 1,000 blocks | 4 million | 4 million, 0.1.0 | 40 million |
|---|---|---|---|---|
| `verify` | 2.9 to 3.2 | 3.9 to 4.3 | 3.1 to 3.3 | 3.3 |
| `sync`, new phone | 5.4 to 6.5 | 6.5 to 8.0 | 6.6 to 7.1 | 6.0 |
| `confirm`, a payment at height 100 | 6.8 to 7.6 | 8.0 to 8.9 | 6.9 to 7.6 | 7.2 |
| `GET /v1/proof` | 0.37 to 0.48 | 0.47 to 0.49 | 0.35 to 0.48 | 0.47 |
| `GET /v1/blocks/{hash}`, height 100 | 0.44 to 0.58 | 0.40 to 0.54 | 0.35 to 0.58 | 0.61 |
| `GET /` | 0.38 to 0.60 | 0.65 to 0.73 | 0.62 to 0.69 | 0.70 |
| `verify-store` | 13 to 20 | 339 to 348 | 330 to 339 | 4,504 |

Generating 40 million blocks took 121 s beside a build.
