# T8: an overloaded honest node went unheard

Found in the [final check](../final-check-0.4.md), and reproduced by a model that tested the wallet and wrote none of it.

**Symptom.** Four honest nodes were up and ready under 4,000 syncs a second from one address. Of 50 wallets on that address, each with one honest and seven forked peers,
14 to 23 adopted the fork. Case: `overload_gives_lighter_fork`.

**Cause.** The nodes could answer 4,100 of 26,900 claim requests a second, and chose the newest. A wallet sends about six within its window, and often lost all of them.
The request that decides a window had no more chance than the first request of a phone that would simply wait.

**Fix.** A phone keeps its nonce when it repeats a request, and its timer runs from the third transmission. The node counts requests by source and nonce in a table of 2 MiB,
and queues the third and later ones in a class of their own, with weight 4 and a queue timeout of 1 s. Released wallets need no change. No wallet adopted the fork after that:
43 refused, because their data was still dropped, and 7 verified. The new class took a tenth of the jobs' time.

**Rejected.** Serving claims before data answers only about 58% of them. A "busy" reply would cost nearly as much as a claim, because the packet costs more than its share of a signature.

**Tests.** `a_repeated_claim_request_precedes_a_backlog_of_newer_ones_from_its_address`, `repeated_claim_requests_get_the_most_time_of_a_busy_source_and_starve_no_class`,
`only_the_third_and_later_requests_with_one_source_and_nonce_are_repeats`.

**Cost.** A flood that fills every class leaves admitted requests half of the time instead of three quarters, and first requests a twelfth instead of an eighth.

**A failed attempt.** The kernel of an overloaded node still completes connects, so a completed connect could keep the window open.
That was tried, and stops the fork. But a paused node, a load balancer without a backend and a transparent proxy complete connects too, and each then blocks every sync that draws it:
of 5,000 simulated syncs, 1,763 refused instead of 1,142. It does not help if the link or the filter drops the packets, which is [T16](t16-unheard-honest-peer.md).

## Second round

The model that wrote this fix reproduced what remained, with one honest and seven forked peers. The floods came from the wallets' address:
100,000 claim requests a second, with TCP either dropped or flooded, against a node that shared its core with a busy process.

| wallets that adopted the fork | before | after |
|---|---|---|
| without UDP, beside 4,000 syncs a second | 34 and 19 of 50 | 0 of 50 |
| a flood of new nonces | 33 and 43 of 60 | 0 of 60 |
| a flood that repeats 64 nonces | 22 of 60 | 0 of 60 |
| the same with the loss flag | 27 and 33 of 60 | 25 of 60 |

**Cause.** The socket filters sampled all packets of a busy address alike, and a wallet sends only about six in its window.

**Fix.** Two kinds of packets pass with 256 times the probability of their address: a claim request with the loss flag, and a SYN with MSS 1,216, which only a wallet without UDP sends.
The node admits no more SYNs in all. A machine that completes a connect keeps its window until the sync is 13 s old, or has used half of its time.
A close within 1 s, as from a load balancer without a backend, ends that.

**Rejected.** Refusing outright, as above: the longer window made 1,159 of 5,000 simulated syncs refuse instead of 1,145.
Treating a nonce's 65th and later requests as first ones: they displaced the wallets' first requests, and 48 of 60 adopted the fork.

**Tests.** `an_honest_peer_that_cannot_serve_repeated_requests_prevents_a_lighter_fork`, `a_paused_peer_blocks_no_sync`, `connect_to_a_peer_without_udp_has_the_priority_mark`,
`a_claim_request_that_follows_a_loss_passes_a_filter_that_drops_most_others`, `the_syn_of_a_wallet_without_udp_passes_a_filter_that_drops_most_others`.

**Cost.** A sync that draws a paused node, a hostile one that only accepts connects, or a dead one behind a proxy that holds them, takes 13 s instead of 4 s.
The unmarked connects of a filtered address, such as those through Tor or of older wallets, get a smaller share.

**Released wallets.** A model that tested that fix found that the flagged requests took their address's whole quota. Wallets that set no flag adopted the fork in 94 of 180 syncs, and in 31 of 180 before the fix (`filter_starves_released_wallets`).
Flagged requests now have a quota of their own, and the others pass as they did without priorities. A filtered address thus gets up to 2.4 times as many claim requests through. In two runs, 25 of 120 such wallets adopted the fork, and none of 60 new ones.
Tests: `claim_requests_that_follow_a_loss_displace_no_others_of_their_source`, `a_source_with_a_priority_shift_of_zero_has_no_priority_packets`.

**What remains.** The wallet's address can send more packets that look like the wallet's than the node answers. The node cannot tell them apart, so some wallet gets no reply.
A starved node accepts 10 to 100 connects a second from such addresses. If no connect completes, that wallet's inputs are those of a dead peer, which is [T16](t16-unheard-honest-peer.md).
If one does, they are those of a paused node. The expected failure is `an_honest_peer_that_serves_no_request_for_13_s_prevents_a_lighter_fork`.

## Third round

A model that tested the longer window found that it counted from the sync's start. After an outage of 10 s, 6 of 6 syncs adopted the fork beside a paused honest node.
Case: `outage_shortens_overload_window`.

**Fix.** The window counts from the sync's first answer. A peer that is first asked over 9 s after that still gets only 4 s.

**Test.** `an_outage_at_the_start_does_not_shorten_the_window_of_an_overloaded_node`.

**Cost.** A sync that draws a paused node refuses if its first answer comes within 13 s of the deadline.
