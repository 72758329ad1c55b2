# The capacity of relayed claims

**Problem.** After [relay-load.md](relay-load.md), 20 one-core provers carried 14,000 syncs/s against a prototype's 22,000, and verified 2.5% of
2 million phones. [performance.md](figures-0.4.md#separate-machines) has the workload. On the machines of this entry the prototype carries 26,000
from 20 generators (p99 0.78 s twice; 1.36 s at 28,000), and 30,000 from 12, because fewer tunnels batch more packets.

The evidence was the timeline of slow syncs, packets and connects per sync, context switches, and the waits inside a node. Each trial is one run of 8 to
15 s unless stated. Two equal runs can differ by half of their p99, with the number of blocks in them, so small gains are not established.
All new builds lacked link-time optimization.

## The phone

| cause | change | gain |
|---|---|---|
| The update was requested only after the relay's answer or hedge, up to 500 ms late. | It leaves with the relay request. | 22,000/s from 12 generators: p99 5.3, 3.7 s, with faster generators too |
| After a hedge had brought the update, the sync waited 500 ms for the clock's next poll. | It continues at once. | 2% loss: p99 1.02, 0.73 s, with the next row |
| A lost chunk was requested again after 130 ms. | After 13 ms, if the last chunk has arrived. | |
| A connect opens a second socket after 300 ms, and the kernel repeats both SYNs every second. | A probing connect is abandoned after about 1 s. | 2 million phones: 840,000 packets/s with up to 3 s, 470,000 with 1 s; 42% verified with both |
| A retry began with 8 requests and short backoffs. | `follows_overload` | not measured alone |
| 2 million phones that sleep 8 s on average send 250,000 requests/s. | Without any claim, the longest backoff is 10 to 16 s. | not measured alone |
| A sync copied its stored proof, which stalled the generators with page faults. | It searches the proof instead. | 14 and 7 GB per 100,000 phones |
| With at most half of the peers heard, timely ones got one datagram per backoff. | After 20 s they get full attempts, if over two fifths have answered directly. | The test's 2,560 random syncs have at most 5 needless refusals again. |

**Failed: an early connection for returning phones.** It gives those whose UDP is newly blocked a p99 of 1.08 s instead of 7.3 s. But in an overload it lowered
the share verified within 10 s from 80% to 54% (26,000/s), and within 15 s from 80% to 64% (29,000/s, with a timeout of 900 ms). So only a phone that
is new, or has been told of a network change, connects at once. A single SYN after the second backoff verified 50% of the 2 million and 99.8% at 30,000/s.
We dropped it for its connects, which proved no fewer without it. Moving the second connection to the sixth backoff added needless refusals.

**Wrong guess: a connect of 950 ms suffices.** A returning phone without UDP, on a link of 1 s, abandoned both its connects, and 107 of 115 syncs refused.
While no round trip is known, the second now gets 3.95 s. None refuses, and that first sync takes 18 s.

## The node

The host freezes a saturated machine for about 32 ms at a time. Each write woke the tunnel, which preempted the node: its median run was 20 µs. A profile had no hot spot.

| change | gain |
|---|---|
| `sendmmsg`; not kept, because the kernel reschedules between its messages | 22,000/s from 12 generators: 97.4% within 8 s; all, p99 2.3 s |
| one `io_uring` submission per turn | from 17,500/s at p99 1.8 s with `sendmmsg`, to 19,000/s at 0.67 s |
| a second yield, so that the relay's tasks run before the next turn | Zipf at 20,000/s: median 0.88, 0.77 s |
| a request whose claims straddle a new block joins the next batch | Zipf at 18,000/s: p99 2.7, 2.2 s, with the next row |
| a relay verifies only a claim that has changed | the same load with batches of 50 ms: 3.6, 2.5 s |
| a request with a cookie waits 500 ms | 26,000/s: 80%, 85% within 10 s |
| few accepts while claims overload a starved node | 26,000/s: 38% without a limit, 80% with 20 a second. It is now 10, shared between busy sources. |
| signing with AWS-LC | not measured alone |

**No clear gain, and not kept:** mimalloc; starved turns of 10 ms; turns 8 or 16 ms apart; batches 50 or 100 ms apart on a starved node; an admitted weight of
16 to 30; ten times the charge for a handshake; no disk threads. Dropping claim requests after 60 ms was worse, 31% against 53%.
Charging a whole batch of writes to the job that fills it was a wrong suspect for the waits of admitted jobs; they stayed when each job paid its estimate.

**Stripes** were not rebuilt. At 13,000/s, 0.3.0 with stripes received 8.7 and sent 12.8 packets per sync, against 9.2 and 14.2 without them: 8% fewer.

## The final runs

The capacities, the first two overloads, the fork's overload, the 2 million, replicas, 4 cores, 80 provers and returning phones without UDP are from `cfddaf1`. The other rows are from
builds shortly before it, whose client had another schedule of connections. Hostile sources also predate the full attempts after 20 s. The replicas'
31,000/s is 80% of twice 19,500; their own peak was not searched, and 32,000/s had a p99 of 0.46 s. One process of the generator stalled with 100,000 waiting phones,
so the largest loads used 4 or 8 per machine.

| further runs | result |
|---|---|
| uniform, 20,000/s for 30 s | p99 1.15 s |
| Zipf, 17,000/s for 30 s; 20,000/s | 1.38 s; 1.8 s. The prototype has 0.65 s at 20,000. |
| the fork, 6,000/s, on earlier builds | 0.91, 1.31, 1.09 s |
| one direct peer, 38,000/s; 40,000/s for 30 s, twice | 0.89 s; 2.4 and 2.0 s |
| one direct peer, 36,000/s from one process per generator | 9.3 s, with generators 1.4 s behind |
| 0.3.0 at 12,000, 13,000 and 15,000/s for 30 s | 0.39 s, 0.38 s, and 41% within 6 s |
| the prototype with 2 million phones | all complete, 99% by 63 s |
| a link that passes one reply in 4, on one busy machine | 9.0, 9.2 and 10.6 s; the limit is 10 s |

## Unsolved

- **An overload during a fork sustains itself.** A minute after it, 1,000 arrivals a second still sent 340,000 packets and opened 39,000 sockets a second, and 29% were
  verified. We suspect that the 7 hostile answers supply most of the quorum that permits full attempts.
  `superblock simulate population --cases fork --phases 29250:20,2000:50,2000:50 --scale 200` reproduces it, with 16% verified in the last phase.
  The new full attempts after 20 s contribute: without them, that was 83%. Three restrictions were tried on later code, with 30 s more load, and none
  was kept. Not starting them while data is pending gave 20% in that phase. Suspending all attempts on claims meanwhile gave 46%, and none in a dispute 37%.
  The last two failed the test of random syncs.

  Later we counted a machine that answered and then lost a request as a sign of overload. Each figure is one run of that command:

  | rule | verified in the last phase |
  |---|---|
  | Such machines do not count towards the two fifths (kept) | 67% |
  | and they cover no direct request (kept) | 80% |
  | the first, and they do not count towards the quorum of step 5 | 73%; 18 needless refusals in the test of random syncs |
  | the first, and two of them suspend full attempts while data is pending | 80% |

  The last phase flatters all of these, because its syncs finish after the arrivals end. With four phases of 2,000/s, the kept rules verified 24%, 15%, 54% and 90%. So the
  collapse drains over minutes at best, and the rules were not measured on separate machines.
- **2 million phones.** Above about 15,000 received packets a second, a node gets a tenth of its core. The prototype's phones send 300,000 a second in all, ours 470,000.
  The prototype charges a connection as five datagrams, once.
- **Zipf.** Nearly every phone asks the most popular node, and every relay request then waits for it.
- **Power losses.** Phones opened 2.4 sockets per sync. A restarting node completed connects seconds before it answered, which restarted the window and widened the sample to the next dead peer.
- **Payments.** At 3,000 arrivals a second, the mix opens one connection per arrival, and confirmations wait for the disk.
