# Three bounds on what an unanswered call sends

## The problem

[Phones that hear nothing keep sending](silent-syncs.md), and sustain an overload (L1, L2, L10, L14). We counted the population model's packets by kind, node and second, and traced single phones.
That showed three separate loops, and a fourth that was [a relay's mistake](bugs/l30-relay-without-a-recent-reply.md) and is fixed. The model's figures below include that fix, at a scale of 200 without monitors.

| loop | what sustains it |
|---|---|
| Full attempts keep a returned peer silent | Two fifths of the syncs send it 10 packets, or 17 after a completed or closed connect. The 3 datagrams and 3 SYNs that a window needs are about its limit at 9,000 syncs/s. |
| Hedged hellos keep all nodes silent | At five times the capacity, 600 arrivals sent 3,100 hellos and 750 SYNs in 2 s. The nodes can receive about 3,600 packets in that time. |
| Control requests pay for full attempts | A hostile peer answers each, and each answer adds two tokens. |

## Pauses that all wallets share

On a loaded network without attestations, a full attempt for a claim began only in a short slot of each period, by the Unix time. Until then the peer got one datagram. So no window was weaker.
Each cell counts the runs whose p99 was normal 10 s after an outage of 13, 15, 17 or 19 s, at 9,000 syncs/s with seeds 1, 2 and 8. Without pauses, no run of 15 s recovers.

| period; slot; what a waiting sync does | recovered, of 12 | p99 of the syncs during the outage |
|---|---|---|
| 8 s; 1.5 s; it asks the relay at the slot, and waits again if the answer misses that | 10 | 26 to 32 s |
| the same, and longer attempts send nothing in the last 2.5 s | 9 to 11 | 27 to 31 s |
| 8 s; 2.5 s | 1 | 20 to 34 s |
| 8 s; 1.5 s, with one pause for each sync | 2 | 18 to 33 s |
| 8 s; 1 s; it polls the relay in the last 2.5 s | 6 or 7 | 16 to 26 s |
| 10 s; 1 s; it polls in the last 3 s | 5 or 6 | 14 to 30 s |

**Not kept.** The result depends on the phase at which the node returns, and one outage length had first suggested a fix. Without pauses that p99 is 16 to 19 s in the first 15 s, and 9 s afterwards.
So a dead peer would cost more, for as long as it is listed, than a silenced one does now. Behind entries, the slot also concentrated the control requests: all peers collapsed, and up to 20% refused.
The pauses gained nothing in a general overload.

## Sparser hellos

Seeds 2 and 3, with 45,000 syncs/s for 10 s between phases of 6,000:

| backoff of a returning phone | the surge's phones that verify |
|---|---|
| unchanged: hellos at 0, 0.6, 1.8, 3.6 and 8.4 s | 61%, 37% |
| tripled from the fourth hello on | 99%, 99% |
| tripled from the third on | 99%, 99%; at 60,000/s: 28%, 83% |
| tripled from the second on | 99%, 100%, with the pauses above; at 60,000/s: 29%, 96% |

**Not kept.** The first connect follows the fourth hello. Hellos at 0, 0.6, 1.8, 5.4 and 16 s failed five tests of links that filter UDP or reset connections.
The model also overstates the gain, because its gates do not see the CPU usage and leave no time for hellos. [Real nodes gained nothing](scheduler.md) from sparser ones.

At five times the capacity, a phone's share of the model's nodes is 6 packets. Half of the goodput takes 3, and a hello with its reply 2.5. No schedule with a hedge in the first seconds fits into the rest.

## No tokens for the answers to control requests

| | datagrams; connects of a sync to silent peers, with a hostile third | 3 dead peers, 3 without UDP and 2 others |
|---|---|---|
| unchanged | 34; 3.8 | verifies |
| no such tokens | 22; 1.9 | refuses for 2 seeds of 10 |
| and the tokens go first to the peers that have had no connect | 21; 1.8 | verifies, after up to 40 s of 45 |

The last row meets the limits of `answers_of_a_hostile_minority_cause_few_packets_to_silent_peers`. It is two small changes, in `RequestTable::accept_reply` and `send_claim_requests`.

With real processes, `scripts/measure-overload EXECUTABLE recovery hostile-entries --quick --recovery 45 --capacity 600` has 300 calls/s, and 1,200 for 10 s. Each figure is one run on six cores.

| | recovery within 45 s | verified | packets that the tunnel dropped |
|---|---|---|---|
| unchanged | none | 15% | 1.27 million |
| the last row | none | 18% | 0.53 million |

**Not kept.** It more than halves the excess and still leaves the collapse, and it nearly uses up the timeout where most peers have no UDP.

## What we would try next

- A returned node tells the relays that it is alive. That is one packet, which its flood cannot drop on the way in, and it would start the existing holds. It is the only idea left for L10 and L32.
- The population model should give its gates the CPU usage, before it judges any further schedule.
