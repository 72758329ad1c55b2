# L4: a congested sync names honest peers as stalled

Found by a model that tested the overload marks and wrote none of them. It is a regression of the fix of [L1](l1-lasting-collapse.md).

**Symptom.** All nodes marked an overload, one was stale, and the wallet's link lost 25% of its packets. Of 160 syncs, 11 refused, and 5 of those
had honest peers in `stalled_peers`. Before the marks existed, none of 80 refused. No tip was wrong.

**Cause.** A congested sync holds back full attempts. At its deadline, `explain_unserved_tip` named the claimants of the heaviest tip all the same.
Without that, a staller hides behind a false mark, and the publisher cannot remove it.

**Fix.** Before the deadline, the *stall check* repeats the unserved round, one claimant at a time. Any data restarts its count. A peer is named only after 12 unanswered flights in a row,
a timeout or 20 failed connections. Otherwise the reason is `deadline`.

**Cost.** Up to 48 more flights. A staller that serves some data during the check is not named. A link that loses all 12 flights still names honest peers.

**Failed attempts.** Naming only a minority fixes the test below, but hides a majority of stallers: `stallers_with_false_marks_are_named_or_overruled` fails.
Sparing only a majority that has served a proof does not fix it.

**Test.** `a_lossy_link_makes_no_marking_honest_peer_a_staller`.
