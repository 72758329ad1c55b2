# T36: without UDP, dead peers make a first sync refuse

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With UDP blocked and 6 of 24 peers dead, 4 of 300 first syncs refused with `no_network`, and 15 took over 20 s. Case: `dead_peers_without_udp`.

**Cause**, by reading. Before any answer, the backoff allows three connects in 45 s.

**Fix.** From 20 s on, such a sync gives eight silent machines one connect of 950 ms each, with the fallback of [T50](t50-filtered-datagrams.md).

At first these used up that fallback's allowance, so 39 of 40 syncs with three dead peers refused after an outage of 25 s (`first_sync_after_outage_refuses`).
The first answer by datagram now resets it: `connects_during_an_outage_leave_the_allowance_for_after_it`.

**Cost.** Up to 16 more SYNs from a new phone that an overloaded network has not answered for 20 s.

**Limit.** Those syncs still take over 20 s. The rule does not apply if UDP has worked on that network before, or if the sync follows an overload, because such phones make up a collapse.
In the case, none of 300 first syncs refuses now. Until a later fix, 2 of 150 phones that remembered blocked UDP reached their deadline when 3 of 8 peers were dead.

**Test.** `a_dead_minority_prevents_no_first_sync_without_udp` and `a_dead_minority_prevents_no_sync_that_remembers_blocked_udp`.
The delay has the expected failure `a_dead_minority_delays_no_first_sync_without_udp_by_over_two_windows`. Before any answer, a phone cannot tell
blocked UDP from an overloaded network, so earlier connects would also go to that.
