# T72: hostile peers flooded the phone's link, and their answers showed that it worked (partly fixed)

Found by a model that tested the wallet and wrote none of it. Also listed as K29, and its second part as K2.

**Symptom.** Seven hostile peers filled the queue of a 500 kbit/s downlink with packets to an unused port, and repeated each of their own packets until one got through. The honest peer's replies were dropped, and
without monitors the fork won. Case: `flooded_link_gives_lighter_fork`. In another record a fork won although four SYN-ACKs of the honest peer had arrived, for connects that the wallet had closed.

**Causes.**

1. Any answer of a listed peer was a control. The link clock sees only bytes at the call's own sockets, and it refunded even those after an answer within twice the lowest round trip, which the flood itself had inflated.
2. The wallet abandons a pending connect after 2 s, and closes one after an outage. It then cannot see the SYN-ACK, which would have given the machine 11 to 13 s instead of 4.

**Fix.** Both parts apply only without attestations and without `supporter_count`, where a hostile peer can block a sync anyway.

1. An answer is no control if it took over 200 ms while foreign bytes may have occupied the link for half of that time. Foreign bytes are unrequested ones at
   the call's sockets, and on Linux all that the interfaces receive beyond the call's own. The case now gives 6 refusals of 6, and its control 6 honest tips.
2. A machine whose pending connect the wallet has closed gets the time of one that completed it, until it refuses a connect.

| option | why not |
|---|---|
| Count duplicate replies as evidence | It would pass the case. But the flooder avoids it by answering over TCP, whose duplicates the kernel hides, or by repeating for exactly one packet's time. |
| Count packets to closed UDP ports | The flooder then sends TCP resets. |
| Let foreign bytes stop the link clock | Retries run on that clock, so any download on the device would stall a sync. |
| Never time a peer out during a flood | A peer that sends only garbage must time out, and a flood's source address proves nothing. |
| More packets to the silent peer | The case's queue passed about one packet in 170, and the flooder chooses that rate. |
| Keep abandoned connects open | The kernel then repeats their SYNs at an overloaded node, which abandoning them prevents. |

**Found in the fix**, by a model that tested it and wrote none of it. The first version assumed a link of 400 kbit/s, and a flood of a 160 kbit/s link passed. The time of foreign bytes now comes from the best rate that
the link has shown in the call, like that of its own bytes. That version also accepted an answer within twice the lowest round trip of the idle link. A hostile peer delayed its first answer by 220 ms, then
started the flood, and the fork won in 6 of 6 syncs. Peers choose every round trip that the wallet measures, so that exception is gone.

The simulator then found a third fault: the answers to control requests counted as a flood themselves, which gave needless refusals on slow links (7 of 2,560 syncs, against a limit of 5).

**Tests.** Those of `tests/rule/floods.rs` in the verifier, and `bytes_of_the_loopback_interface_and_of_the_call_are_not_foreign`.

**Cost.** Without monitors, a dead peer or replica causes a refusal on a Linux device that receives other traffic throughout the sync, at half of the sync's own rate or 200 kbit/s, and is over 200 ms from every peer. So does a flooding peer on such a link, on any system. After an abandoned connect or an outage, a peer that drops
all packets costs up to 13 s instead of 4.

**What remains.** Two floods still look exactly like a dead peer, which is [T8](t8-overloaded-honest-peer.md): one through a queue shorter than 200 ms, and one that reaches no socket of the call on a system that hides its
counters, as Android, iOS and browsers do. In both, the wallet's inputs can equal those of a working link with one dead peer: prompt or evenly delayed answers of the others, once each, and nothing else.
Behind a NAT or a stateful firewall only a flood to the call's own sockets reaches the link. Monitors cover both.
