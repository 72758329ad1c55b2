# L16: slow recovery after overlapping faults (open)

Found by a model that tested the network under load and wrote none of it.

**Symptom.** 20 nodes and their tunnel share one core, without monitors. Four lose power, one returns with an empty disk, one pauses, one repairs a segment, and a reorg comes.
A minute after those faults, 4% and 7% of the syncs verified within 10 s.

**Tried.** With [holds](../holds.md) it is 42% and 15%, in two runs of two builds. The nodes stop dropping packets about 40 s after the faults, and the relays omit nothing.

**What remains.** The wallets still send 5 to 7 times their usual packets, and wait in the queue. One node was unready throughout, so each sync that drew it also asked it for its known tips.
The share of those requests, of the tickets and of the repeated relay requests has not been measured. Relayed known tips are the first thing to try.

**Counted since.** On six cores of a busy machine, 0.5.0 verified 100% in one run, and later builds 74%, 100%, 8% and 95%.

- During the faults the tunnel carries 45,000 packets a second instead of 8,000. Replacements and the wider draw give most syncs all five dead peers, at about 11 packets each.
- Each new block makes the relayed claims of a waiting sync lag, so it asks 10 or more live peers directly. The holds end together, which doubles the rate of full attempts.
- The returned nodes claim the tip from before the reorg. Each waiting sync sends them several rounds at once, and repeats all after each ticket: 2,200 queries and as many waits a second.
- In the drain, one node deferred the same due ticket three to five times.
