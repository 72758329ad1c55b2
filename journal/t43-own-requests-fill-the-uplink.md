# T43: the wallet's own retries filled its uplink

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Seven forked peers had 7 dead addresses each. The full attempts at those queued for 12 s on an uplink of 32 kbit/s, and the honest request waited behind them.
3 of 3 syncs adopted the fork. Case: `own_requests_fill_uplink`.

**Cause.** The link clock counted only received bytes.

**Fix.** `UplinkQueue` bounds the queue from the sent bytes, the SYNs that the kernel repeats, and the rate that the answers have shown. A window starts at most 1 s before its first packet has left by that bound.

**Rejected.** Reading the socket's queue with `SIOCOUTQ`. It does not show a queue in a modem or a router.
Stopping the link clock while the bound is high passed the case, but slowed the backoffs, exhausted the traffic budget, and failed six tests of availability.

**Tests.** `queued_packets_delay_a_timeout_until_a_later_one_is_answered`, `the_repeated_syns_of_many_pending_connects_delay_a_timeout`.

**Second round.** That excluded only the wait of a request's first packet. If it was lost, its repeats could wait beyond the window. Now a full attempt also starts to count by that bound.
The test is `a_request_does_not_time_out_while_its_repeats_are_queued`. Applying it to data requests failed `stallers_with_many_tips_use_only_their_own_allowance_and_are_named`,
which named one staller of seven. So it applies to those only with `supporter_count`, where their timeouts can permit an adoption.

**Limit.** An uplink that becomes slower during the sync is not detected. Neither are the packets of other apps, or of a list's download beside the sync.

**Cost.** On a fast link with a round trip of 300 ms, a sync with 56 dead addresses took 27.2 s instead of 7.3 s. With 8, or at 40 ms, the difference was under 0.1 s. Each is one sync.
After the second round, syncs with 24 dead addresses took another 1 to 4 s.
