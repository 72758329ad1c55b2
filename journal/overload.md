# Overload: a long first-in, first-out queue, and a client that waits for it

**Problem.** At twice the capacity, completed syncs should stay above 80% of the peak. The first design gave 20 to 50%,
and could stay collapsed below capacity. A sync needs 8 answers, and a phone whose peers are late or close the
connection contacts up to 17 more and retries: provers served 13 to 30 handshakes per completed sync.

**Method.** `cargo bench -p superblock-cli --bench prover_load -- --history-directory H --cores 1 --zipf-exponent 0
--phase-duration 2s --rates 600,1200,1200,300,300,300`: 4 million blocks, real clients, 20 node processes on one core of a
virtual AMD EPYC (family 25). 600 syncs/s keep that core about 90% busy, so we take 650 as the peak. Under overload
the generator reaches its limit of 20,000 descriptors, and those clients count as misses. That throttles the offered
load, so these figures are probably better than an unlimited crowd would give.

**Queue orders** (commit `a50edef`, selected by `SUPERBLOCK_SERVER_VARIANTS`). Verified syncs/s in the two overloaded
phases, one run each:

| order | dropped after 100 ms | 500 ms | 3 s | never |
|---|---|---|---|---|
| rank by source address and time, equal on all provers | | 236, 196 | 312, 352 | |
| last in, first out | | 203, 128 | 165, 480 | |
| first in, first out | 388, 232 | 309, 144 | **483, 419** | |
| no queue | | | | 341, 353 |

Without a queue, a block took up to 4.4 s to reach every node; with the chosen one, 2.5 s. Each node has a twentieth
of a core here.

**Wrong guess.** The shared rank was our first design: if all provers drop the same phones, no handshake is wasted.
But a dropped phone returns with 20 connections, and all are served when its rank changes. The design also could
hide every honest node from one phone while hostile nodes answer. We tried to measure that with 8 hostile nodes among
20 and could not confirm it: 8 syncs heard only hostile nodes with the shared rank, and 18 and 34 with first in, first out, of
about 6,000 in runs that the descriptor limit dominated. Any order silences honest nodes for some phones at several times the capacity.
Dropping early was the second wrong guess, since each drop causes a retry and replacements.

**The client.** It contacted replacements if no claim had arrived after 1.2 s, which a queue on every prover triggers.
It now waits 3.2 s for the first claim; after that claim its hedge delay already scales with the latency. The cost
is 2 s more for a phone whose first 8 peers are all silent. Three alternating runs:

| | before | after |
|---|---|---|
| verified/s, mean over 10 s at 1,200 offered | 448, 504, 486 | 562, 543, 583 (84 to 90% of the peak) |
| the worst 2 s of each run | 406, 425, 462 | 427, 492, 497 (66 to 76%) |
| seconds from the end of a 4 s overload to the first phase with p99 under 200 ms | over 8, 6, 6 | 4, 6, 4 |
| the slowest block's time to all nodes, s | 2.0, 1.5, 1.7 | 2.6, 1.8, 1.3 |

The mean meets the target, single windows do not, and recovery within 5 s held in two runs of three. Provers still serve 9 to
15 handshakes per completed sync; the rest of the gain is in the client's replacement rule. With a third of the nodes hostile
and 1,500 syncs/s on one core, several times the capacity, completed syncs fell to 4 to 28 a second under every order.

Across machines, twice the capacity collapsed the network: see `cluster-load.md`.

**Idle and slow connections** are evicted, never refused, so that they cannot lock clients out. `docs/http.md` lists the limits.
In one run of `scenarios/connection-flood.toml` (family 26, load average 34), two nodes each faced 3,000 idle and 1,000 slow
connections. Their private memory peaked at 37 MB, no sync of 1,513 was refused, and p99 was 330 ms against 332 before the flood.
