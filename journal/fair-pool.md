# A fair transaction pool

## Problem

0.3.0 had one first-in, first-out pool of 6 MiB and a quota of 64 KiB a minute per address and node. Nodes copied each other's
whole pools, so one address within its quota on 24 nodes filled all of them in 184 s, and an unlisted node in 38 s. The same quota
refused the 17th resend of a 4 KB transaction, and the phones behind a carrier's NAT, on an idle node.

The hard part is the relay: at the miner, most of a flood comes from honest peers, in the same stream as the payments.

## Options

Only the last two were built. The others were rejected on paper.

| option | result |
|---|---|
| Smaller quotas | They limit a NAT without contention, and do nothing about relayed floods. |
| Relay a label of the first source | A hash of an address is reversible, and even a salted one links a phone's payments. |
| A fixed tag in virtual time for each transaction | A source can put many at one tag. When the clock reaches it, every new payment waits behind them. |
| A queue per neighbour | A relayed payment waits behind the flood in its peer's queue. |
| **The same, and peers state each transaction's rank** | Chosen. A rank reveals only the size of the sender's backlog. |

Blocks until 60 payments of 2 KB were mined, on 24 nodes that one address flooded with 2,000 transactions a second each (one run each):

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| stated ranks ignored | 19 | 15 | 8 | 5 | 10 | 3 |
| stated ranks used | 58 | 2 | | | | |

## Details, each with the case that needs it

- **A transaction is in the queue of every source that offered it.** With one owner, a hostile node could deliver a payment first and
  then push it out of its own queue.
- **Ranks travel as powers of two.** With exact ones, a peer could state ever lower ranks and have each batch relayed as its first.
- **The class is in the sequence number.** 0.3.0 bans a peer for an unknown message. Transactions passed between the releases in both directions.
- **A random byte ranks a transaction.** Ranking by the last byte never mines one that exceeds its share; by the first, 16 sources fill a block.
- **Only two blocks are announced, and again after each block.** That bounds a flood's traffic and repeats what a full peer refused.
- **The pool file keeps its format** and is written by rank, so it holds no address.

## Floods from many prefixes

A miner gives each peer the share of one source: about 9 transactions of a block, beside 100 flooding prefixes. The first transactions of those prefixes filled the
best class of each peer's queue, so mostly the payments that were sent to the miner itself were quick. A node now announces a source's transactions with a
class that grows with its backlog, up to 8 transactions. Blocks until 100 payments were mined, one run each:

| flood | before | after |
|---|---|---|
| wallets in 100 prefixes | 42, 29, 15, 7, 4, 2, 1 | 98, 2 |
| unlisted nodes in 32 prefixes | 49, 29, 15, 5, 1, 1 | 94, 6 |

We rejected two options on paper. The same rule for a miner's own sources could starve a busy NAT. A larger share for peers still leaves 2,400 first transactions
for 1,024 positions. A flood that keeps only one transaction per address and node avoids the rule, and cannot be told from phones. It was not measured.

## Limits

On 24 nodes, one run each, before the rule above:

| flood | payments | blocks 1, 2, ... |
|---|---|---|
| one address | 30 of 16 KB | 11, 12, 5, 2 |
| 100 addresses in 100 prefixes | 100 of 256 B | 34, 22, 23, 10, 8, 3 |
| 100 addresses in one prefix | 100 of 256 B, four a second from one address | 97, 3 in one run; 56, 37, 7 in another |

All were accepted. Each case is at or above the sender's equal share, and only fees could tell it from the flood. The first scenarios sent
every payment from one address, and so measured the third row instead of independent phones.

The first check compared the whole pool with the 8 MiB of wallets and peers, and failed after a reorg had returned two full blocks to their
own space. The metric now counts only the shared space.
