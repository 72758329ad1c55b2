# A trusted core that judges every timeout

## Problem

Version 0.3.0 adopted a lighter fork in eight ways with default settings. Some came from its rule: a shared ancestor counted as support,
support could be older than the reorg that it overruled, and a remembered peer had 200 ms. The others came from its structure. The scheduler both retried
and decided who had timed out, through unchecked setters, so about 3,900 lines were trusted and each change of pacing could break safety.

## Structure

The verifier opens each request, and so knows its questions, its nonce and its timer. The client reports four kinds of event: a datagram, a connection
attempt, a completed connect and a failure. `check_adoption` takes any tip and returns the chain or the first missing condition.

| choice | other option | why |
|---|---|---|
| One timer per request | One per peer | An honest node can lose an abandoned tip in a restart. With one timer, that round's timeout would also stall its new tip. |
| One connection per open request | Pipelining, and a rule for which request is being timed | Two of 0.3's holes were a request that waited behind another. With no queue there is no such rule. The cost is a new connection after each cancelled round. |
| The verifier builds the questions | It only checks the replies | A plan that asks for 33 blocks in one opening makes an honest node close the connection, and so stall. |
| The plan may set the round-trip time | The verifier measures it | It can only lengthen a timeout, and a fast hostile peer can remove that lengthening anyway. |
| A relayed claim ends no window | It ends the window of a peer with one machine | The number of machines behind a name is unknown until the name is resolved, and a hostile relay can choose the lagging one. |

The aim was 1,700 trusted lines. [security.md](../docs/security.md#what-is-trusted) has the count.

## Holes in the design

1. **Fresh support, a whole timeout for every late claim, and "no refusal under any timing" cannot all hold.** Each stall makes the client ask everyone again. A hostile peer
   that has supported the honest tip so far then claims more work and stalls, and so does the next. Seven peers at 5.6 s or more exceed any deadline. Peers that
   stay silent until just before each decision do the same without being asked.

   | option | result |
   |---|---|
   | Ignore claims after the window | Breaks promise 2. |
   | Late claims stall on arrival, as in 0.3.0 | An honest claim at 4.5 s is never examined. |
   | A short timeout of 1 s for claims after 10 s | Calculated worst case 38 s, and 55 s with slow connects. |
   | One shared allowance for all late claims | The same, once each needs a floor. |
   | They lose their timeouts once the sync is 15 s old, and any late claim or their own peer has failed | Built first. Seven peers in turn cost under 20 s. It breaks promise 1 for an honest peer's second claim. |
   | **The same, but only by a failure of their own peer** | Built. The test of seven peers in turn takes about 39 s, and its limit rose from 20 to 40 s. By calculation, a better schedule can reach the deadline. |
   | As the last, without counting the peer's own expired late claims | One peer that keeps changing its claim causes a refusal. |

   The argument for the first was that overruling still needs 12 fresh supporters. Two model reviews objected, and the promise was narrowed to the first claim, which was wrong. One of 42,000 syncs
   with a random policy (trial 659, sync 31) then overruled the second claim of a timely honest peer. The target of 20 s now gives way. A model's review of the fix found that an honest node which loses a late tip by a restart counted as failed; see [late-claims](late-claims.md).
2. **A restart for each round's first connect doubles every hostile round**, because a peer can close each connection and delay the next. Two windows and three rounds
   then exceed 45 s. The first fix allowed each machine 5 s of restarts in all. The review broke it: a hostile claimant of the same tip made the client cancel the
   honest peer's rounds, which used up that allowance. Now only the time that an answer really needed is charged. Three hostile peers that time everything
   perfectly still delay one sync by 34 s.
3. **The causes for remembering a peer missed the one that answers everything just in time.** It is now remembered for the delay.
4. **Retrying every failed connection after 100 ms lets a peer stop the link clock** with frames that never complete. A broken frame, which no honest machine or link
   causes, is retried after half a timeout. Unfinished frames lengthen the interval after 32 KB.
5. **A retry after "unknown tip" brings a new claim each time.** Seven peers spent the header budget on forks of one block in 5 of 20 schedules. That reply is
   authenticated, so it is now final.
6. **One machine's support cannot answer for its replicas if it is an ancestor.** A replica two blocks behind supported a fork of one block from its own tip, and the sync ended before the
   current machine answered. Only a machine that has the winner itself now answers for the others. The first fix exempted peers of one machine, to save
   a direct request after each new block. A third review broke that: a name that is only relayed is never resolved, so it counts as one machine.

A second review objected to the third point: an honest peer that answers after a second is remembered too, and may be skipped for a day. No observation tells it from a hostile peer that
delays every sync, and skipping needs the supporter quorum, so it stays.

## Wrong guesses

- A pause of the process counted up to the timer that was due. A pause of 1 s over an honest claim's arrival closed its window unread, and seven peers won.
- An extension inherited its ancestor's audit without the test for a close race, which depends on the depth.
- Peers whose late claims had lost their timeouts were remembered as stallers: all 17 honest ones, after one ordinary block.
- The timer first added up attempts that were seconds apart. The simulator's judge reported one overruling after 3.8 s of continuous attempts. The client became stricter.
- A closed port ended a window after 1 s. A reset is not authenticated, and a restarting node is honest, so it now has the whole window. A first sync past a stopped node takes 4 s instead of 2.

## The plan

| change | gain by itself |
|---|---|
| Four samples in the last two leads, before the fork is located | Most inflated claims fall in their first round. |
| A slow tip without a screen is compared with one rival, not all | With 7 liars on a 400 kbit/s link, rounds had up to 104 prefixes and the sync took 20.4 s. It is now under 20 s. |
| No proof in the same round as a screen | Not measured. By datagram a liar could answer only the proof, and spend the budget. |
| A proof's superblocks veto only after 8 answered samples | Replaces the flag for prefetched proofs. Silent claimants of ground superblocks no longer cause a refusal. |

## When an audit carries over

`A` and `R` are those of [the audit](../docs/security.md#the-audit): the last common block, and the rival's work after it.

**An extension** of an audited tip adds only contiguous headers, each of which solves its puzzle, so it has more real work than that tip.

**A sibling** shares a block with an audited tip, among the last k of both. Only contiguous headers follow that block, so their real work differs exactly as their committed work does.
If the winner must show all but `D` of its committed work against the stored chain, it suffices that such a tip has shown all but `D` of its own.
For both, the real work above the common block is that of the contiguous headers, whatever history they commit to.

**A remembered audit** is the statement "the stored tip has real work `R - work(A)` after `A`", for the largest `R` that
its samples show. By the same argument it is false with probability at most 2^-64. It replaces the audit only for a tip that extends the stored tip, against a rival of at most `R` work that
has opened `A` itself. Without that opening, a hostile winner and a hostile rival could agree on an `A` that follows unmined blocks. The
errors of the two syncs add up.
