# W88: one peer without TCP delayed each sync of a follower by 8 s

Found by a model that tested the wallet and wrote none of it. A regression of [W68](w68-false-not-found.md).

**Symptom.** On a list of 8, each update of a follower that watched an absent payment took 8 s.

**Cause.** `not_found` needs every asked peer, so each search waited for the whole timeout, and then reported `unknown`.

**Fix.** If all unmined watched payments are already `unknown`, the searches of the next 48 s stop waiting for a peer that has failed before, once it is late. That needs an idle network and no proof in that search.
The peer is still asked, and counts as unanswered, so the status stays `unknown`. The updates after the first take 0.23 s.

**Rejected.** Never waiting for such a peer: a slow one may be the only honest one. Skipping it after a `not_found`: the status would alternate.

**Test.** `follower_waits_only_once_a_minute_for_a_peer_that_leaves_its_payment_unknown`.

**Cost.** If only that peer has the proof, and it has recovered but is late, the confirmation waits for the next full search, which the periodic sync gives.
