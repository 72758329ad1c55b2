# Figures from the development of 0.4

These runs predate the last fixes of 0.4.0. They were in the manual, which now has only current figures.

## Scenarios at 4 million blocks (a208e72)

`scripts/check-release` runs each of `scenarios/`. These figures are from one run on a 32-core virtual machine with a load average of about 100.
No scenario had a violation. **Bold** marks a missed bound. The test suite runs small versions.

| scenario | syncs | refused | p99 s | most headers | remark |
|---|---|---|---|---|---|
| `superblock-fork` | 2,078 | **2** | 10.6 | **999** | Both are `header_budget` on the slow link. With one honest peer on 100 ms links, p99 is **6.5 s**. |
| `slow-honest-peer` | 45 | 0 | 12.4 | 604 | |
| `distant-honest-peer` | 15 | 0 | 19.3 | 705 | |
| `connection-resets` | 105 | 0 | 0.82 | 394 | |
| `hostile-third` | 514 | 0 | 17.2 | 712 | |
| `falling-hash-rate` | 10 | 0 | 0.01 | 360 | |
| `reorg-burst` | 4,150 | 0 | 1.7 | 365 | Only **546** syncs overlapped the reorg. |
| `reorg-overload` | 1,306 | 71 | 45 | 422 | All are `silent_higher_claim`. |
| `paused-node-reorg` | 141 | 0 | 5.0 | 502 | |
| `restarts` | 2,375 | 0 | 4.7 | 704 | 72 attempts succeed only on retry. With crashed and silent nodes, p99 is **5.03 s**. |
| `partition` | 981 | **8** | 2.4 | 994 | Seven are `header_budget`. |
| `disk-recovery` | 1,844 | 116 | 45 | 406 | Some phones know only a node that is catching up. |
| `clock-steps` | 10,281 | 381 | 45 | 350 | Some phones know only the 3 faulty nodes of 20. |
| `corruption` | 13,124 | 66 | 0.78 | 376 | The same. |
| `blocked-log` | 5,469 | 0 | 1.0 | 331 | |
| `hostile-peers` | 26,610 | 0 | 0.37 | 360 | |
| `connection-flood` | 1,519 | 0 | 0.54 | 362 | |
| `request-flood` | 191 | 0 | 0.76 | 395 | |
| `every-request-flood` | 3,967 | 0 | **2.01** | 333 | |

A refusal counts as 45 s. Hostile peers delay a restarted node's readiness by up to 5 s, and each hostile seed can delay a repair by 10 s.

## Pool floods

`scripts/check-pool-floods` runs `wallet-pool-flood` and `relayed-pool-flood` on 24 nodes with 4 million blocks, with each node pinned to one core and
then to four. Up to 100 addresses, or 32 unlisted nodes, of one prefix keep every pool full while wallets send 1,000 payments of 256 and 2,048 bytes.

On a busy machine with 32 cores, every payment was accepted: 969 were in the next block, 30 in the second and 1 in the third. No node had more than 45 MB of
private memory. Floods from many prefixes have [limits](fair-pool.md#limits).

## The second checker, on 0.3.0

Models that wrote none of the product wrote a second recorder and checker, [`audit/`](../audit), which use only the commands,
the HTTP API and the logs. Each wallet process reaches each node through a relay, which records who answered when, and delays
or cuts some honest links. It verifies the claims that nodes relay by datagram. For those relayed over Noise, it has only the wallet's
report and the nodes' logs. Meanwhile nodes are killed, paused, damaged, and restarted with old or empty disks.

```sh
export PYTHONPATH=audit:python
python3 -m superblock_audit.loopback --executable target/release/superblock --directory run --blocks 4000000 \
    --wallets 70 --duration 150 --nodes 30 --hostile 10 --strategy mixed --mining-interval 60s
```

| 0.3.0 at 4 million blocks | 10 of 30 nodes hostile | 14 of 24 share a lighter fork |
|---|---|---|
| syncs | 1,050 | 2,514 |
| wrong tips, in checks of the two promises | 0 in 6,994 | 0 in 5,258 |
| restarts that lost a saved block | 0 of 52 | 0 of 39 |
| damaged segments, all repaired; the longest repair | 15; 7.3 s | 13; 8.2 s |
| refused syncs with the whole list | 46 of 350 | 48 of 526 |
| lighter tips that 0.3.0's promises allowed: an overruled claim; a remembered peer that was slow | 0; 0 | 16; 14 |
| other violations | none | 1: a repair costs one more proof build than the check allows |

The last column has `--duration 120 --nodes 24 --hostile 14 --strategy superblock-fork --seed 3 --mining-interval 2s`. Wallets
that were given at most 3 honest peers, among hostile ones that stall, refused most syncs. A kill keeps unflushed writes, so in this
version only the store's tests cover a power loss. `superblock_audit.derived_files` damages index files and proof caches.
[final-check.md](final-check.md) has the method and the failures.

## A wallet's calls

At 4 million blocks, with 20 honest nodes on a virtual AMD EPYC, emulated round trips of 100 ms and a block a minute. Bytes are TCP and
UDP payloads in both directions. Payments are medians of 11 calls and include their sync. The send is one call, and following is one
run of 10 minutes with an interval of 5 s.

| | new phone | current state |
|---|---|---|
| 20 payments in the last 20 blocks | 0.51 s, 19 KB | 0.41 s, 6 KB |
| 20 payments in the last 240 blocks | 0.61 s, 23 KB | 0.51 s, 10 KB |
| 200 payments across the history | 0.63 s, 243 KB | 0.52 s, 230 KB |
| the same with real TCP windows (3 runs, measured with 0.3.0) | 1.57 s | 1.44 s |
| sending 250 bytes | 0.31 s, 4 KB | |
| following | | 12 KB a minute |
| following with 20 pending payments | | 23 KB a minute |
| following offline | | 2 KB a minute |

```sh
superblock generate --blocks 4000000 --seed 1 --output-directory history
superblock devnet --directory net --history-directory history --mining-interval 60s &
until [ -f net/devnet.json ]; do sleep 1; done
cargo run --release -p superblock-harness --example measure_wallet net/network.toml 1 4000000 600
```

`crates/superblock-ffi/benchmarks/measure_sends.py` runs the commands against 24 nodes with 500,000 blocks, on the same links:

| experiment | result |
|---|---|
| `hung-node`: 300 sends with one node stopped | median 0.33 s, p99 0.84 s |
| `many-ids`: 200, 1,000 and 5,000 payments | 0.18, 0.85 and 4.2 MB |
| `faults`: three minutes of killed wallets and nodes, reorgs, timeouts and lost links | Of 1,302 sends, 913 were stored. All of those were mined and reported as confirmed, and no other was mined. |

## The bindings

`scripts/measure-payments HISTORY_DIRECTORY`: 4 million blocks, 20 nodes on a busy virtual AMD EPYC, 100 ms links and a poll every 5 s.
Bytes are TCP and UDP payloads in both directions. A current phone's figure is the median of 20 calls; the others are single runs.

| | Python | Kotlin | Swift | target |
|---|---|---|---|---|
| 20 recent payments, 6 KB | 0.42 s | 0.42 s | 0.41 s | 0.6 s, 30 KB |
| the same on a new phone, 19 KB | 0.52 s | 0.56 s | 0.52 s | the same |
| 200 payments across the history, 212 KB | 0.54 s | 0.54 s | 0.53 s | 1.5 s, 250 KB |
| the same on a new phone, 226 KB | 0.65 s | 0.70 s | 0.64 s | |
| following, per minute: idle; offline | 7.5; 2.7 KB | 7.3; 2.5 KB | 7.5; 2.6 KB | 15 KB |
| following 20 pending payments, per block (mean interval 15 s; measured with 0.3.0) | 7.9 KB | 7.9 KB | 8.6 KB | 15 KB |

## The store

A node that mined 1.5 GB of full blocks in 15 minutes had at most 258 segments, 17 descriptors and 21 MiB of private memory, sampled every 10 s.
A changed file is found within 1.3 s. A scrub of 4 million blocks takes 7 s after a start, and then 200 s.
