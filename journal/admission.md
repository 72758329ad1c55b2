# Admission: the entry decides who is served when

**Problem.** In 0.4.0 a failing sync costs more than a healthy one, so an overload feeds itself. At twice its capacity the network verified 5% of
that capacity while the phones arrived, and at four times 0.9% of the phones. [overload](overload.md) has nine earlier designs of admission, which needed room at 8 nodes.
With the relay, a sync needs room at one.

Unless stated, a figure is one run of `scripts/measure-overload --quick` on a busy 32-core virtual machine, without link-time optimization. Ten nodes and their tunnel share
one core, each packet of a phone costs it 145 µs, and loads are multiples of 240 syncs/s, the capacity of 0.4.0. The wallet was still changing, and equal runs differ widely near a collapse.

## The prototype

It booked tickets at the hello, in a short and a long queue, and set its rate from the delay and from any phone's loss reports. It ran on 20 nodes and one core, where 0.4.0 carried 800 syncs/s.

| case | 0.4.0 | prototype |
|---|---|---|
| goodput at 1,600/s | 45/s, 4/s | 1,390/s |
| verified at 4,000/s | 17% | over 99.99% |
| verified 60 s after overlapping faults, at 560/s and 720/s | 5%, 25% | 95 to 100%, 63 to 69% |
| 10% link loss: verified, p99 | 100%, 2.2 s | 87.5%, 15 s |
| 20 separate machines, 40,000/s and 100,000/s: verified | 97.1%, 89.9% | 98.1%, 95.4% |

At 4,000/s its goodput of 837 to 1,154/s fell to 12 without the controller, to 57 without tickets, and to 444 without admission for sends. Without the loss signal, the fork's overload ended at 0%.

It failed in these ways. Retries after a refusal caused a collapse of their own. A target delay of 20 ms starved the service, because each block stalls the core for longer. Three small changes of the
loss controller moved one case between 52% and 100%, and it oscillated with a period of 20 s. Near the capacity it lost 2% that 0.4.0 served. Forged hellos took every ticket, and a few false reports stopped a node.

## The design

`superblock-admission` is pure, so the simulator and a model in its tests run the real code. It counts work in packets.

| decision | reason |
|---|---|
| A hello is a padded claim request. | A node of 0.4.0 answers it, so an upgrade needs no timeout. |
| A ticket is the 8-byte cookie: a kind, a time, a serial number and 32 bits of MAC. | No format changes. A blind forgery takes 4 billion packets, and shows no success. |
| The gate is at the first request with a cookie. One hello in 8 gets no ticket, and books for the others. | A forged hello takes nothing, and a waiting phone costs 2.25 packets. |
| Under congestion the rate follows the measured throughput, not the previous rate. | The first rate is right at any scale, and hellos that fill the link cause no spiral. |
| One bucket, with a threshold that rises with the logarithm of a source's usage | That is max-min fair and work-conserving without a second controller. |
| The calendar shrinks when under 40% of the due tickets return. | Refused phones keep their tickets, and most never use them. |
| Losses count only from admitted sessions, and from heavy sources only if there are no others. | In the model, 100 addresses with false reports made phones wait 44 s without that. |

**Rejected by reasoning.** A ticket's lateness as the signal of delay: it includes the queue at the time of its issue. A calendar that fills the first free slot: bookings lag
by a round trip, so the tickets of that round trip would all get that slot.

## What each change gave

In the model, at 2 times the capacity, 1,000 syncs/s and for the whole drain:

| change | goodput |
|---|---|
| decrease by 30%, then accelerating growth; two requests after a wait | 0.60 |
| a rate proportional to the delay, and one request after a wait, so that a second deferral costs 2 packets and not 4 | 0.87 |
| the ramp, while its bookings stayed in the calendar | 0.48 |
| without those, and with a reserve for further hellos | 0.79 |

On real processes, each row includes those above it:

| change | load | verified |
|---|---|---|
| the first gate (`82274375`) | 570/s | 26% |
| busy from the sixth hello of a surge | 570/s | 49%, 23% |
| the wallet's silent hellos back off, and a strained relay waits 1 s | 570/s | 25% |
| an admission pays for the whole sync at once. A relay request had paid a third, so each reserved share was three times its size. | 570/s | **100%** |
| the same | 1,200/s | 2% |
| the ramp | 1,200/s | 4% |
| silent hellos at 0, 0.6, 2.2 and 5.8 s, and a late hello is still answered | 1,200/s | 99% |
| a slower rise of the rate; then fewer early tickets and later further hellos | 1,200/s | 60%; 28% |
| no connect after a busy node's datagram | 1,200/s | **100%**, at 321/s |

Rows that fall show how near a cliff these runs are, and not that the change harms. **The wallet's silence decides the result, and the node cannot repair it.** Once the tunnel fills, a node
gets no CPU time for seconds. Every waiting phone then repeats and connects, and the kernel completes those connects at a dozen packets each.

- **A backlog of 4 while the node stalls** did not help: 34% against 28% after faults, and no recovery. It was not kept.
- **Dropping the requests of 0.4.0 beyond their share** made `collapse_under_fork` end at 12%. A drop saves nothing on an inbound link, and the wallet repeats. They are now dropped only while others hold tickets, or
  for a heavy source that has caused a queue: 100%.
- **Ignoring the losses that claim requests report** left a node behind a full link without overload marks.
- **Hellos in the queue of the claim requests:** 4 of 50 wallets behind the load's address adopted a lighter fork. With a queue of their own and a newer wallet, none did in two runs.
- **The priority of repeated claim requests stays.** After that result, we did not try its removal.

## Results

These are from the wallet of `de44a429`, unless marked. An asterisk marks an earlier wallet.

| load | variant | verified | goodput over the whole drain |
|---|---|---|---|
| 2 times | | 100% | 122%; 167%* |
| | a link that no node sees*; no relays* | 100%; 100% | 92%; 70% |
| | the fork | **0.2%** | 0% |
| 3 times | one address; monitors; apps that retry | 99.9%; 98.7%; 100% | 87%; 80%; 59% |
| | a tenth without UDP* | 99.4% | 96% |
| | a fifth on 0.4.0 | **77%**, and 88% of those | 67% |
| | hostile entries | **6%** | 7% |
| 5 times | | **2.7%** | 2% |
| | silent hellos back off by a factor of 3, and the second further hello waits | 100%, 87% | 112%, 66% |

Of the retries after `retry_after_ms`, 88% verified. Most `overloaded` refusals took over 2 s. Twenty nodes on one core recovered from overlapping faults at 400/s*, and reached 80% at 560/s.

Without `CAP_NET_ADMIN`, 14 floods of 6 kinds on one core failed no call, and the worst p99 was 0.76 s for a sync and 1.18 s for a confirmation.

## Roofline

The tunnel carries about 6,500 packets/s, and the nodes take a fifth of the core, which leaves 5,200. A direct sync has 27 packets. A relayed one has 13: a hello, a relay request, a data request, and their
replies, of which 6 to 8 are proof data. The limit is thus 400 syncs/s. We measured a capacity of 364/s, 1.5 times that of 0.4.0, and a goodput of 400/s at twice that capacity.
More needs a smaller update.

A waiting phone costs 2.25 packets, and one more for each further hello. At 1,200/s that is 60 to 95% of the tunnel, so the goodput is low until the arrivals end. At 2,400/s the first hellos and their replies
alone need all of it: 18% verified, and the network collapsed. On such a link, no node can meet a goodput of 90% at ten times the capacity.

## Beside 0.4.0, on idle cores

`scripts/measure-overload --quick`, 36e062b2 and dc4c4ff7 alternately, three runs each, on 32 AMD EPYC cores with ten instances at once. Loads are multiples of 240 a second, with a timeout of 60 s.
dc4c4ff7 has the slower hellos that [scheduler](scheduler.md) later reverted. No run had a violation.

| case | 0.4.0 | dc4c4ff7 |
|---|---|---|
| capacity | 221, 221, 203 | 309, 336, 398 |
| with Zipf peers | 203, 240, 203 | 365, 309, 336 |
| with the fork | 113, 113, 113 | 95, 113, 103 |
| 2x, verified % | 72, 89, 97 | 100, 100, 100 |
| 3x | 8, 17, 12 | 100, 100, 100 |
| 3x with monitors | | 100, 100, 100 |
| 5x | 2.6, 0.8, 1.2 | **3.6, 100, 5.3** |
| 10x | 1.2, 0.03, 0.06 | **0.01, 0.09, 0.23**, and no node reported ready afterwards |
| 2x with the fork | 51, 14, 17 | **1.6, 2.2, 2.2** |
| faults at 0.7x | 22, 21, 21; no recovery | **28, 31, 27; no recovery** |

In the collapses at 5x, the tunnel took 93% of the core and the nodes 5%, so the gate hardly ran. What phones send before any answer decides these cases: their hellos, and about as many TCP packets.

## Hostile and starved relays

**Problem.** With the fork at twice the capacity, 0.4% verified. A count of the tunnel's packets showed 65% repeated requests for claims, 25% TCP, and no reply after the third second.
The first direct requests of the phones that enter at a fork node were only the trigger. These loops kept the link full:

1. A hostile node always answers. So each lost hello led to one, which said "idle" and got the phone to ask 8 peers. Its answers also refilled the bucket of repeats.
2. A claim had the overload mark only after setbacks, so the first phones of a surge took loaded peers for idle ones.
3. A phone with a ticket asked each busy claimant in turn to relay, and got a further ticket from each.
4. A starved honest relay omits live peers. Each got a full attempt and a replacement, which was omitted too, until the phone had drawn the whole list. This needs no hostile node.

| change | gain, in one run on a shared machine |
|---|---|
| A claim's mark says "busy" to a wallet of 0.5. Direct repeats are paced. An admission pays for the mean audit. | fork at 2 times: 0.4% verified, then 24% |
| A sync with a ticket uses only sources with room. Bookings use the peak rate. No further hellos, as with [load reports](scheduler.md). | 52%, and 95% of the refusals within 2 s |
| Without a quorum, a silent peer is asked once and hellos replace the pacing. After a lost hello, a returning phone asks none directly. | hostile entries at 5 times: 11%, then 35% |
| After any delay, only a second omission by a busy relay counts. | `simulate population`, 30,000/s at scale 200: 68%, then 100%; 54,151 requests for claims, then 673 |
| A source that has delivered claims is believed about one replacement. | power losses there: 5,770 syncs/s, then 6,160 |

The first three rows together made that plain overload worse (92%, then 68%), until the fourth followed.

**What failed.**

| attempt | result |
|---|---|
| One paced request for a claim at a time, at doubling intervals | It needs two answers before the phone has a ticket, and a hello needs one. 12,000 waiting phones kept the link full. |
| The mean cost of all requests of a session | Repeats raised it to its limit, so losses lengthened the calendar: goodput 0.17 instead of 0.68 in the gate's model. Replayed tickets raised it too. Only first queries of light sources count. |
| Refunding what a session has not used | Losses then admitted more sessions. |
| A deferred due ticket keeps its position | After a fall of the capacity, the further waits took the link: 0.05 to 0.34 instead of over 0.35. Moving the calendar's end with it cost a fifth of the goodput. |
| The same, only while that wait is under 1 s | It missed three limits of the gate's model by up to 13%. So many `overloaded` refusals under the fork still come late. |
| Wait replies in the class of the hellos | Not built: the socket filter would no longer see a flood of deferred requests. |
| No direct request until half of the timeout | With half of the list dead, 9 of 2,560 random syncs refused needlessly instead of at most 5. Each peer is now asked once after a third. |

**Results**, on a machine whose other work took up to a third of the tunnel's core. They include load reports and the smaller replies.

| case | verified | goodput over the drain |
|---|---|---|
| fork, 2 times | 80%, 75%, 84%; the others `overloaded`, 14%, 59% and 18% of them within 2 s | 102/s, 98/s, 106/s, at a capacity of 110/s |
| hostile entries, 2 times | 100%, 100% | 356/s, 452/s |
| a fifth on 0.4.0, 2 times | 100% | 262/s |
| the same, 3 times | 4%; 99% with the earlier load reports of [scheduler](scheduler.md) | 19/s; 227/s |
| 20 peers and monitors, 2 times | 99.8% | 145/s |
| 5 times, before those earlier reports: fork, hostile entries, monitors | **9%, 33%, 1%** | 25/s, 99/s, 10/s |
| the same, with them | **8%, 9%, 0.1%** | 20/s, 27/s, 0/s |

`collapse_under_fork` ended at 0% without the smaller replies, and at 97%, 99% and 100% with them. A slower rise of the loss baseline and of the rate gave 80%, and was not kept.

**Limit.** A phone cannot check its first entry's "idle". With 35% hostile entries that costs the honest peers 4.7 packets for each phone instead of 1.3, which fills the tunnel at about 4.5 times the capacity.
Taking all claims by relay would end that, at a relay's delay on an idle network. Listed entries and `direct_peer_count` 1 do so.

## Final comparison with 0.4.0

`scripts/measure-overload EXECUTABLE CASE --quick`, 36e062b2 (0.4.0) and 86d6ce5c alternately, three runs each, as release builds on an otherwise idle virtual machine with 32 AMD EPYC cores.
86d6ce5c was rebased to 5beae234, which differs only in Markdown files.
A run's cases ran at once, each on its own 3 cores: seven for 0.4.0 and ten for 86d6ce5c. Each commit ran its own nodes and wallets, and 86d6ce5c ran the hostile nodes and the checker for both.

Loads are multiples of 240 calls/s, or of 110 with the fork. An overload lasts 10 s and has `--timeout 60`, and `faults` has `--recovery 75`. Cells list the runs in order.
A p99 covers only the verified syncs. Goodput is the mean until 95% of them have ended.

| case | figure | 0.4.0 | 86d6ce5c |
|---|---|---|---|
| capacity | calls/s | 221, 221, 240 | 309, 398, **221** |
| capacity with the fork | calls/s | 110, 101, 110 | 110, 120, 120 |
| 2x | verified % | 94.61, 93.18, 94.69 | 100, 100, 100 |
| | p99 s | 51.3, 53.3, 54.1 | 1.3, 3.8, 2.3 |
| | goodput/s | 90, 83, 84 | 476, 424, 457 |
| 5x | verified % | 1.55, 1.69, 1.24 | 99.91, 100, 100 |
| | p99 s | 60.0, 60.0, 60.1 | 32.8, 22.2, 23.5 |
| | goodput/s | 3, 3, 2 | 342, 392, 404 |
| 10x | verified % | 0.10, 0.00, 0.10 | **0.00, 0.01, 0.04** |
| | goodput/s | 0, 0, 0 | **0, 0, 0** |
| | ready nodes afterwards, of 10 | 10, 10, 10 | **0**, 10, **0** |
| 2x with the fork | verified % | 98.64, 99.81, 99.08 | 100, 100, 100 |
| | p99 s | 50.1, 37.3, 50.0 | 17.6, 16.3, 20.1 |
| | goodput/s | 45, 65, 46 | 107, 104, 97 |
| 5x with monitors | verified % | | 100, 99.98, **35.05** |
| | p99 s | | 34.7, 42.1, **59.6** |
| | goodput/s | | 319, 278, **60** |
| 3x with hostile entries | verified % | | 99.71, 99.99, 99.83 |
| | p99 s | | 20.4, 19.8, 21.0 |
| | goodput/s | | 310, 305, 306 |
| 3x with `retry no-udp` | verified % | | 100, 100, 100 |
| | p99 s | | 18.4, 19.2, 22.1 |
| | goodput/s | | 312, 308, 268 |
| faults at 0.7x | verified % | 11.92, 11.67, 10.88 | 73.93, 79.71, 78.85 |
| | p99 s | 29.6, 29.6, 29.6 | 28.1, 27.9, 28.1 |
| | recovery after the faults, s | none within 75 in any run | 30, 30, 30 |

The checker found no violation and no hostile tip in the 51 measurements. Except at 10x, every honest node was ready afterwards.

The ratio of the median capacities is 1.4, and 1.1 with the fork. [packets](packets.md#capacity) measured 2.1 and 1.3 for an earlier build, and the cause of the difference is unknown.
One step of 5 s can decide the search: the third run failed at 240 calls/s with a p99 of 1.08 s, and so tried no higher load.

Both commits collapse at 10x. In `faults`, 86d6ce5c verifies almost no phone within 10 s for 35 s from the faults' start.

On idle cores of another machine, with eight instances at once and no link-time optimization, a25ebcb7 had capacities of 432, 309 and 432. The build before the window rule had 398, 470 and 512, and 0.4.0 had 261 and 240.
So the window rule or the pause may cost capacity, but the search is too noisy to tell. There a25ebcb7 recovered from overlapping faults at 400 syncs/s in three runs of three, and from an overload under the fork in one of one.

## Idle time for hellos

**Problem.** Where packets precede the node, its delay appears only when no CPU time is left. In a trace at 5 times with monitors, the ramp admitted about 900 syncs in the first second, and
hellos then went unanswered. The kernel's connects sustained that for 45 s, with up to 4,000 packets a second beside 1,500 hellos. On the cluster, tickets that came due during the surge were the trigger.

**Unready nodes.** They had no lasting fault. With 0.3% of a core each, they reported `chain_stalled` and lost their peers, and the benchmark read their state as the last call ended.
In the one run that we timed, all were ready 4.2 s later. They now get CPU time sooner, and all were ready at that moment in 7 of 7 runs at 10 times. They are still unready during the collapse.

**Design.** The gate reads the idle time of its cores from `/proc/stat`, and extrapolates the capacity from the usage before the surge. Hellos *saturate* the cores if the usage exceeds 65%, over 80 arrive
in a second, and they ask for twice the rate. Otherwise, and without that file, the delay decides as before. The simulator has no such signal.

| change while saturated | evidence |
|---|---|
| The rate leaves 0.8 packets unused for each hello. | In the model, with hellos at 55%: 18% idle in the surge, and 1% in the drain. |
| Tickets book 15% of the capacity for up to 15 s. | It costs a surge of 10 s at 6 times a p99 of 38 to 55 s instead of 35 s. It is meant for a push of 20 s. |
| The first second's hellos get tickets at once, and the load report goes to the listed nodes. | With it, 7 times first survived, in one run of four. No gain is measurable at 6 times. |
| The backlog holds 30 ms of connections. | TCP packets after the SYN in a collapse at 10 times: 2,400 a second while some nodes missed it, then 160 to 1,000. |
| The attendance ignores the first tickets, which are due before their bookings. | It had shrunk a cluster node's calendar from 37 s to 13 s, which was then booked twice. In the model: 1.86 tickets for each phone, then 0.97. |
| A deferred due ticket books in the unbooked 15%, and not at the end. | In the model, with a drain that is 10% slower: p99 62 s, then 54 s. |
| One hello in 32 is a sample, above 1,000 a second. | The model's drain ends after 63.5 s instead of 64.8 s. |

At 6 times for 10 s, single runs verified over 99.9% with any one of the first four removed, and best without the idle time at all (p99 28 s). So one machine does not show their separate gains.
The cluster collapsed in four runs before them, and in neither of two after them: 99.93% verified, also with monitors and two power losses.

| what failed | result |
|---|---|
| The idle time sets the rate at any load | At 85% of the capacity, nodes that share a core took each other's time, and phones waited 18 s. |
| The old growth and target delay in the drain | A natural fork collapsed the drain of a surge of 20 s: 49% verified. |
| Any long queue with mostly hellos counts as saturation | Just above the capacity, a node then booked 15% of it. That rule now only shortens the backlog. |
| Turns of up to 24 ms on a strained node | p99 47.5 and 47.9 s instead of 46.2 and 47.9 s. |

**Results**, from single runs with a timeout of 60 s, on a busy machine. The wallet changed meanwhile too.

| case, for 10 s | before | after: verified, p99 s |
|---|---|---|
| 5 times | 100%, 18 s | 100%, **34** |
| with monitors | 17%; 100% with a p99 of 57 s for 20 s | 100%, 41; 99.8%, **87** for 20 s |
| a tenth without UDP | 3% | 100%, 30 |
| the fork; hostile entries | 9%; 9 to 33% | 100%, 38; 99.9%, 47, but **7%** on another machine |
| a link that no node sees; no relays | 39%; 0.8% | **32%; 25%** |
| 7 times; 10 times | ; 0.1% | **79%; 9 to 28%** |
| 5 times for 2 s | 100%, 12 s | 100%, **20** |
| faults at 0.7 times | recovery after 30 s | 35 s |

With a timeout of 30 s at 5 times, 92.5% of the refusals came within 2 s, and all 2,031 retries verified.
At 2 times, which just fills the core, 3 of 8 runs nearly collapsed, and 2 of 5 before these changes. Exactly those five had two miners' blocks at one height.
Admitted syncs then ask the peers directly and connect, which the gate cannot refuse. With a timeout of 60 s, 99% verified, with a p99 of 30 to 41 s.
