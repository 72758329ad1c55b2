# W27: a send was stable with 4 confirmations

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After a fall of the difficulty the count never changed again, and `pay.py` never ended. Case: `stable_send_with_few_confirmations`.

**Cause.** The count uses the reference difficulty of the earlier headers, but the stable tip does not. A stable send is not checked again.

**Fix.** A stable send also needs k confirmations. A stored one with fewer is checked again.

**Tests.** `send_gains_confirmations_until_it_has_k_although_the_difficulty_has_collapsed`, `stored_send_with_fewer_than_k_confirmations_is_checked_again`.

**Cost.** After such a fall, calls check a send for longer.
