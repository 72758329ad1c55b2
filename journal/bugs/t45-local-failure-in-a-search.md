# T45: the phone's own failure made a mined payment `not_found`

Found by a model that read the code while it fixed T40. No case shows it on real processes.

**Symptom.** The only peer with the proof got no connection, because the phone lacked a resource. The other seven denied the payment.

**Cause.** A query gave up on a peer after local failures, as after the peer's own.

**Fix.** If such a peer has not answered since, the status is `unknown`.

**Test.** `a_payment_is_unknown_if_a_local_failure_leaves_a_peer_unasked`.

**Cost.** An absent payment is `unknown` in such a call too.
