# W20: a lagging machine answered for its peer's payments

Found by a model that tested the network and wrote none of it.

**Symptom.** With a near machine 5 blocks behind and a distant current one, `confirm` missed a payment of the verified chain in 40 of 40 calls.

**Cause.** A query hedges to the next machine, and the first claim ended the wait, also one for another tip.

**Fix.** A machine that lacks the verified tip is set aside while another may have it. It gets the round if the others fail.

**Test.** `machine_with_the_verified_tip_answers_instead_of_a_nearer_lagging_one`, `lagging_machine_proves_an_older_payment_if_the_other_one_fails`.

**Cost.** A peer with one lagging and one silent machine answers 8 s later.
