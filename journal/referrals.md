# Referrals, and how full the calendar may be

## The problem

In the [main job](time-breakdown.md#release-050-with-the-default-timeout) the provers of 0.5.0 were a third idle, and finished between 64 and 110 s. A phone chooses its entry uniformly, and machines differ by a factor of 2.7 in packets a second.
One machine's speed also changes by a factor of 2 within seconds, as its host gets busy.

All figures are of one set of machines: 20 one-core provers, 3 monitors and 56 generators, with 2 million phones in 20 s, the default timeout and retries. Each is one run, without link-time optimization.
The machines became slower by about a tenth during the hour. Most runs were cut off after 72 to 92 s, so a p99 leaves out up to 2.5% of the phones, and more where noted. 0.5.0 had a p99 of 74 s here, and the build before this work at least 89 s.

## Placing phones

| option | result |
|---|---|
| A ticket that is valid at another machine | Not built. Nodes would share a cookie key, so a hostile one could fill the others' calendars. |
| The phone moves to a witness with a shorter report | Not built. Its first node has booked it, so that queue would keep growing although nobody came. Only the node can omit a booking. |
| The node ignores the hello | Not built. It saves a packet, but silence makes a phone hedge and connect. |
| **The node refers the phone** | Chosen. p99 **71.5 s without, 56.3 s with**. Provers finished from 60 to over 92 s, and then from 67 to 77 s. It added no packet in that pair. |

A referral needs no new message, so wallets of 0.5.0 follow it. The node gives an unbooked ticket of twice its wait, without load reports. The phone then asks its witnesses for half of that, as it always has.
The ticket remains its fallback. A hostile witness that reports a short queue and then ignores the hello costs the phone one more hello, and doubles its wait only if the second witness declines too.
A hostile entry could already triple it.

Only the first witness counts. With the shortest of three, one node with an empty queue would get three times its own hellos in addition.

**A starved node must look full.** It answers few hellos, so it books few, and its short report attracted the further hellos of every phone that named it: 15,000 to 27,000 packets a second instead of 7,000.
It now reports 30 s. The one run without that, with referrals, collapsed the whole network within 12 s; none with it did, except one whose nodes started after the phones.

## How full the calendar may be

The task was to remove the slack. A booking is made up to 50 s ahead, from a capacity that is measured while hellos fill the core. The drain carried 1.4 times as many packets a second as the surge, because proof data leaves in batches.
The *factor* below is the booked rate as a multiple of the measured capacity.

| factor | deferred phones | idle from 32 to 64 s | p90 s | p99 s |
|---|---|---|---|---|
| 1.08, as before | hello without a limit | 23% | 51.8 | 56.3 |
| 1.3 | the same | 5% | | 61.4 |
| 1.3, and the full rate 3 s sooner | the same | 3% | | over 68; goodput fell to 40% |
| 1.45, likewise | the same | 6% | | over 70; goodput fell to 22% |
| 1.2 | [no such hello](bugs/l40-deferral-avalanche.md) | 17% | 48.1 | 56.3 |
| 1.45 | the same | 7% | 54.2 | 62.2 |
| **1.08**, with the fewer [packets](packets.md) | one hello, which may take a spare token | 19% | 52.9 | **56.9** |
| 1.22 | the same | 9% | 47.7 | 58.6 |
| 1.35 | the same | 8% | 45.4 | 57.8 |
| 1.22, and the full rate 5 s sooner | the same | 4% | 53.6 | over 64 |

**The slack stays, because removing it does not lower the p99.** I had guessed that a deferral costs two ninths of a sync, so that overbooking would be the cheaper error. Its two lone packets cost about a third, and with a further hello half.
A node that is overbooked by 6% then defers a quarter of its phones, and those finish last although they came early. A fuller calendar gains 7 s at the p90 and nothing at the p99, and is nearer to a collapse.
In the gate's model, where all packets cost the same, a factor of 1.22 gave 1.2 to 1.4 tickets for each phone.

## What else failed, or was not built

| option | result |
|---|---|
| Reading the socket every 8 or 20 ms instead of 2 | 2 to 4 points more idle time, and the same goodput. |
| A quarter of the capacity for deferred tickets, not 15% | No gain. Each one that returns displaces another, so that queue shrinks only where the calendar has slack. |
| Deleting five terms that the gate's model does not notice: the onset, the floor under the rate, the shorter target delay, the slow fall of the capacity, and the additive growth | p99 66 s against 55 s, with a factor of 1.22. They were not measured apart, and all stay. |
| The node calls waiting phones when it has room | Not built, and the only design that needs no forecast. The call could carry the attestations, which saves a packet. It needs state for each phone, NAT mappings that last a minute, and phones that keep listening after their deadline: half of these have been refused by then. |
| A ticket that may be tried early, and keeps its firm time | Not built. It lowers the median, but the p99 stays at the firm times unless nearly all early tries succeed. |
