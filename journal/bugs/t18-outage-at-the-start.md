# T18: time without a network before the first answer counted against peers

Found by a model that tested the fix of T3 and wrote none of it.

**Symptom.** A sync that started 4 to 7 s before the network returned adopted the fork, 12 of 12. So did one whose resolver failed temporarily for the honest peer's name.

**Cause.** Before any answer a missing route was silence, so that an offline sync refuses early. When near peers then answered, the windows of the others had
run out, and a failed `sendto` had ended their datagrams for good. `EAI_AGAIN` was a missing name, and a lookup delayed a window by at most 6 s, which is less than a resolver's own timeout.
A reply that a full receive buffer had dropped was silence too.

**Fix.** The first authenticated reply restarts all timers and opens the closed windows, whatever kind of outage preceded it. The requests that had no route are replaced.
By default no window starts before its name has resolved or is known not to exist. Reading three quarters of a receive buffer in one pass restarts the timers of the machines without a connection.

**Rejected.** Counting every missing route as local: an offline sync would wait for its deadline, and an outage that drops packets silently would still count.

**Tests.** `an_outage_before_the_first_answer_counts_against_no_peer`, `only_a_definite_failure_of_a_lookup_counts_against_its_peer`,
`time_of_a_lookup_does_not_count_against_its_peer`, `name_that_never_resolves_is_a_silent_peer_with_one_lookup_thread`, `a_full_receive_buffer_is_a_local_failure`.

**Limit.** `EAI_AGAIN` is recognized by its English text, because the standard library hides the code.

**Cost.** A listed name whose own name servers fail or hang makes each sync that draws it refuse with `deadline`, unless `supporter_count` is set. So does a flood that
keeps the receive buffer full while a drawn machine is dead.

## Second round

Found by a model that tested this fix and wrote none of it. The first three adopted the fork in 3 of 3 syncs each.

| Symptom | Cause | Fix |
|---|---|---|
| IPv4 arrived 1 s after IPv6, and the honest name's IPv6 address was dead. | A lookup dropped the addresses without a route for the whole sync. | They are kept, and become machines when they gain a route. |
| The resolver of an IPv6-only phone failed for 6 s. | A failed NAT64 discovery meant that there is no prefix. | After an answer, a device with IPv6 repeats it as a lookup, until its result is definite. |
| An offline resolver gave a definite error, and the next query was lost. | Only a machine's first lookup was awaited. | Lookups are awaited up to the first that begins after the first answer. |
| One name with SERVFAIL caused 880 queries, and a refusal that named no peer. | Each retry of a request repeated the lookup. | A backoff of 0.25 to 4 s (0.5 s before any answer). `stalled_peers` names the peer. |
| A sync that started offline refused on a network without TCP. | A failed `sendto` ended the datagrams, and only an answer replaced the request. | Until the first answer, they are repeated each second. |

**Rejected.** Counting a lasting SERVFAIL as silence once other names have resolved. A resolver that has lost its upstream link answers from its cache and fails for
the rest, which looks the same. So the cost above stays. Giving every unroutable address a window at once would cost each IPv4-only phone 4 s for each dual-stack name.

**Tests.** `an_address_that_gains_its_route_after_the_lookup_becomes_a_machine`, `a_failed_nat64_discovery_is_a_pending_lookup_on_an_ipv6_network`,
`a_lookup_from_before_the_first_answer_does_not_start_a_window`, `a_name_that_keeps_failing_temporarily_gets_few_lookups_and_is_named_in_the_refusal`,
`a_sync_that_starts_offline_is_verified_on_a_network_without_tcp`.

**Limit.** An address whose route arrives only after the sync has decided is not asked.

**Cost.** An IPv6-only phone whose resolver keeps failing refuses if it draws a peer that is listed by IPv4 address.
