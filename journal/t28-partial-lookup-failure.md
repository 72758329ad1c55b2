# T28: a failed lookup of one address family counted as definite

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The resolver gave SERVFAIL for the honest name's A query, and answered its AAAA query. 6 of 6 syncs of an IPv4 wallet adopted the fork.

**Cause.** `getaddrinfo` for both families returns the one result that it has, or `EAI_NODATA`.

**Fix.** A result without a routable address is followed by a lookup of each missing family. Its `EAI_AGAIN` is a temporary failure of the name. None of the 6 syncs adopts the fork now.

**Rejected.** Failing a name whenever one family fails. A network whose resolver fails every AAAA query would lose all names.

**Found in the fix**, by a model that tested it and wrote none of it. On such a network, one removed name made each sync refuse. A failed AAAA query now counts only with an IPv6 route.

**Tests.** `a_failed_ipv6_lookup_does_not_count_without_an_ipv6_route`, `a_result_without_a_routed_address_hides_no_temporary_failure_of_one_family`.

**Limit.** The fix is for Unix. If the other family gives a routable address, the failed one's machines are not asked.
The expected failure `a_routed_address_hides_no_temporary_failure_of_the_other_family` shows that.

**Cost.** Up to two more queries for a missing or unroutable name, and an `unsafe` call of `getaddrinfo`.
