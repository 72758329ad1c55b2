# Overload: a long queue for connections, and admission before a sync starts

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

**Idle and slow connections** are evicted, never refused, so that they cannot lock clients out. `docs/architecture.md` lists the limits.
In one run of `scenarios/connection-flood.toml` (family 26, load average 34), two nodes each faced 3,000 idle and 1,000 slow
connections. Their private memory peaked at 37 MB, no sync of 1,513 was refused, and p99 was 330 ms against 332 before the flood.

## Admission (0.2.0)

**Problem.** Queue orders cannot keep the throughput up, because a sync needs 8 nodes: if each drops half of its requests,
almost all served work is for syncs that fail. At twice the capacity, with `c` the cost of a refused sync over that of a
served one, the completed share is `(1 - 2c) / (1 - c)`, so 80% needs `c` below 1/6. A sync has to be refused before it
starts. A returning phone has a round trip to spare for that, since its claims take one and its update two.

**Options that we only reasoned about.** Priority for requests of syncs that already have answers: any hostile peer
supplies such an answer. A full accept queue as the refusal: it looks like a dead host, and 7 silent peers must cost at
most 5 s. A target for the node's utilization: hostile peers could then hold up every phone at an ordinary peak.

**Rigs.** *Loopback* is `prover_load` with 8 nodes on 1 or 2 cores. *Small* is 20 one-core machines, which hold 5,600
syncs/s. *Throttled* is 20 machines whose node shares its core with three busy loops, which hold about 3,400 to 4,400.
Each run offers about twice the peak for 6 to 10 s, once. The loopback machine was often busy with builds.

| design | commit | result |
|---|---|---|
| 1. One probe, then the next peer after a backoff. Admitted share falls with the queue delay. Any silence starts the sync. | 6ad3fe0 | Loopback 38%. A handshake backlog gave datagrams 4 turns in 25 ms, so probes were late and phones fell back to TCP. |
| 2. The same, with a datagram turn between any two handshakes, and blocked UDP recognized only by a TCP reply that overtakes the probe | | Small: under 10%, no recovery |
| 3. After one "busy" only an admission starts the sync; refusals of later probes are silent | 2c1380e | Small: under 10%. Loopback 46 to 61%: a new phone took a claim 50 ms late for blocked UDP. |
| 4. The same without that rule | e987bf0 | **Loopback 89 to 92%**, without link delay. But 7 hostile "busy" replies cost 11 s, and one could force a refusal. |
| 5. Probe all 8 at once after a "busy"; refuse only if all say so | 6f3d8fd | Hostile "busy" costs two round trips. Loopback results void (below). |
| 6. Admissions tied to the syncs served, times a gain of 1.25 that falls with the delay | 3df5855 | Throttled: under 10%. 110,000 "busy" replies a second took all of the nodes' CPU, at about 35 µs each. |
| 7. Silent refusals again except in the last round; flood detection by the second | 277ec08 | **Loopback on one core 84 to 85%** with 100 ms links. Throttled: under 10%, also with no new phones. |
| 8. Claims wait 450 ms, not 150; explicit replies while no "busy" was heard | daa72b5 | Throttled: under 10% |
| 9. An operator's fixed rate | 35f46fe | **20 provers of 4 cores: 110%** of the load that the rate carries, and recovery in 2 s |

Three later runs of design 8 on an idle machine gave 35, 84 and 70% at twice the peak and 90 to 94% at 1.7 times, so the
single run of design 7 was a lucky one. Design 8 is the default and 9 the option. We gave up design 4's cheap refusals, 5 to 11 packets against about 19, because
a hostile peer must not gain a way to delay or refuse a sync.

**Why the default fails across machines.** In the first 2 s of a throttled run, the fastest node admitted 848 syncs a
second and dropped nothing, while the five slowest admitted about 70 each and dropped half of their claims. Admission by
any one of 8 nodes follows the fastest, and a sync needs the slowest. Its clients then fall back to TCP, which brought a
slow node 3,000 connections a second, until it no longer answered probes either. Requiring all 8 to admit would follow the
slowest, and would give each hostile peer a veto. We found no rule that does both.

**Wrong guesses.**

- We expected the cost per packet to fall under load. From 3,500 to 5,600 syncs/s on the small rig, a packet added about
  110 µs outside the node.
- We twice tuned against a collapse that was the generator's. It opens a socket per datagram, so waiting clients used up
  its 20,000 descriptors or the machine's UDP ports; the search for a free port then stalled it for minutes. The signs are
  idle provers, `suspended` misses and `EMFILE`. Emulated links now close a repeated probe's socket after 100 ms, and the
  loopback rig is valid only with one prover core and 100 ms links. The loopback figures of designs 1 and 3 are from two
  cores, so the generator may have worsened them. Without link delay, twice the peak collapsed in 3 runs of 3 with 15,000
  descriptor misses each; split over 24 processes, it held all 28,230 UDP ports within 3 s. We could not tell whether that
  limit caused the collapse or followed it.
- Flood detection first compared received datagrams with connections over the last 4,096 datagrams. Repeats and a node's
  own refusals both look like a flood by that measure, and it then admitted everyone.

**Not tried.** Admission for new phones, which would cost them a round trip. A signal "admitted, but slow" that lengthens
the client's delays. One UDP socket per sync, which would relieve the generator but lose the ICMP errors.
