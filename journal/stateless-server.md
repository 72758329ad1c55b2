# The stateless server

**Problem.** In 0.2.0 a claim cost the node an X25519 exchange, and a sync also a handshake and a pinned
snapshot. Admission control protected that cost and still let networks collapse ([overload.md](overload.md)).

**Decision.** One Ed25519 signature covers up to 32 nonces, and proof data is a cached byte string named by
(tip, rounded height). [protocol.md](../docs/protocol.md#datagrams) has the format.

## Sizes

Every byte of a claim is taken from its stripe, 8 times per sync.

| choice | bytes | alternative |
|---|---|---|
| Merkle nodes of 20 bytes, batches of 32 | 100 | 160 with whole hashes. Batches of 64 add 20, to save half of a cost that is already under 1 µs a claim. |
| cookie: SipHash of the address and a 30 s epoch | 8 | 12 with an explicit expiry. Checking two epochs costs a second hash. |
| the largest claim reply | 386 | A real one has 333 in a full batch and 233 alone. |

Wrong guess: a chunk's offset was a varint. The first chunk was then 2 or 3 bytes shorter than the others, and
segmentation offload, which cuts a buffer at one size, sent garbage. The first test with a real socket found it.
Both integers now have 4 bytes, which costs a stripe 2.

## Updates that are not cached

A phone names any height, and its ancestry path reads the history, which may be on the disk.

| option | result |
|---|---|
| Build on the datagram task, as 0.2.0 did for recent heights | Not built: one page fault stalls every claim behind it. |
| Answer without the stripe, and build for the next phone | Not built: at low load nearly every request is the first for its tip and height. |
| Wait up to 50 ms for a read thread, but with at most 2 waiting turns for old heights | 63% to 66% of the claims lacked their stripe, with heights uniform over the chain. |
| The same, with any number waiting for 2 threads (chosen) | None lacked it. |

Recent and old heights have their own threads and caches, so hostile heights neither evict nor delay the others.

## Measured

One node pinned to one core of a 32-core virtual machine at a load average of about 28, with 1,000,000 blocks.
Three client threads kept 192 claim requests in flight over loopback for 4 s. CPU time is the node's, per reply.

| requests | user µs | system µs | runs |
|---|---|---|---|
| no stripe | 2.1 to 2.6 | 8.8 to 9.4 | 3 |
| stripes of the last 10,000 heights, 626 builds | 2.3 to 3.3 | 7.3 to 9.5 | 5 |
| stripes of any height, nearly one build each | 22 to 24 | 18 to 19 | 2 |

The anonymous memory stayed under 38 MB. The kernel's share includes loopback delivery and waking the client.

Two threads then sent about 300,000 claim requests a second without waiting, 5 times the capacity at a load average
of 60, while a client alternated an opening of 32 blocks on a new connection and a data request with a cookie (3 runs each):

| flood | claims answered a second | openings: answered, median | data: answered, median |
|---|---|---|---|
| none | | 233 of 233, 1.3 ms | 233 of 233, 0.2 ms |
| one height | 61,000 to 73,000 | 498 of 498, 4.6 to 4.9 ms | 497 of 498, 1.0 to 1.2 ms |
| any height | 33,000 to 49,000 | 172 of 172, 5.7 to 7.2 ms | 143 of 172, 3 to 20 ms |

The share for cookies begins in the node's queue, so it does not protect a request that the socket drops.

`sendmmsg` is not used. In a C loop that sent 32 datagrams of 1,150 bytes, it took 5.05 to 5.24 µs per datagram
against 5.35 to 5.37 for `sendmsg` (3 runs each). It would need a second code path for the source address, which
the socket library sets for each reply. Reads use `recvmmsg`, and the chunks of one reply use segmentation offload.

## The signed list

The peer protocol has no version negotiation, and a 0.2.0 node bans a peer for an unknown message. Nodes
therefore exchange lists over client connections. Pulling alone does not spread a list from a node that nobody dials,
so the node with the newer list also pushes it. A node rewrites a list before it passes it on, because the signature
does not cover comments.

## 0.2.0 against the new nodes

Three nodes on loopback with 100,000 blocks, and 3 syncs of the 0.2.0 wallet for each figure. All were verified.

| nodes | new wallet | returning wallet |
|---|---|---|
| all 0.2.0 | 5 to 6 ms | 2 ms |
| one 0.2.0, two new | 658 to 666 ms | 654 to 670 ms |
| all new | 658 to 659 ms | 56 to 57 ms |

A new wallet waits for its unanswered datagrams and then uses TCP. An empty 0.2.0 node downloaded the chain from
a new one, and the new ones adopted the blocks that it mined, with no warning or ban. If the new nodes have a
publisher, their version requests raise the old node's `refused_connections_total{reason="invalid"}`.

A new wallet with a network file of 0.2.0 verified the new nodes in 3 round trips, and in 1 once it had learned their
signing keys. Against three 0.2.0 nodes it refused after 8 s (2 runs), so nodes must be upgraded first.
