# Overload on a virtual clock

## Problem

0.3.0 collapsed under overload, power losses and a served fork, and only a run on 20 machines showed it.

## Decision

Thousands of real state machines share one clock, against nodes whose core pays for each packet before it can drop it. One simulated phone
stands for 50, because a sync costs over a millisecond of real signatures and hashes. At 100, a node's queue holds so few packets that
1.5 times the capacity collapsed where 50 and 25 carried it. Traffic between nodes is not scaled, since batches do not depend on the phones.

The first costs were 30 µs a packet and 200 µs a handshake. With them, the scheduler of 0.3.0 collapsed in all three ways:

| case, in syncs/s | 0.3.0 | relays | the same client, with every claim omitted |
|---|---|---|---|
| overload for 20 s | 0.4% verified at 40,000 | 100% at 30,000 | 2% at 30,000 |
| power losses at 10,000 | 81%, and 68% after they end | 100% | 38% |
| a fork at 10,000 | 9% | 30% | |

The columns have the scales 50, 100 and 200.

## The fork

These are at 10,000 syncs/s for 15 s, with a queue timeout of 250 ms.

| change, with those above | verified/s | verified | p99 s |
|---|---|---|---|
| none | 1,500 | 94.6% | 45 |
| unheard peers count for a tip; no full attempt on omitted peers while the majority owes data | 1,840 | 93.4% | 45 |
| doubling delays between hedges | 2,010 | 98.7% | 40 |
| a round counts as lost only after the node's queue timeout | 2,410 | 99.9% | 36 |
| omissions buy at most two requests without a backoff | 2,720 | 100% | 32 |
| repeating a round to its source; not kept | 2,490 | 100% | 32 |
| instead, widening only after 2 s; not kept | 2,710 | 100% | 32 |

The first guess was that the honest tip looked like a minority's. That change alone gained almost nothing: the load was claims, 29 a sync to honest
nodes instead of 5. The backlog now drains, but the rate still halves.

## Where the model was wrong

It did not predict that real machines would collapse at 20,000 syncs/s with relays. Their packets cost about twice as much, and the node lost time in
ways that the model does not have. The costs are now 55 µs and 500 µs, and a handshake that waits 3 s is reset. It also favoured a weight of 30
for answered phones (3,500 against 2,600 syncs/s), which made real machines worse. Use it to catch a client's mistakes, and machines to tune.
