# One scheduler for a call's requests

## Problem

A sync of 0.4.0 guessed from losses and marks whether the network was overloaded, and had separate retry rules for claims, relays, rounds and
attestations. Each collapse had added a rule. With [admission](../docs/architecture.md#load-and-floods), a node says when it has room, so the client only has to wait, and
to bound what it sends while it hears nothing.

## Design

`scheduler/` (506 lines) has the five rules and the full attempt. `entries.rs` finds an entry. `sync/dispatch/` turns a plan into needs, and hides the table, the tickets and
the scheduler from the planner. The verifier's windows and the link check are unchanged.

The client has not become smaller. Without the planner and tests, these modules and `requests/` have 6,249 lines, and had 5,697. The choice of machines for rounds and relays
remains, and tickets, hellos and the defences against hostile entries are new.

## The prototype

It had 267 lines of retry rules instead of 1,242. On real processes it verified 1,390 syncs/s instead of 45 at 1,600/s, and over 99.99% instead of 17% of 4,000/s. Its failures:

| design | result |
|---|---|
| Retry after a refusal | 4.2 hellos per phone at five times the capacity, and 41 syncs/s |
| A full attempt for each omitted peer | 0% verified under a fork, because an idle fork node admitted everyone and omitted all honest peers |
| Few repeats | 87.5% verified at 10% loss, with a p99 of 15 s |
| Claims only through the entry | 68% to 77% refused where relays failed |
| A second entry for every sync | 800 syncs/s instead of 837 to 1,154 |
| Dead peers | 47 transmissions instead of 9 |

## Results

`simulate population`, seed 1, the old and the new client:

| case, offered syncs/s | verified/s | verified | p99 s | requests | connects |
|---|---|---|---|---|---|
| steady, 6,000 | 5,865, 5,842 | 100%, 100% | 0.39, 0.42 | 9.0, 3.2 | 0, 0 |
| overload, 18,000 | 9,508, 17,455 | 99.9%, 100% | 33.9, 1.2 | 12.9, 3.1 | 0.8, 0 |
| burst, 60,000 | | 100%, 100% | 19.1, 26.5 | 14.5, 7.2 | 1.3, 0.3 |
| power loss, 6,000 | | 99.9%, 96.2% | 20.9, 45 | 29.9, 28.5 | 2.9, 3.1 |
| fork, 5,000 | | 100%, 100% | 21, 11 | 16.7, 18.2 | 0, 0 |
| hostile sources, 6,000 | | 100%, 100% | 3.0, 3.1 | 10.6, 7.0 | 0, 0 |

The old figures are with the old node too. With hostile sources at 14,000/s and `--scale 200`, the new client verifies about half, and the old one over 93%.
Hostile entries say that they are idle, so their phones ask 8 overloaded peers directly. On real processes, the same effect collapses a fork at three times the capacity.

## What failed

| attempt | result | now |
|---|---|---|
| Seven hellos within 0.9 s | A burst of 60,000/s took 82 requests and 12 connects per sync. Real processes collapsed at three times the capacity. | Growing pauses: 7 requests and 0.3 connects |
| Trusting an idle relay's omissions until a quarter of the answers is busy | 72% verified under a fork at 5,000/s, because the idle side is heard first | One busy machine cancels them: 100% |
| Full attempts for all claims after 8 s without a sign of load | 25% instead of 46% verified with hostile sources | Only tokens. With half of the draw dead, a sync can refuse needlessly. |
| A connect with every hedge after the third | 5.8 instead of 2.5 connects per sync in a burst | Every second hedge |
| No connect before the eighth loss once a node is busy | One false mark kept a phone from peers without UDP | The fourth hedge or the sixth repeat |
| Tripling pauses, and the second further hello within 10 s (90a88e9c) | One run at five times the capacity verified 100%, the next 87%. Release builds side by side then gave 2.4% with it and 1.2% without. Two hostile entries cost 9% of the syncs 7 s or more. | Reverted. In both collapses, phones sent nearly as many TCP packets as datagrams, so the connects that follow silence are the next suspect. |
| The first hedge of a hello after 0.3 s | 7.9% verified at five times the capacity | 0.6 s. At 10% loss, a returning phone's p90 rises from 0.9 s to over 2 s. |
| Refusing after one ticket and three silent hellos | 22% false refusals at 20% loss, with one hostile entry | Four tickets, or two and then silence |
| The prefetch before the attestations | It delayed the marks on slow links. | It leaves with the draw. |
| Tokens for replies that have only a cookie | 109 datagrams per failing sync | They add none. |
| Losses counted for each need | A group of requests for attestations never added TCP. | Counted for the call |

## Costs

- The hello adds a round trip for a phone that is up to date, for a dispute, and for a phone that remembers blocked UDP.
- A dead first entry costs 0.6 s. Seven silent peers of eight cost 5.7 s instead of 4.6 s, because relays precede the full attempt.
- The first sync on a network that newly blocks UDP takes about 5 s.
- With a proxy and monitors, the median rises from 11.6 to 20 s, because the hello, the attestations, the relay and the connects follow each other.

## Leaving a livelock

Overloads still collapsed. We counted the tunnel's packets by kind and second, in `scripts/measure-overload --quick`. Each figure is one run on a busy machine, without link-time optimization.
The tunnel carries 6,900 packets/s alone. From about 6,000 on, the nodes get too little of the core to answer everyone, and soon none.

| case | what filled the tunnel |
|---|---|
| 5 times | In the second second, 1,200 first hellos, their replies, and 2 further hellos for each long ticket. Then hedges. From 4.2 s, 1,100 SYNs a second with about 5 packets each, until the last deadline. |
| faults at 0.7 times | Not the hellos. Syncs that wait for dead or paused peers send 3,700 claim requests and 1,900 SYNs a second. Those reach the nodes once the peers return, and the windows then restart for ever. |

### The hellos

| change, at 5 times | verified |
|---|---|
| none | 3.3% |
| sparser hedges, a connect 0.6 s after its datagram, tokens at doubling intervals | 2.6% |
| those, with one connect for a returning phone, two for a new one, and none after an answer | 11%; 9% if a silent connection is reset after 0.95 s |
| the second row, with one hello in each hedge of a new phone | collapsed as fast |
| the same, with one further hello instead of two | 90.5%, and no collapse |
| the second row, with load reports | 70%, and no collapse; 93% of the refusals within 2 s |

We expected the backoff to decide, and it did not. Once the tunnel had filled, no schedule that we tried brought it back within the timeout: it stayed at the edge, with tickets that the nodes then lost.
**The packets of a waiting phone decide.** With two further hellos they are 4, and 8 for a refusal, so 1,200 phones a second take 4,800 packets before any sync.

One further hello is too few, because two random entries of 24 are both hostile in 7.6% of the calls if 7 are. No reply of theirs can replace the third, unless another machine has signed it.
So a hello names the next three machines as *witnesses*, and a ticket comes with their signed waits. A waiting or refused phone costs 2 packets. The phone chooses the witnesses, and asks any whose report
is missing, stale or short, so the chance that all are hostile is unchanged. The reports travel in the relays' requests, which adds no packet.

They cost a wallet two or three signature checks. They need a clock within 15 s, and a hostile entry can replay them for that long, and can make a wait three times as long as its witnesses', and 8 s longer.
Without relays, among listed entries, and for sends, a phone sends the further hellos as before.

Tokens at doubling intervals for every call made 8 tests of withholding peers and filtering links refuse. They now apply only until a call is served, because the gate bounds the number of the others.

### The first seconds

A node books nothing during its ramp, so at first it had no wait to report, and the phones of the first second still sent 1,900 further hellos a second. A node now reports after any deferral, and a report confirms 8 s more instead of 1 s.
With that, the second second had 1,586 hellos instead of 3,178, and later ones 1,200. A sync with a ticket also stopped asking further machines for attestations.

| 5 times, with the [gate and relays](admission.md) of the same day | verified | goodput during the surge |
|---|---|---|
| plain, four runs on two commits | 100%, 99.97%, 99.99%, **66%** | 115%, 98%, 83%, 107% |
| plain, with two hellos in the second hedge, while the host carried a sixth fewer packets | **1.5%, 84%, 0.6%** | 3%, 78%, 1% |
| plain, with the smaller replies, the window rule and the pause below | 100%, 99.7%, 100% | 120%, 146%, 94% |
| apps that retry | 100% | 69% |
| monitors | 64%; the others `overloaded`, but only at a second ticket | 62% |
| a link that no node sees | **39%** | 6% |
| a tenth without UDP, whose hellos cost 7 packets each and bring no reports | **3%** | 12% |
| no relays | **0.8%** | 1% |
| 10 times | **0%** | 0% |

The hellos and their replies take 2,400 of 6,000 packets/s at 5 times, and 4,800 at 10 times. So a goodput of 90% is impossible at 10 times, but the collapse is not necessary. Without any connect of a returning phone, it still verified only 4%.
Hellos at 3.6, 12 and 27 s, with one SYN for the first connect, gained nothing there and cost a needless refusal in the simulator, so they were dropped. In the run with 66%, the surge had passed, and the drain broke down. In two like it, admitted syncs
had begun to repeat relay requests and to make full attempts.

### The full attempts

After the faults, syncs kept up their full attempts until their deadlines, although no node could answer. `dispatch/backoff.rs` ends those attempts while the peers that have answered are slow, and starts them anew afterwards.

| signal of the pause, at 0.7 times | result |
|---|---|
| none | recovery after 60 s, on a build without the window rule and the smaller replies |
| the link check has failed, so after up to 13 s | no visible change within 30 s |
| three control requests are unanswered, and any answer ends the pause | The same. Each chance answer restarted all attempts, at about 65 packets. |
| two checks exceed the retransmission timeout, and three prompt ones end the pause | Nodes kept some CPU time. But a starved node answers claims first, and that timeout grows with its queue. |
| the same with the lowest round trip plus 0.2 s | recovery after 35 s, in three runs, and after 40 s at 0.9 times |

We suspect that the remaining 35 s are the catch-up of the node with the empty disk, on a tenth of a core. Until then, the traces show several audit requests for each sync. The syncs that arrive meanwhile mostly refuse with `overloaded`, and with too long a `retry_after_ms`.
Twenty nodes on one core at 400 syncs/s, beside compilers, had only 94% verified within 10 s a minute after such faults.

## Due tickets

**Problem.** On [separate machines](time-breakdown.md#the-silent-phones), a collapse lasted 40 s beyond the last arrival, even with only 4 packets for each silent hello. A prover still received 24,000 packets a second.
Its tickets came due at about 2,500 a second, and each of those phones then spent its 8 tokens. We had tuned the hellos for two days, and the load was elsewhere.

A phone that has accepted a wait of over 1.8 s has heard it from three machines, or from one and silence. So unlike a phone without an answer, it can take further silence for an overload at no cost to the other cases.
Its bucket now holds 2 tokens, and their interval doubles.

One run each of `scripts/measure-overload --quick` at 240 calls/s times the factor, beside compilers. All rows have the postponed hellos below, and the earlier gate. The earlier wallet verified 35% to 100% at 5 times with monitors, and 3% without UDP.

| wallet | load | verified | p99 s |
|---|---|---|---|
| 1 token, and the sparser hellos | 6 times, monitors | 99.75% | 81 |
| 1 token | 6 times, monitors | 99.86% | 56 |
| **2 tokens** | 6 times, monitors | 100% | 36 |
| 1 token | 5 times, a tenth without UDP | 100% | 31 |
| 1 token | 8 times, monitors | 48% | |

**Rejected: sparser hellos.** They gave a new phone the returning one's schedule, at most 2 hellos in a hedge, one SYN for each connect, and 9 s before the fifth hello. On the cluster they verified 43% instead of 9%, and a
still sparser schedule 8%, so they did not decide. They failed 28 tests of what users see: blocked UDP took 4.4 s instead of 2, and old lists and outages caused refusals. Commit 9c61ef50 has them behind a variable.

### Moving to a shorter queue

Provers differ by a factor of 1.5, and a phone stayed with its first ticket, so the slowest prover finished 20 s after the median one.

| option | result |
|---|---|
| Ask a witness with a shorter report at once | Not built. Reports lag by seconds, so phones would herd, and each hello of a surge takes the slack that prevents a collapse. |
| Ask it when its reported queue ends, and the other one halfway to the ticket | Built in 1b13378c. The hello has a limit, so a busy witness ignores it. It needs a gain of 3 s and an eighth of the wait. |
| Also postpone the hello of a further wait to its middle | Built in e63cb84b. |
| **Stay with the ticket** | Kept. |

On one cluster with monitors and two killed provers, the p99 was 107 s with both postponed hellos and 102 s with neither, and the drain ended about 10 s later with them. They were 600 to 1,200 packets a second at each prover, and moved about a
fifth as many phones. Reports vary more from second to second than provers do, and a moved phone leaves its slot unused. So they were deleted.

### The draw after a wait

In those runs, requests for claims rose from 100 to over 1,000 a second at each prover from 75 s on, and 0.4% of the syncs had no proof at their deadline. The limits on the search for an entry and on the wait for attestations ran
during a ticket's wait. So a phone that was deferred again, or whose entry had died, drew without the marks, and made full attempts at the dead peers. Both limits now start when the last ticket is due.

The first version, in 42d25909, counted a ticket only while the sync had no entry, and a dead entry still is one. Its test passed without it too, because the other queues had ended. With those 15 s longer, 10 of 60 simulated syncs
refused and 7 made 32 connects, with and without that version. Counting any ticket ended both. That second fix is later than the cluster's runs.
