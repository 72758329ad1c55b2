# Sends, searches, polls and lists on the scheduler

**Problem.** In 0.4.0 a confirmation connected to all 8 peers, and 12% payments cut the capacity of a cluster to 15%. Sends, searches and their exchanges each had a rule
for "late", none knew of admission, and a follower polled at full rate through an overload.

**Decision.** Each of these calls is a handler of one state machine in the core. A round of requests to one peer is one need of the [scheduler](scheduler.md), which
repeats, holds and hedges it. A handler only asks whether a peer is late.

## Costs

Release builds, 12 nodes and 20,000 blocks on 3 cores of a busy machine. The commands of a current phone ran 11 times each through a tunnel with a 100 ms round trip, which counted
packets in both directions. The worst time was within 11 ms of the median. CPU time is that of all nodes during 5 s of `load`, idle time included.

| call | wallet | median ms | connects | packets | nodes' CPU ms | the same, nodes of 0.4.0 |
|---|---|---|---|---|---|---|
| sync | 0.4.0 | 103 | 0 | 16 | 1.3 | 1.1 |
| | new | 203 | 0 | 18 | 1.1 | 1.4 |
| confirm an old payment | 0.4.0 | 509 | 8 | 98 | 4.1 | 4.1 |
| | new | 608 | 1 | 29 | 1.5 | 2.0 |
| confirm an absent one | 0.4.0 | 509 | 8 | 88 | | |
| | new | 815 | 8 | 77 | | |
| send 250 bytes | 0.4.0 | 305 | 8 | 56 | 8.7 | 41 |
| | new | 407 | 8 | 58 | 8.5 | 46 |

Times, connects and packets were the same against nodes of 0.4.0. Each call pays one round trip for its hello. The CPU time of a send fell with the nodes' relay, not with the wallet.
The roofline of a confirmation is its sync and one connection: 3 packets to open and close it, and 2 for each of its 3 exchanges. It takes 11 more than the sync.

`scripts/measure-overload EXECUTABLE capacity VARIANT --quick`, three runs, in calls a second:

| | `no-payments` | `payments` (12%) | share |
|---|---|---|---|
| 0.4.0 | 240, 240, 240 | 148, 148, 161 | 62% to 67% |
| new | 432, 398, 470 | 284, 261, 284 | 60% to 66% |

The capacity with payments has nearly doubled, but so has the plain one. That benchmark charges for packets and little for handshakes, so it does not reproduce the cluster's 15%, and says nothing about it.

## A confirmation asks one peer

One proof suffices, so the others are asked only after a denial (all at once), or after lateness (2, then 4). The opening stays on the same connection.

| option | result |
|---|---|
| **One peer first** | Built. A payment that is not mined takes two more round trips, because 7 handshakes follow the first denial. |
| The same, with the question about the pool in a round of its own, as before (b1834445) | One more round trip and 14 more packets for such a payment. |
| All peers for a payment less than k deep | Not built. It would pass the benchmark, whose payments are old, and help no real wallet. It is the only way to be sure of the *first* block of a repeated transaction; now a hostile peer can lower the count in one call. |
| Openings by datagram from the entry | Not built. The id needs a connection anyway, on which an opening adds 3 packets. A datagram would save about one, and show the path the block of each payment. |
| The id by datagram | Not built. It needs encryption without forward secrecy, and a key agreement costs what the handshake does. |

The fastest of 8 connections also hid losses and slow circuits. In alternating runs of about 200 confirmations on real TCP, with development builds for the last column:

| median ms | 0.4.0 | one peer first | three at once |
|---|---|---|---|
| a proxy with the delays of Tor | 4,790 | 5,271 | **4,677** |
| 10% loss | 849 to 869 | **1,168** | 1,129, if the sync had lost a datagram |

So three peers are asked at once behind a proxy. The rule for losses gained almost nothing, for a reason that I did not find, and was dropped. A confirmation on a lossy link is thus slower than in 0.4.0.

## A send asks an entry first

A send still goes to 8 peers, because one that is hostile can accept a transaction and drop it. These packet counts are computed, for a send that must wait:

| option | packets while overloaded | idle latency |
|---|---|---|
| A hello on each of the 8 connections | 40, and 8 handshakes | 3 round trips |
| The connects beside one hello by datagram | 26 | 3 |
| **One hello, then the connects** | 2 to 5 | 4 |

At ten times the capacity with 2% sends, the second option would take a third of the packets that the nodes can handle. A wallet without UDP uses the first.
After a wait, a send presents its ticket on one connection before it opens the others, because a node books a call only then.

The first version connected after 2 s without a reply to its hellos. That is when the link is full, so it now waits a quarter of its timeout, as a sync does.
A hung entry made one send in 24 take over a second, until a peer that has missed its hello was moved to the end of the draw.

## Waits

A wait runs no timer, but any peer can name one. So a round ends, without blame, if its ticket is due after the deadline, or after its timeout although most peers have served theirs.
A waiting peer is late, so a search goes on to the next two. If those wait too, or are late while a node is busy, it opens no more for one timeout: a wait costs a node a handshake, so hedging to all 8 would feed the overload.

A poll is a claim request, which needs no ticket. Each busy answer doubles a follower's interval, up to a minute, and so does silence after one.

## The list before the draw

The obvious fix for a delisted staller, to store the list of the entry and draw from it, is unsafe: one hostile entry could pass off a superseded list whose keys have all been stolen.
So 8 random peers are first asked for their versions, by hello, and over Noise if they miss that. Neither that nor the download asks for a claim, which would stand for the whole call.

This replaced the download beside a running sync, with its second session and shared lookups. A sync now ends at three quarters of its timeout if most peers name a newer list.
A wallet behind a proxy sends no hello unless it has monitors, and still learns of a list after its draw.

## Unread claims

A query that had its answer closed its other connections at once, and a sync did the same at its decision. A heavier claim in one of those sockets was lost. In both tests the claim arrives at the instant of the
deciding reply, and the lighter tip was adopted. Now such a connection gets a whole read pass first.

## Size

I expected one scheduler to shrink this code. It grew from 9,390 to 9,900 lines (the client, and the core's `query`, `state` and `call`). The rules that went were short. Admission, waits and the check of versions are new, and
each handler needs state that an `async` function kept implicitly. The client itself fell from 7,550 to 5,550 lines, so a second driver has that much less to repeat.
