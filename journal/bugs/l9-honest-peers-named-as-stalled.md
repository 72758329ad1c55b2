# L9, K18: honest peers in `stalled_peers`

Found by models that tested admission and wrote none of it.

**Symptom.** Beside a near hostile entry with a ticket, 1 of 8 syncs named 17 honest peers at its deadline. In 4,000 simulated syncs with 7 such peers of 24, 20 did so.
All 20 ran over TCP with honest round trips of 0.8 or 1.5 s, and no named peer had timed out.

**Cause.** The nearest machine sets the expected round trip, so every distant one counted as slow. At the deadline, a delay of 1.25 s or less sufficed for a name.

**Fix.** If the slow peers are most of those that answered, a delay must last a round's whole timeout of 5 s. With 10 s, hostile majorities went unnamed in 3 of 2,560 simulated syncs. An honest majority whose lossy rounds take longer is still named. A timeout, failed connects or lasting tickets still name a peer. The reason is otherwise `deadline`. 

**Test.** `a_distant_honest_majority_is_not_named_beside_a_near_fork_with_tickets`.

**Cost.** A majority that answers each round just in time is not named.

## What remains

Without monitors, take seven peers on a fork and one that claims more work and gives a ticket for 60 s. That one is honest and overloaded, or it is a staller and the seven are honest.
The wallet gets the same bytes in both cases, so it names either both or neither. It names both: the statement "did not prove its claim" is true, and a publisher cannot otherwise find a staller.
`an_honest_peer_against_a_fork_is_not_named_for_its_ticket` is the expected failure.

The same holds for an honest peer that claims and then dies, or that names a known tip while it catches up. One recorded run with such faults had 11 syncs that named honest peers. It was not repeated.
