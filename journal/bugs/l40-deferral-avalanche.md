# L40: deferred tickets caused more deferrals, on all nodes

**Found by** a model that ran the main job on separate machines with a fuller calendar, and again with two provers killed.

**How it showed.** With 20% too many bookings, each prover answered 2,500 to 3,400 due tickets a second with a further wait, and as many hellos. Goodput fell to a fifth, and stayed there until the phones' deadlines.

**Cause.** A second wait beyond the deadline made the phone confirm the overload anew, with a hello without a limit. That doubled the cost of a deferral, to about 70% of a sync, and booked a second ticket.
The nodes took those hellos for a new surge, and reserved time for them. Half of the tickets were never used, so the nodes booked 1.7 times as many.

**Fix.** What the witnesses have confirmed stays with the ticket, also for a retry. A further wait within that time causes no hello, or above 6 s one with a limit, which an idle node admits at once.
During a surge, a low attendance no longer raises the bookings. Wallets of 0.5.0 still send those hellos.

**A regression.** I first let silent machines confirm a wait too, and claimed that a hostile entry gained nothing. A model that tested the change and wrote none of it got `overloaded` in 5 of 80 calls on an idle network, with waits of 38 and 5.9 s and a third of the peers silent.
Now only two reports or tickets confirm, and beyond the deadline only if each has half of the timeout. In such an overload, a hostile entry can still cause a refusal if one more machine declines.

**Tests.** `silence_and_short_reports_do_not_let_a_further_wait_cause_a_refusal`, `a_further_wait_that_the_witnesses_have_confirmed_costs_at_most_one_hello_with_a_limit`, `a_retry_keeps_the_confirmation_only_for_a_further_wait` and `a_further_hello_gets_a_spare_token_once_no_new_call_waits`.
