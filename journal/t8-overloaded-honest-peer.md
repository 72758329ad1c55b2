# T8: an overloaded honest node went unheard

Found in the [final check](final-check-0.4.md), and reproduced by a model that tested the wallet and wrote none of it.

**Symptom.** Four honest nodes were up and ready under 4,000 syncs a second from one address. Of 50 wallets on that address, each with one honest and seven forked peers,
14 to 23 adopted the fork. Case: `overload_gives_lighter_fork`.

**Cause.** The nodes could answer 4,100 of 26,900 claim requests a second, and chose the newest. A wallet sends about six within its window, and often lost all of them.
The request that decides a window had no more chance than the first request of a phone that would simply wait.

**Fix.** A phone keeps its nonce when it repeats a request, and its timer runs from the third transmission. The node counts requests by source and nonce in a table of 2 MiB,
and queues the third and later ones in a class of their own, with weight 4 and a queue timeout of 1 s. Released wallets need no change. No wallet adopted the fork after that:
43 refused, because their data was still dropped, and 7 verified. The new class took a tenth of the jobs' time.

**Rejected.** Serving claims before data answers only about 58% of them. A "busy" reply would cost nearly as much as a claim, because the packet costs more than its share of a signature.

**What remains.** A node still goes unheard if it cannot serve even the repeated requests, if its link or its socket filter drops them, or if a wallet without UDP shares an address whose connects it drops.
The filter starts at 25,000 unanswered claim requests a second. A flood from the wallet's own address can repeat its nonces too.

**Tests.** `a_repeated_claim_request_precedes_a_backlog_of_newer_ones_from_its_address`, `repeated_claim_requests_get_the_most_time_of_a_busy_source_and_starve_no_class`,
`only_the_third_and_later_requests_with_one_source_and_nonce_are_repeats`.

**Cost.** A flood that fills every class leaves admitted requests half of the time instead of three quarters, and first requests a twelfth instead of an eighth.

**A failed attempt at what remains.** The kernel of an overloaded node still completes connects, so a completed connect could keep the window open.
That was tried, and stops the fork. But a paused node, a load balancer without a backend and a transparent proxy complete connects too, and each then blocks every sync that draws it:
of 5,000 simulated syncs, 1,763 refused instead of 1,142. It does not help if the link or the filter drops the packets, which is [T16](t16-unheard-honest-peer.md).
The expected failure is `an_honest_peer_that_cannot_serve_repeated_requests_prevents_a_lighter_fork`.
