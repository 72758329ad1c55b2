# One table of requested ranges

## Problem

At a round trip of 100 ms, 0.4.0 needed 86 s for 4 million blocks that it validates in 10 s, and got 0.7 full blocks per round trip. A batch asked for its next body only after
the previous one, and only 6 batches had a request for bodies in flight. A repair had a second downloader. Each peer had its own attempt, and most of the code decided which attempt
waits for which ([N7](bugs/n7-repeated-downloads.md)). Under an overload, a recovery took 60 s and more.

## Roofline

Measured on a virtual AMD EPYC with SHA extensions, for 4 million blocks (814 MB on disk, 35 MB on the link).

| limit | time |
|---|---|
| CPU: about 30 SHA-256 compressions a header, 9.5 to 10 s in all | 9 s on one thread, 3.2 s on 3 cores, 1.3 s on 8 |
| Writing and flushing 814 MB (`dd conv=fsync`) | 0.5 s |
| 3,907 batches, 16 a round trip from each node of 0.4.0 | 24 s from one, 8.1 s from three |
| 96 batches ahead of the validation, at 100 ms | 4.1 s |
| 24 MB of validated blocks that wait a round trip for their bodies | 5.2 s, plus their validation and write |

On loopback the result is 1.3 times the CPU's limit on 3 cores, and 1.8 times on 8. At 100 ms the last row decides. It could go if bodies were requested
before their headers are validated, which was not built.

## Design

The table is a state machine without a clock. A *download* has sources, a queue of header ranges, a queue of blocks, and requests. Its options:

| question | chosen | rejected, by reasoning only |
|---|---|---|
| Who shares a download? | A peer joins the oldest one whose next block it has, and leaves when that no longer holds. After failures it founds its own. | Joining the most advanced one: a peer that reveals one block at a time would keep attracting the honest ones. |
| Who names the chain? | One source gives the last hash of each batch. | Any source: each new connection could derail a deep fork. |
| When is a request repeated? | When the whole download falls below a quarter of the link's measured rate. Only two sources that are slow together lower that. | A timeout for each request, which cannot tell a slow link from a slow source and needs budgets. |
| Is a fork downloaded twice? | Its headers are held, up to 24 MB (8 MB for inbound peers). Only the rest is requested again. | Always twice, as before. |
| How is a repair different? | Its proof is the logged hash, local records are ranges, and a refused range is split. | |

## What each change gains

Three seeds on the receiver's 3 cores, behind a user-space link with an MTU of 60,000. The overload is `recovery_starves_under_overload`, whose limit is 30 to 45 s.

| | 4 million blocks at 100 ms, s | on loopback, one seed, s | 200 full blocks at 100 ms, s | overload: empty disk; lost segment, s |
|---|---|---|---|---|
| 0.4.0 | 86.4, 86.3, 87.8 | 10.1, 10.3, 10.4 | 28.7, 28.0, 27.9 | 51; 61 |
| the table | 10.3 | | 3.2 to 7.4 | 89; 66 |
| sources chosen by their rate | | | 3.7, 5.4, 5.9 | |
| lanes, and 64 header requests | 8.1 | 4.2 | | 21; 29 |
| large reads, no scan of a missing file | 7.7, 7.8, 7.7 | 4.2, 4.0, 4.1 | 2.4, 2.2, 2.3 | 21, 19, 19; 18, 17, 15 |

From three seeds of 0.4.0 it takes 10.3, 10.5 and 10.1 s. On 8 cores it takes 2.3 s on loopback, 6.8 to 6.9 s at 100 ms, and 8.9 to 9.2 s from a single seed.
A thousand full blocks from one seed take 10.6 to 10.7 s, process start included, and plain TCP 9.9 to 10.7 s. Three seeds give 49 to 52 MB/s.

**Lanes.** [catch-up](catch-up.md) rejected parallel validation, and N7 concluded that nothing in a node can raise its share of a core. But Linux shares a core by thread.
A source now states the chain's state before every sixth batch, for 1.3% more bytes, and up to 9 threads validate at once. That is the receiver's reserved share. A node of 0.4.0 states none,
so a catch-up from it under an overload should take as long as in the second row. Why that run was slower than the one of 0.4.0 was not examined. The sources were not the limit: they answer peers on threads that wallets do not use.
Lowering the wallets' threads was not built. At nice 19 only `SCHED_IDLE` is lower, it cannot be undone without a privilege, and any other process could then starve a claim.

**Reads.** The time for 200 full blocks varied from 3 to 8 s, and the first guess was the choice of sources. That had real faults: a response time divided by the requests in flight
made an idle fast source look slow, so one of 1 MB/s beside two of 20 MB/s took 12.9 s instead of 3. But `ss` showed receive windows that stayed at 70 to 170 KB for seconds, because
the node read one frame at a time. Reading up to 272 KB gave 2.3 to 2.7 s. Raising `SO_RCVLOWAT` for a moment, which enlarges the buffer, gave 1.8 to 2.1 s, and was not kept because it relies on a side effect.
At first only long responses were read so, and one of three catch-ups from a single seed took 29 s instead of 11. With batches of headers included, six of six were fast.

**A slow uplink.** N7 rejected sending one large response at a time, because any peer could delay all. Now only the first copy of a new block has a head start, of at most 5 s,
and none for an hour after a fast delivery. The first of 8 followers has the block before 2 copies have crossed the link.

## Costs and limits

- The code did not shrink: `sync/` has 3,100 lines without tests, against 2,900 with its inline tests. The goal was 2,200.
- A catch-up's private memory peaks at 55 to 75 MB, instead of 11 to 15 MB.
- Until a node has measured its link, an outbound source that sends 24 kB/s keeps its requests. At first an inbound one did too, and small blocks never measured the link. So a peer that announced first and sent 30 kB/s of other messages held a block for 10.1 s, against 0.2 s before the table. Now it needs 128 kB/s, and a repetition that is answered at once counts as a measurement: the same peer costs 0.4 to 1.0 s. In 297 random runs against 20 slow and erratic peers, the longest catch-up took 40 s.
- An outbound peer could still hold two blocks for 10 s each. Now a second source sends a probe of 4 KiB after 0.3 s. If that takes under 16 ms beyond the round trip, the limit rises to 128 kB/s, and the same peer costs 0.5 to 3.4 s.
  Probing every download cost 1.12 and 1.16 times the bytes in two tests, so headers and links that two sources have shown to be slow get none. Two colluding outbound peers could therefore still lower the limit ([K30](bugs/k30-colluding-outbound-peers.md)).
- A download receives 1.0 to 1.05 times its bytes on a slow link. A node that follows a network with 0.5 Mbit/s of transactions of 2 KiB received 1.9 times the blocks' bytes at 2 Mbit/s
  and 1.7 times at 1 Mbit/s, in one run each, because [each push link carried them](transaction-relay.md#a-slow-downlink). With 0.4.0 it was 2.7 times, and the node at 1 Mbit/s was unready for 34% of the time instead of never. It now has [one supplier](transaction-relay.md#one-supplier).
- The case `stalling_peers_hold_staging_lock` stops at its precondition: its peers stall only in the second pass, which no longer exists for its fork.
  `reconnecting_peers_that_prove_a_deep_fork_and_then_stall_do_not_delay_an_honest_seed` replaces it.
