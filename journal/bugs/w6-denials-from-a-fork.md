# W6: peers on a fork made a mined payment `not_found`

Found by a model that tested the wallet and wrote none of it.

**Symptom.** `not_found` for a payment in the verified chain. Cases: `follower_denies_mined_payment`, `follower_not_found_without_asking_honest_peer`, `not_found_after_honest_peer_dies`.

**Cause.** Every answer without a proof counted as a denial, whichever tip it was for. A follower asked three random peers, often all on the fork.

**Fix.** Most of the peers that may be on the verified tip must deny the payment for that tip; a lagging peer's denial does not count either. The sample has one peer on that tip, and two random ones. A first version preferred such peers throughout, so three of them could hide a send from every sync. If it has not seen a pending payment, the other peers are asked too.
Hostile peers on the verified tip can still deny a payment while no honest one answers: absence has no proof.

**Test.** Those of `tests/wallet/denials.rs`. `remembered_peer_is_asked_for_a_payment_that_fewer_than_12_peers_on_the_verified_tip_deny` required this bug's `not_found` from fork peers, and now requires `unknown`.

**Cost.** A follower with a payment that only some pools have asks up to all its peers in each sync, not three.
