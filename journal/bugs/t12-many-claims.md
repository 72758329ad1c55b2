# T12: many cheap claims took 42 s of CPU time

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Seven names with 8 addresses each made 74 claims, and the sync ran at full CPU load until its deadline. Case: `many_claims_exhaust_cpu`.

**Cause.** Every claim has a round at every machine of its peer, 465 in all. Each refused connect caused a new plan, and each plan compared all tips once for each round.

**Fix.** Beyond 128 open requests, the inputs of 125 ms share one plan, and each tip is compared once for each plan.

Batching alone left 9 s of CPU time, because no round ever timed out. The burst of replies had overflowed the receive buffer, which T18's fix counts as an unsent datagram, also for requests that had already moved to TCP and would send no other. Those are now exempt. The case takes 1.4 to 1.7 s of CPU time, and ends after 15.5 s.

**Test.** `failures_of_hundreds_of_rounds_share_their_plans`, `an_unsent_datagram_delays_no_request_to_which_udp_does_not_apply`.

**Cost.** In such a sync, each step can be 125 ms late.
