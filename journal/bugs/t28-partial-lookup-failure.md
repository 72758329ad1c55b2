# T28: a failed lookup of one address family counted as definite

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The resolver gave SERVFAIL for the honest name's A query, and answered its AAAA query. 6 of 6 syncs of an IPv4 wallet adopted the fork.

**Cause.** `getaddrinfo` for both families returns the one result that it has, or `EAI_NODATA`.

**Fix.** A result without a routable address is followed by a lookup of each missing family. Its `EAI_AGAIN` is a temporary failure of the name. None of the 6 syncs adopts the fork now.

**Rejected.** Failing a name whenever one family fails. A network whose resolver fails every AAAA query would lose all names.

**Found in the fix**, by a model that tested it and wrote none of it. On such a network, one removed name made each sync refuse. A failed AAAA query now counts only with an IPv6 route.

**Tests.** `a_failed_ipv6_lookup_does_not_count_without_an_ipv6_route`, `a_result_without_a_routed_address_hides_no_temporary_failure_of_one_family`.

**Cost.** Up to two more queries for a missing or unroutable name, and an `unsafe` call of `getaddrinfo`.

## Second round

**Symptom.** If the other family gave a routable address, the failed family's machines were not asked. The model that wrote the first fix named that.

**Fix.** A wallet looks up each missing family. If that fails temporarily, it asks the known machines, and one unresolved machine stands for the others.
The sync waits for it, and refuses at its deadline. Nodes need only one machine of a name, and resolve as before.

A resolver that fails every AAAA query would block each sync. So a failure is followed by both queries for `ipv4only.arpa`, which no peer controls.
If only its AAAA query fails, IPv6 counts as unroutable after 3 s of retries. The same holds for A queries on a network without an IPv4 default route.

**Tests.** `a_routed_address_hides_no_temporary_failure_of_the_other_family`, `a_family_is_unsupported_only_if_it_alone_fails_for_the_discovery_name_too`,
`a_failed_address_family_is_an_unresolved_machine_unless_the_resolver_lacks_that_family`.

**Limit.** The fix is for Unix.

**Result.** With the honest machine behind a failing AAAA query, 9 of 9 syncs adopted the fork before, and none does now.

**Cost.** One more query for a name of one family. A name whose one family always fails blocks the syncs that draw it.
With an IPv6 route, a sync takes 4 s instead of 0.01 s if the resolver fails every AAAA query, and 25 s instead of 15 s if it drops them.

## Third round

**Symptom.** A resolver that failed all AAAA queries for over 3 s hid the IPv6 machines, also if the IPv4 ones were dead.

**Fix.** That family counts as unroutable only once a machine of the other has authenticated as the peer.

**Found in the fix.** If the resolver dropped those queries, the repeated lookup outlasted the deadline in 3 of 3 syncs. An authenticated answer now ends it.

**Test.** `a_failure_of_all_ipv6_lookups_for_over_3_s_hides_no_machine`.

**Cost.** With an IPv6 route and such a resolver, a dead peer with a name blocks the syncs that draw it.

**What remains.** An IPv4 machine that lags still answers for the hidden IPv6 one. The inputs are those of a healthy peer behind a resolver that never answers AAAA queries,
so a rule that refuses here refuses every sync on that network. Expected failure: `a_failure_of_all_ipv6_lookups_hides_no_replica_of_an_answering_ipv4_machine`.

**Open**, found by a model that tested the fix. If all AAAA queries fail, a name in the second search domain blocks its syncs.
Expected failure: `a_failure_of_all_ipv6_lookups_blocks_no_name_in_the_second_search_domain`. [T56](t56-silent-first-name-server.md) covers a silent first name server.
