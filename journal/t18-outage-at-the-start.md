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
