# T27: the phone's own firewall timed an honest peer out

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A firewall rule blocked the wallet for 0.6 or 6 s, after the forked peers had answered. 8 of 8 syncs adopted the fork.

**Cause.** `sendto` failed with `EPERM` while the routes remained. That counted as a network without UDP, so the timer ran.

**Fix.** A denied datagram or connect after a permitted one is a local failure. When datagrams pass again, pending connects start again. None of the 8 syncs adopts the fork now.

**Rejected.** Counting every denial as local. A phone whose VPN denies IPv6 or UDP could then never time a dead peer out.

**Tests.** `a_firewall_that_blocks_the_wallet_after_the_first_answer_counts_against_no_peer`, `a_denied_reconnect_does_not_time_a_peer_out`,
`a_dead_peer_times_out_behind_a_firewall_that_always_denies_one_carrier`.

**Limit.** A firewall that drops SYNs gives a wallet without UDP no error. That is [T16](t16-unheard-honest-peer.md).

**Cost.** A sync that stays blocked refuses at its deadline. A model that tested the fix found that one with a dead peer does so too if only UDP becomes denied; the next call verifies.
That stays, because a firewall that rejects all packets also refuses connects, like a dead peer. The expected failure is `a_dead_peer_times_out_if_only_udp_becomes_denied_during_the_sync`.

A probe that shows TCP to work would pass that test, but is unsafe. The inputs are the same if the peer is honest, answers only datagrams, and the denial ends later.
`a_peer_that_answers_only_datagrams_is_heard_after_a_denial_of_udp` is that twin.
