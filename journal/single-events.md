# Single events at the documented sizing

## The problem

The overload benchmark had one packet limit for all nodes, so it could not show that one machine's fault overloads another. No load and no model had phones that fetch a list.

## The design

`scripts/measure-overload EXECUTABLE events --quick` gives each node a link that stands for 23,000 packets a second for each core, and applies half of the capacity.

| option | verdict |
|---|---|
| Few syncs on slow links, as in the cases that found the collapses | A node says that it is busy from 100 hellos a second. Below that, wallets behave as on an idle network. |
| 115 syncs a second at each machine that phones ask first | Chosen. It is cheap with 4 entry machines, and needs 1,150 a second with 10 peers and no entries. |
| A list's download imitated by the generator | It would test the generator. Phones with an old list are whole wallets instead, in `load` and in the population model. |

Packets between nodes count at the scale of the run, since probes and batches do not depend on the load. No node can observe its link, so admission reacts only to losses.

## Results

Each row is one run on four cores of a busy host, with 300,000 blocks and a block every 5 s. A pause lasts 3 s, a restart 2 s, a crash or a tie 10 s, and a drain 5 s before a restart.
A role's column has its machine with the highest peak: the packets before the event and in its worst second, as shares of its limit. Times count from the event's end.

**12 peers, 3 monitors and entries, for 32,000 syncs a second, at fe1c1d68.** From `drain-peer` on, the host was disturbed: the p99 before each event is up to three times the usual one.

| event | refused | p99 s: before; worst; last | p99 normal after s | serves after s | affected | peer | monitor | entry | violations | missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| pause-peer | 0 | 0.41; 5.37; 0.39 | 1 | 1 | 4%; 26% | 4%; 14% | 1%; 1% | 24%; 51% | 0 |  |
| pause-monitor | 0 | 0.40; 0.72; 0.40 | 0 | 1 | 1%; 11% | 6%; 11% | 1%; 2% | 25%; 29% | 0 |  |
| pause-entry | 0 | 0.39; 0.93; 0.58 | 0 | 1 | 22%; 25% | 4%; 9% | 1%; 1% | 22%; 60% | 0 |  |
| restart-peer | 0 | 0.42; 2.50; 0.51 | 0 | 0 | 5%; 13% | 4%; 13% | 1%; 1% | 22%; 31% | 0 |  |
| restart-monitor | 0 | 0.41; 1.31; 0.58 | 0 | 0 | 1%; 8% | 1%; 9% | 1%; 1% | 23%; 36% | 0 |  |
| restart-entry | 0 | 0.57; 1.15; 0.53 | 0 | 0 | 25%; 32% | 5%; 11% | 1%; 1% | 25%; 49% | 0 |  |
| crash-peer | 0 | 0.40; 15.95; 0.40 | 4 | 5 | 4%; 575% | 3%; 62% | 1%; 7% | 25%; 68% | 0 |  |
| crash-monitor | 0 | 0.40; 0.72; 0.55 | 0 | 0 | 1%; 6% | 4%; 17% | 1%; 2% | 23%; 32% | 0 |  |
| crash-entry | 0 | 0.40; 1.03; 0.38 | 0 | 0 | 23%; 26% | 4%; 16% | 1%; 1% | 22%; 56% | 0 |  |
| drain-peer | 0 | 1.37; 23.52; 3.79 | inf | 4 | 7%; 196% | 6%; 43% | 1%; 36% | 25%; 76% | 0 | invalid: generator lag of 2.7 s, invalid: p99 before, p99 |
| drain-monitor | 0 | 0.95; 2.28; 0.91 | 1 | 0 | 1%; 8% | 5%; 11% | 1%; 1% | 21%; 44% | 0 |  |
| drain-entry | 0 | 1.05; 1.63; 1.15 | 1 | 0 | 25%; 42% | 2%; 11% | 1%; 1% | 24%; 59% | 0 | invalid: p99 before |
| tie | 0 | 0.84; 1.22; 1.05 | 0 | 0 |  | 6%; 43% | 1%; 1% | 25%; 30% | 0 |  |
| reorg | 0 | 0.62; 1.00; 0.66 | 0 | 0 |  | 5%; 12% | 1%; 1% | 26%; 32% | 0 |  |
| list | 0 | 0.54; 1.79; 1.33 | inf | 0 |  | 6%; 76% | 1%; 2% | 26%; 65% | 0 | p99 |

A second run of three of those, on a quieter host:

| event | refused | p99 s: before; worst; last | p99 normal after s | serves after s | affected | peer | monitor | entry | violations | missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| drain-peer | 0 | 0.39; 9.08; 0.58 | 1 | 0 | 3%; 112% | 3%; 291% | 1%; 142% | 22%; 48% | 0 | overload |
| drain-entry | 0 | 0.57; 1.24; 0.57 | 1 | 0 | 26%; 32% | 3%; 11% | 1%; 2% | 23%; 49% | 0 |  |
| list | 0 | 0.40; 1.03; 0.91 | 4 | 0 |  | 3%; 73% | 1%; 2% | 24%; 66% | 0 |  |

That overload is L35, and is not traced. The syncs of the drain's first 2 s waited 7 s. All peers got 62,000 packets in its fifth second, and the monitors 33,000 in the next.

**The same with 0.5.0.** A peer's pause made 8,144 syncs refuse, its restart 7,875, and a tie 20,839. Other peers got 3.7 to 4.9 times their limit, and none of the three recovered under the load.

**Entries without monitors, for 48,000 a second.** At fe1c1d68, a peer's pause or restart and an entry's pause or crash caused no refusal and no overload. After the entry's pause, one window 13 s later had a p99 just over 1 s.
A peer's drain made 2,197 syncs refuse, took an entry to 108%, and had not ended with the load (L35). The tie and the reorg that followed it had no refusal or overload, but a p99 of up to 1.6 s that came back late or not at all.
At b9e4f55e a new list collapsed the peers (L34). The other events ran only at 62984519, without new blocks: a peer's crash collapsed all peers (L10), and a tie and a reorg met the targets.

**10 peers without entries, at b9e4f55e.** The generators lagged by 0.7 to 18 s after each fault of a peer and after a new list, so those rows offered less than the load and are invalid. They need more cores.
With monitors none had a refusal. Without, a crash had 8, and a new list took one peer to 145%. A tie, a reorg and a monitor's crash met the targets.

No completed check of these builds found a violation. The first runs found three faults that have since been fixed or narrowed: [a crash behind entries](bugs/l19-crash-collapses-peers-behind-entries.md),
[a list that reaches the entries late](bugs/l51-list-reaches-entries-late.md), and refusals during a drain. [L30 to L34](bugs/l30-l34-gaps-under-single-events.md) remain.

## Mistakes

- The first version asked for its blocks as reorgs of depth 0, which are refused, and ignored the exit status. So its runs had no new blocks. An unlisted node now mines, and is paused for a tie.
- At 16,000 syncs a second behind entries, the model showed neither the list's cost nor much of a crash. Its tests use 32,000.
- The population tests had one seed. With eight, two of them fail.

## Limits

- These runs precede 14488df3, so their closed connections repeat more TCP packets than a wallet's do.
- After a collapse, the next event can start before the peers are idle. Run such an event alone.
- The model's monitors mark a peer from 5 s after an outage's start until 10 s after its end, whatever its load. Real ones keep a mark while the peer is overloaded.
