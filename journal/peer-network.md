# A network of 1,000 nodes

## Problem

A block must reach 99% of 1,000 nodes within 2 s on 50 ms links, and the network must converge after a
partition. Every node flushes a block before it announces it.

## Method

```sh
cargo build --release --bin superblock --example measure_node
unshare -n sh -c 'ip link set lo up; target/release/examples/measure_node network --partition-duration 30s'
```

This starts 1,000 real processes on one 4-million-block history, which find each other through 8 seeds.
The kernel had no `netem`, so each node advertises a proxy that adds 100 ms per round trip. Discovered
addresses are the same for every dialler, so the proxy tells the two sides of the partition apart by their
`--source-ip`. The partition closes connections; silent loss is covered by a two-node test. Each block holds
a transaction, which is the slower case. The hardware was a 32-core virtual AMD EPYC with one disk, at a
load average of 40 to 110 from compilers.

## Roofline

With 8 outbound and on average 8 inbound peers, most nodes are 3 hops from the origin and nearly all within 4.
A hop costs 50 ms for the announcement, which carries the headers, and 100 ms for the body. That gives 450 ms
for the median and 600 ms for the p99. The best runs measured 439 ms and 603 ms, so the protocol's round trips
are the limit. Pushing bodies with the announcement would save two thirds of that, and would send every body
16 times to each node. It was not built.

## Seeds that evict without end

The first run met the target, but opened 2,181 connections a second where rotation explains 100. Two rules
that are each reasonable formed a loop. A node prefers seeds for half of its outbound slots, against eclipse
by gossiped addresses. A full node admits a newcomer by evicting another peer, against slot exhaustion.
With 4,000 slots that prefer a seed and 512 at the seeds, each evicted node dialled a seed and evicted the next.

| option | assessment |
|---|---|
| A full node refuses newcomers. | 64 idle connections would close a node to all others. |
| A longer backoff per seed. | Each node has 7 other seeds, and a restarted seed would be found later. |
| **A lost seed is replaced with a discovered peer.** | Chosen. The chain of evictions ends after one step, and rotation still returns to seeds. |

Three runs each, the last five alternately. Each run times 10 blocks.

| | before (commit 66ced41) | after |
|---|---|---|
| new connections a second | 2,181, 2,371, 2,182 | 149, 145, 144 |
| time to 99%, median block of the run | 0.99, 0.87, 0.84 s | 0.64, 0.89, 0.71 s |
| time to 99%, worst block of the run | 1.46, 1.51, 1.37 s | 0.87, 1.12, 0.86 s |
| end of the partition to the last node's 100-block reorg | 3.2, 3.7, 4.2 s | 3.3, 4.3, 2.3 s |

The median node had 2.7 MB of private memory, and the largest 11 MB.

A branch that was submitted at the instant of the partition, when every node had lost half of its peers, took
1.8 to 5.3 s to cover its side. A 100-block branch needs three round trips per hop: fork point, headers and bodies.

Two further runs were discarded because the proxy process reached its limit of 20,000 descriptors. It now starts
the nodes in groups and retries a failed accept, which happened 154 times in one run above and never in the others.

## Addresses and probes

An outbound peer's `Hello` supplies addresses, and an inbound one's only its own: at most 4 a minute from one public IPv4 /16 or IPv6 /32.
A node takes the addresses that it dials or passes on from each supplier in turn. It accepts no private or reserved address from a public peer.
Until it is first ready, it also dials the listed peers and its earlier ones, and while none of its seeds answers, those of the signed list.
With an old tip and no connected seed, it reads a seed's `Hello` each second, and answers if that has other work.
It retries at most 32 failed seeds a second, and as many other addresses.

A key other than the node's own gets one outbound connection. Every 5 to 15 s, a node dials another seed address, or the name, of a connected key. It changes to that machine
if it announces more work, or equal work and a better status. A future tip ranks last only if its machine is unready, and the connected machine's clock agrees with the node's.
The node sends its own `Hello` only if it changes, so that a full machine evicts no inbound peer otherwise.
