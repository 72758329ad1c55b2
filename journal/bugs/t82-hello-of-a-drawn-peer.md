# T82: a sync ignored the heavier tip in a drawn peer's hello

Found by the model that closed a [gap of the checkers](../answering-nodes.md#two-gaps), which had hidden it.

**Symptom.** A drawn peer claimed one tip, reorganized by 1,000 blocks, and answered the link check with its new tip. The sync verified the old one.

**Cause.** Stated tips counted only for undrawn machines.

**Fix.** If a drawn machine states a ready tip over k blocks' work ahead of its peer's claims, it is asked for its claim again before an adoption, with an advisory deadline.
Asking for any heavier tip gave 5 `header_budget` refusals in 100 syncs among slow miners, whose tips keep changing. So a deep fork with a smaller lead is followed only by the next sync.
Any lead suffices if all its claims were unready. The checker reported one such sync in 34,162 of an overloaded run, whose record fits that but was not traced further.

**Tests.** `a_drawn_peer_whose_hello_states_a_heavier_tip_than_its_claim_is_asked_again` and `a_drawn_peer_that_has_caught_up_with_a_near_tip_since_its_claim_is_asked_again`.
