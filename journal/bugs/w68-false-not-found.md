# W68: five denials gave `not_found` while three peers had not answered

Found by a model that tested the wallet and wrote none of it. Also listed as K8.

**Symptom.** Five hostile peers denied a mined payment, and the wallet's connections to the three honest ones failed. Case: `denying_peers_give_false_not_found`.

**Cause.** A majority of the asked peers decided, although the product assumes only one honest peer.

**Fix.** `not_found` needs an answer from every asked peer, and at least one denial for the verified tip. The two counters and their majorities are gone.

**Tests.** `failure_is_never_reported_as_not_found` and `a_payment_is_unknown_if_the_connects_to_one_peer_fail_in_any_way`. They and two more had required `not_found` beside a silent peer, and now require `unknown`.

**Cost.** One peer that answers the sync and then fails makes an absent payment `unknown`. Later calls replace that peer if the list has 12 others. On a shorter list, a follower of an absent payment
waits 8 s for that one once a minute ([W88](w88-follower-waits-in-each-sync.md)).

**Limit.** Absence has no proof. If all asked peers are hostile, or the honest ones lack the payment's block, a mined payment is still `not_found`.

## A follower's sample

After a first `not_found`, a follower asked only 3 peers, whose denials gave `not_found` again. With 7 hostile peers of 8, most updates thus hid a payment that had been mined since.
It now asks all of them while a watched payment is neither mined nor pending. Reporting a sample's denials as `unknown` would cost nothing, but the status would alternate, and the confirmation would still be late.

Test: `seven_denying_peers_hide_no_mined_payment_from_any_update`. Cost: such a sync makes 8 connections instead of 3.
