# W68: five denials gave `not_found` while three peers had not answered

Found by a model that tested the wallet and wrote none of it. Also listed as K8.

**Symptom.** Five hostile peers denied a mined payment, and the wallet's connections to the three honest ones failed. Case: `denying_peers_give_false_not_found`.

**Cause.** A majority of the asked peers decided, although the product assumes only one honest peer.

**Fix.** `not_found` needs an answer from every asked peer, and at least one denial for the verified tip. The two counters and their majorities are gone.

**Tests.** `failure_is_never_reported_as_not_found` and `a_payment_is_unknown_if_the_connects_to_one_peer_fail_in_any_way`. They and two more had required `not_found` beside a silent peer, and now require `unknown`.

**Cost.** One peer that answers the sync and then fails makes an absent payment `unknown`. Later calls replace that peer if the list has 12 others. On a shorter list, a follower of an absent payment then
asks all peers in each sync, and waits 8 s for that one (W88).

**Limit.** Absence has no proof. If all asked peers are hostile, or the honest ones lack the payment's block, a mined payment is still `not_found`. A follower asks 3 peers in most of its syncs.
