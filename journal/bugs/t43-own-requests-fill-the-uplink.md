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

**Cost.** On a fast link with a round trip of 300 ms, a sync with 56 dead addresses took 27.2 s instead of 7.3 s. With 8, or at 40 ms, the difference was under 0.1 s. Each is one sync.
After the second round, syncs with 24 dead addresses took another 1 to 4 s.

## A link that fails without an error

**Symptom.** The bound misses an uplink that slows during the sync, the packets of other apps, and an outage that keeps the routes. In the simulator, near peers served their fork,
and the link then dropped all packets for 5 to 15 s. 6 of 24 syncs adopted the fork.

**Cause.** Nothing showed that the link still worked while a window ran.

**Fix.** A second before a window closes, `LinkCheck` asks a machine that has answered for its claim, then three more, then eight. Without an answer the windows restart, and again at the next answer.

**Failed attempts.**

| attempt | result |
|---|---|
| Probes only by datagram | A link that begins to filter UDP never confirmed. Each third step now has a probe over Noise. |
| The latest machine to answer first | That is the slowest hostile one. The random syncs had 8 and 9 needless refusals, against a limit of 5. |
| The same check for data requests | It passes L7's expected failure. But a sync whose peers mostly stall then named none of them, and `overloaded_honest_peers_with_heavier_claims_prevent_a_lighter_tip` failed. |

**Test.** `a_silent_outage_after_the_first_answer_causes_no_lighter_tip`.

**Found in the fix**, by a model that tested it and wrote none of it.

| symptom | fix | test |
|---|---|---|
| The link's delay rose by 1.3 s beside a dead peer. Each probe was late, and 12 of 12 syncs refused. | A late answer's delay extends the windows and the check. | `a_rising_delay_of_the_link_does_not_keep_a_dead_peer_from_timing_out` |
| Without UDP, the honest peer's established connection stayed in the kernel's backoff, and 17 of 21 syncs adopted the fork. | The link's return replaces it. 5 of 21 remain, with outages that ended before the check. | `a_connection_from_before_an_outage_is_replaced` |
| On a busy phone a window ended later than estimated, after its probe had expired. It restarted until the deadline in 30 of 100 runs. | A probe confirms its windows until they restart. None of 300 runs fails. | `closing_connections_hide_no_queued_claim` |
| Hostile peers imitated an outage. The honest peer's new connection got 85% of a window, or only the rest of an overload's 13 s, and 9 of 9 syncs adopted the fork. | Both times start again. | `a_replaced_connection_to_an_overloaded_peer_gets_the_whole_wait`, `a_restarted_request_gets_its_whole_window` |
| Without UDP, a NAT forgot the idle connections that the probes used, and 11 of 15 syncs with a dead peer refused. | An unanswered probe gets another connection. | `stale_connections_do_not_keep_a_dead_peer_from_timing_out` |

**Limit.** The check covers one moment of a window. After an earlier outage, the honest peer has only the rest, and before a later one about 3 s: `an_outage_that_ends_late_in_a_window_causes_no_lighter_tip` is an expected failure. Probes throughout the window would add
four requests to each sync that draws a dead peer, when the other nodes already carry its load.

**Cost.** A sync that waits for a silent machine sends one more request for a claim, and can learn of a newer tip from it. It refuses at its deadline if every machine that has answered falls silent.
Behind a proxy a window takes 20 s, so a sync with a dead peer refuses if a detected pause ends after about 21 s.
It can also refuse if a probe's own reply lowers the round-trip time, which moves the window's end into the past. That has no test.
