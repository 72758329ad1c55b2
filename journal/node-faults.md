# How a node learns that it is wrong about itself

## Problem

In 0.2.0 a ready node stayed ready while it had any outbound peer. A miner with its clock 2 days ahead bridged the
"pause" within milliseconds. The others adopted the first 2 hours of that chain, and stopped mining, because a miner kept
a margin of 30 minutes below the limit of validation. A node with a slow clock, or with an unread log, said `ready` at a
stale tip. With 7 of 13 seeds paused, a restart took 63 s and gave no reason.

Every new reason to be unready is also a way for hostile peers to take a node out of service, so the options were
compared by counterexample.

## The clock

| rule | counterexample |
|---|---|
| Adjust the clock to the peers' median. | Peers move the clock. |
| Compare with the tip's timestamp. | A paused network looks like a fast clock. |
| A majority of the outbound peers. | Discovered keys cost nothing. |
| A majority of the connected seeds. | About 4 are connected. With 40% hostile, 3 of them are in 18% of draws. |
| A majority of all seeds, the node's own vote included. | Built first. Three of 20 nodes stepped together, and one had the other two among its 5 seeds. It saw 3 against 3, mined 279 future blocks, and 3,588 of 14,841 syncs were refused. |
| A seed that knows its clock is disputed abstains. | Two nodes that disagree both abstain, both recover, and repeat. Not built. |
| Survey only if most sampled seeds disagree. | Built first. A node whose connected seeds share its error never asks the others. |

Chosen: connected seeds raise a suspicion, and a survey of all seeds decides. Discovered peers can only speak for the
node, and only against a majority of one. Samples are tied to the monotonic clock, so a local step shows without a new
message. The miner judges the very reading that it puts in the block, because readiness is up to 250 ms late.

The time travels as the answer to an empty `Hashes` request. A new message type would make a 0.2.0 node ban the sender
during a rolling upgrade. Two nodes of each version mined together for 15 s with no penalty.

A node without seeds trusts its clock. If it mines with a wrong one, it needs a seed to remove those blocks.

## Future blocks

The miner's margin is gone: any margin lets one valid block stop every miner. A stored chain from a wrong clock is
heavier than the network's for days, so waiting does not cure it. The node removes its future blocks, which is the only
case in which its work decreases. It does so only after a survey confirms its clock and shows that the network runs
without them. Otherwise a network whose clocks all stepped back would delete its history.

## Falling behind

Claims cannot be verified by a node that cannot download. A rule of 3 seeds to 1 lets 7 liars of 8 hold a node unready,
so one supporting seed suffices, and the node then only warns. A liar can hide a lag in this way, but wallets take the
heaviest of 8 claims. At first only seeds that were not `Behind` counted. After an outage in which each honest node
reached only liars, they would all have stayed unready for good.

## The log

A plain lossy queue loses the last acknowledgements when the process is killed, and the checker then sees a served tip
that no log has. So an acknowledgement waits for its line, for at most 100 ms and 5% of the time. `tracing-appender` has no
such wait. Dropped lines leave a marker that the checker refuses, and `--event-log` is the complete record.

## Results

Real processes on loopback, on a shared 32-core machine, three times each.

| case | 0.2.0 | now |
|---|---|---|
| 3 of 20 miners step by +2 days, -6 hours and +9 hours: time until all three report it | never | 0.57, 0.37 and 0.31 s |
| Blocks that the other 17 mined in the next 12 s, none of them becoming unready | | 42, 42 and 46 |
| Time until the three are ready after the correction | | 0.12, 0.48 and 0.13 s |
| Restart beside 7 paused seeds of 13, with an old tip | 63 s (one run) | 3.0 s each |
